// Package gate says whether clients' work may reach the primary, and if not, why not.
//
// A pause, an outage and a fence begin and end apart, so a Gate keeps each, and State names the one that counts.
// A Gate does no I/O, reads no clock, and is not safe for concurrent use.
package gate

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// State is what a gate does to clients' work. Where several hold, the later one counts.
type State uint8

const (
	Open     State = iota
	Down           // no primary answers: open backends go on, but clients get no new one
	Unheard        // an order for all nodes would neither reach the process nor wait for it: no transaction begins
	Fenced         // the server is no longer the primary: no transaction begins
	Paused         // no transaction begins until Resume
	Draining       // paused in a node that is stopping, which nobody can resume
	Closed
)

// Stops reports whether a client that keeps its connection must wait before its next transaction.
func (s State) Stops() bool { return Unheard <= s && s <= Draining }

const codeUnavailable = "57P03"

// What clients hear of a gate that is not open.
var (
	ErrClosed  = wire.Errorf(codeUnavailable, "the proxy is shutting down")
	ErrPaused  = wire.Errorf(codeUnavailable, "the proxy is paused")
	ErrDrained = wire.Fatalf("57P01", "terminating connection due to administrator command: the proxy is paused, and shutting down")
	ErrBarred  = wire.Fatalf("57P01", "terminating connection because the proxy has been upgraded, and now finds its database elsewhere")
)

// Unavailable is what a client hears of an outage. The cause names hosts, so it stays in the log.
func Unavailable() *wire.Error {
	e := wire.Errorf(codeUnavailable, "the proxy cannot reach a usable database")
	e.Hint = "The proxy's log gives the cause."
	return e
}

// Gate is open at its zero value.
type Gate struct {
	pause      Pause // the latest
	paused     bool
	settled    bool // no client's work has been under way at some moment of the present pause
	redirected bool // upstream has changed in a pause, and no host has answered since

	outage  primary.Outage
	passed  bool // a check has passed since the fence began
	unheard bool

	bars     []func(database string) bool
	stopping bool
	closed   bool
	changed  chan struct{} // nil while nobody waits
}

// State returns the present state.
func (g *Gate) State() State {
	switch {
	case g.closed:
		return Closed
	case g.paused && g.stopping:
		return Draining
	case g.paused:
		return Paused
	case g.outage.Fenced:
		return Fenced
	case g.unheard:
		return Unheard
	case g.outage.Cause != nil:
		return Down
	}
	return Open
}

// Changed returns a channel that is closed when those whom the gate Stops should look again.
func (g *Gate) Changed() <-chan struct{} {
	if g.changed == nil {
		g.changed = make(chan struct{})
	}
	return g.changed
}

func (g *Gate) wake() {
	if g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}

// SetUnheard begins or ends that state, and reports whether this is a change.
func (g *Gate) SetUnheard(is bool) (changed bool) {
	if changed, g.unheard = g.unheard != is, is; changed && !is {
		g.wake()
	}
	return changed
}

// Unheard reports whether that state holds, also behind another.
func (g *Gate) Unheard() bool { return g.unheard }

// Drain says that the node is stopping.
func (g *Gate) Drain() {
	g.stopping = true
	g.wake()
}

// Close is final.
func (g *Gate) Close() {
	g.closed = true
	g.wake()
}

// Closed reports whether Close has been called.
func (g *Gate) Closed() bool { return g.closed }

// Bar shuts the gate for good to the databases that match.
func (g *Gate) Bar(match func(database string) bool) { g.bars = append(g.bars, match) }

// Barred reports whether a call of Bar has matched a database.
func (g *Gate) Barred(database string) bool {
	return slices.ContainsFunc(g.bars, func(match func(string) bool) bool { return match(database) })
}

// Pause tells of the latest pause.
type Pause struct {
	Began  time.Time // in this process
	Since  time.Time // in whichever process of the node
	System string    // the cluster on which it began, or "" once it has ended
}

// Hold begins a pause on a cluster, unless there is one. It reports whether it has.
func (g *Gate) Hold(system string, now time.Time) (began bool) {
	if began = !g.paused; began {
		g.pause, g.paused, g.settled = Pause{now, now, system}, true, false
	}
	return began
}

// Inherit takes the Since of a predecessor's pause.
func (g *Gate) Inherit(since time.Time) { g.pause.Since = since }

// Settle notes that the present pause has taken hold.
func (g *Gate) Settle() { g.settled = true }

// Resume ends the pause of a gate whose State is Paused.
func (g *Gate) Resume() {
	if g.State() == Paused {
		g.paused, g.pause.System = false, ""
		g.wake()
	}
}

// Paused reports whether a pause is on, also in a node that is stopping.
func (g *Gate) Paused() bool { return g.paused }

// Settled reports whether a pause is on, and has taken hold.
func (g *Gate) Settled() bool { return g.paused && g.settled }

// LatestPause returns the present pause, or else the last.
func (g *Gate) LatestPause() Pause { return g.pause }

// Redirect notes that upstream has dropped the primary's host.
func (g *Gate) Redirect() { g.redirected = g.paused }

// MayMove reports whether a dial has the operator's word, which is a pause, that the cluster may change.
func (g *Gate) MayMove() bool { return g.paused || g.redirected }
