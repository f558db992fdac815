package gate

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// Cause returns why no primary answers, or nil if one does.
func (g *Gate) Cause() error { return g.outage.Cause }

// Down reports whether there is such a cause, also behind a pause or a fence.
func (g *Gate) Down() bool { return g.outage.Cause != nil }

// Fenced reports whether a fence stands, also behind a pause.
func (g *Gate) Fenced() bool { return g.outage.Fenced }

// Stalled reports whether the server answers nothing, but holds its sockets open.
func (g *Gate) Stalled() bool { return g.outage.Stalled }

// Fail begins or extends an outage for one of so many nodes, and reports whether the cause is worth a line in the log.
func (g *Gate) Fail(cause error, nodes int, now time.Time) (news bool) {
	return g.outage.Extend(cause, nodes, now)
}

// Stall goes before Fail, if the server has not answered in time.
func (g *Gate) Stall() { g.outage.Stalled = true }

// Fence goes before Fail, if the server has said that it is no longer the primary.
func (g *Gate) Fence() { g.outage.Fenced, g.passed = true, false }

// Hasten allows a dial at once, since a new primary has been seen.
func (g *Gate) Hasten() { g.outage.Hasten() }

// AllowsDial reports whether a dial may begin. fresh says that no open backend would do in its place.
func (g *Gate) AllowsDial(own, fresh bool, now time.Time) bool {
	return g.outage.AllowsDial(own, fresh, now)
}

// NoteDial holds further dials of an outage back until this one has its outcome.
func (g *Gate) NoteDial() { g.outage.NoteDial() }

// Admitted ends an outage and a fence, since a writable primary has admitted a login.
func (g *Gate) Admitted() {
	if g.outage.Fenced {
		g.wake()
	}
	g.outage, g.redirected = primary.Outage{}, false
}

// Refused ends an outage, since the server has answered a login. That does not show that it takes writes again.
func (g *Gate) Refused() { g.outage = primary.Outage{Fenced: g.outage.Fenced} }

// Pass takes a check that has found the primary writable. The second lifts a fence, since the first may have begun before it.
func (g *Gate) Pass() {
	if !g.outage.Fenced || g.Down() {
		return
	}
	if g.passed {
		g.outage.Fenced = false
		g.wake()
	}
	g.passed = true
}
