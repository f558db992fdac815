package ledger

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
)

const (
	longPinWait = time.Second // after which pins are taken not to come free soon
	// newPinWait is how long a client that is logging in waits for a pin. That of one who has just left may not be free yet.
	newPinWait = 500 * time.Millisecond
)

func (l *Ledger) pin(s *Slot, r *Request) {
	switch {
	case r == nil:
		l.setPinned(s, true)
	case l.tryPin(s):
		l.grant(r, s, false)
	case l.gate.Closed():
		l.refuse(r, gate.ErrClosed, Uncounted)
	default:
		r.slot, r.arrived, l.pinning = s, l.now, append(l.pinning, r)
		l.shedPinWaiters()
	}
}

// tryPin reports whether a slot needs no further pin.
func (l *Ledger) tryPin(s *Slot) bool {
	if !s.Pinned() && l.MayPin(s.group) {
		l.setPinned(s, true)
	}
	return s.Pinned()
}

func (l *Ledger) setPinned(s *Slot, pinned bool) {
	to := Leased
	if pinned {
		to = Pinned
	}
	if s.state == Resting {
		l.amend(s, func() { s.wakes = to })
	} else if s.state != to {
		l.move(s, to)
	}
}

// grantPins serves those that wait with a backend, ahead of those that wait without one.
func (l *Ledger) grantPins() { l.grantPinsIf(l.tryPin) }

// grantPinsOf ends the wait of a lease that ends, and so needs no pin.
func (l *Ledger) grantPinsOf(ending *Slot) {
	l.grantPinsIf(func(s *Slot) bool { return s == ending })
}

func (l *Ledger) grantPinsIf(has func(*Slot) bool) {
	if len(l.pinning) == 0 {
		return
	}
	l.pinning = slices.DeleteFunc(l.pinning, func(r *Request) bool {
		if has(r.slot) {
			l.grant(r, r.slot, false)
		}
		return r.answered
	})
}

// shedPinWaiters refuses those that have waited for Config.Wait. Each holds a backend meanwhile. So once pins are slow
// to come and other statements wait, they keep only half of what the pins leave, and the newest are refused at once.
func (l *Ledger) shedPinWaiters() {
	waited := func(limit time.Duration) bool { return len(l.pinning) > 0 && l.now.Sub(l.pinning[0].arrived) > limit }
	shed := func(r *Request) {
		l.pinning = without(l.pinning, r)
		l.refuse(r, l.noPin(r.slot.group), NoPin)
	}
	for waited(l.config.Wait) {
		shed(l.pinning[0])
	}
	for waited(longPinWait) && l.pinWaitersCrowdOut(l.pinning[len(l.pinning)-1].slot.group) {
		shed(l.pinning[len(l.pinning)-1])
	}
}

// pinWaitersCrowdOut reports whether they hold over half of the places that pins leave to g, while a statement waits.
func (l *Ledger) pinWaitersCrowdOut(g *Group) bool {
	open := l.budget.forClients() - l.budget.held()
	if c, _ := l.capReached(g); c.leaves > 0 {
		open = c.leaves
	}
	return !l.gate.Paused() && len(l.pinning) > open/2 && slices.ContainsFunc(l.queues, func(q *queue) bool { return q.class == Session && !q.pins })
}

// FewPins reports whether at most a quarter of the room for pins is taken, or one place if that leaves another.
// That must hold for the node, and under each limit on a login's role or database, of which the server's are given.
func (l *Ledger) FewPins(key Key, role, database int) bool {
	few := func(held, room int) bool { return held <= max(room/4, min(1, room-1)) }
	under := func(of Scope, limits ...int) bool {
		return !slices.ContainsFunc(limits, func(limit int) bool { return limit > 0 && !few(l.pins(of), limit-1) })
	}
	return few(l.budget.held(), l.budget.maxHeld(false)) &&
		under(Scope{Role: key.User}, l.limits.OfRole(key.User), role) && under(Scope{Database: key.Database}, l.limits.OfDatabase(key.Database), database)
}

// LeavesNoPlaceBesideHub reports whether a shared listener could take the last place that a CONNECTION LIMIT has for g's clients on this node.
func (l *Ledger) LeavesNoPlaceBesideHub(g *Group) bool {
	limits := g.serverLimits()
	return slices.ContainsFunc(limits[:], func(limit serverLimit) bool {
		return limit.most > 0 && (limit.most <= l.limits.Nodes || limit.most-l.pins(limit.of) <= 1)
	})
}

func (l *Ledger) pins(of Scope) int {
	return l.count(func(s *Slot) bool { return s.Pinned() && of.Has(s) })
}

// pinCap is a limit on pins, and the setting that it follows from.
type pinCap struct {
	most    int
	leaves  int // of a role's or a database's limit
	setting string
}

// capReached returns the cap that keeps a login from another pin, if one does. Under the limit of a role or a database,
// pins leave a quarter, unless it is one.
func (l *Ledger) capReached(g *Group) (c pinCap, reached bool) {
	if !l.budget.mayHold(g.pinned == 0) {
		return pinCap{most: l.budget.maxHeld(false), setting: "max-backends"}, true
	}
	fills := func(limit int, setting string, of Scope) bool {
		most := max(1, limit-max(1, limit/4))
		c = pinCap{most, limit - most, setting}
		return limit > 0 && l.pins(of) >= most
	}
	reached = fills(l.limits.OfDatabase(g.key.Database), "max-database-backends", Scope{Database: g.key.Database}) ||
		fills(l.limits.OfRole(g.key.User), "max-role-backends", Scope{Role: g.key.User})
	return c, reached
}

// MayPin reports whether there is room for another pin of a login's.
func (l *Ledger) MayPin(g *Group) bool {
	_, reached := l.capReached(g)
	return !reached
}

// PinRefusal is the error of a pin for which there is no room.
type PinRefusal struct{ Err *wire.Error }

func (r PinRefusal) Error() string { return r.Err.Error() }
func (r PinRefusal) Unwrap() error { return r.Err }

func (l *Ledger) noPin(g *Group) error {
	c, _ := l.capReached(g)
	e := wire.Errorf(CodeTooMany, "too many sessions hold a database connection of their own in the proxy (limit %d)", c.most)
	e.Hint = "Temporary objects, session advisory locks and held cursors need one. Release them sooner, or raise --" + c.setting + "."
	return PinRefusal{e}
}
