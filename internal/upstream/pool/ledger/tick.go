package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
)

const (
	// TickInterval is the grain of all waits.
	TickInterval = 50 * time.Millisecond

	dueWithin = time.Second // see budget.due

	// starvedAfter is how long statements may wait, with none being served, before the node says so.
	starvedAfter = 5 * time.Second
)

// tick ends no lease, however long it lasts: only the server knows its outcome.
func (l *Ledger) tick() {
	l.noteStarvation()
	l.expireRequests()
	l.window.rotate(l.queues)
	l.grantPins()
	l.shedPinWaiters()
	l.refuseShutOut()
	l.closeUnwanted()
	l.dropUnused()
	l.ageLeases()
	l.setApart()
	l.crowd.advance(l.now)
	l.regrow(l.now)
	l.resize()
}

// Patience returns how long a request of a class may wait. A client that is logging in should rather try another node.
func (l *Ledger) Patience(class Class) time.Duration {
	if class == Lookup {
		return min(l.config.Wait, l.config.LookupWait)
	}
	return l.config.Wait
}

func (l *Ledger) expireRequests() {
	for _, q := range slices.Backward(l.queues) {
		if q.class == Waiter && l.budget.leased[Waiter] > 0 && !l.gate.Paused() && !l.gate.Down() { // its rows would wait for their lock in the server too
			continue
		}
		lacksPin := q.pins && !l.MayPin(q.group)
		for r := q.head(); r != nil; r = q.head() {
			waited := l.now.Sub(r.arrived)
			if late := waited > l.Patience(q.class); lacksPin && (late || r.Fresh && waited > newPinWait) {
				l.refuse(r, l.noPin(q.group), NoPin)
			} else if late {
				l.refuse(r, l.timedOut(q), TimedOut)
			} else {
				break
			}
		}
	}
}

func (l *Ledger) refuseShutOut() {
	state := l.gate.State()
	l.refuseQueued(func(q *queue) error {
		switch {
		case state == gate.Closed:
			return gate.ErrClosed
		case !q.kind.ServesClients():
		case state == gate.Draining:
			return gate.ErrDrained
		case l.gate.Barred(q.group.key.Database):
			return gate.ErrBarred
		}
		return nil
	})
	if state == gate.Closed {
		for _, r := range l.pinning {
			l.refuse(r, gate.ErrClosed, Uncounted)
		}
		l.pinning = nil
	}
}

func (l *Ledger) refuseLookups() {
	l.refuseQueued(func(q *queue) error {
		if q.class != Lookup {
			return nil
		}
		return gate.Unavailable()
	})
}

func (l *Ledger) closeUnwanted() {
	for _, s := range slices.Backward(l.slots) {
		if s.state == Idle && (l.gate.Paused() && !l.OutlastsPause(s) || l.spare(s, l.now)) {
			l.quit(s)
		}
	}
	for range l.surplus() {
		if victim := l.cheapest(func(s *Slot) bool { return s.kind != backend.Own || s.hasTwin() }); victim != nil {
			l.quit(victim)
		}
	}
}

func (l *Ledger) dropUnused() {
	maps.DeleteFunc(l.groups, func(_ Key, g *Group) bool {
		maps.DeleteFunc(g.queues, func(_ use, q *queue) bool {
			return q.requests.Len() == 0 && !g.Has(func(s *Slot) bool { return s.queue == q })
		})
		return g.clients.Count() == 0 && len(g.queues) == 0 && len(g.slots) == 0 && l.now.Sub(g.active) > unusedFor
	})
}

// ageLeases stops counting on the end of those that have lasted.
func (l *Ledger) ageLeases() {
	for _, s := range l.slots {
		took := l.now.Sub(s.since)
		if a := age(one(took > briefLease) + one(took > dueWithin)); s.charged && a != s.age {
			l.amend(s, func() { s.age = a })
		}
	}
}

// resize applies the limits, as far as a full server allows.
func (l *Ledger) resize() {
	if l.full.refusal == nil || l.limits.Backends < l.budget.size {
		l.budget.size = l.limits.Backends
	}
	l.budget.rescues = l.limits.Rescues
	l.budget.overdraws = l.limits.Automatic && l.full.refusal == nil
}

type span struct{ start, end time.Time }

func (l *Ledger) starvationLimit() time.Duration { return min(starvedAfter, l.config.Wait/2) }

// Starved reports whether statements have waited for long, and none has got a backend.
func (l *Ledger) Starved() (waited time.Duration, starved bool) {
	waited = l.starved.end.Sub(l.starved.start)
	return waited, waited > l.starvationLimit()
}

// noteStarvation extends the span for which statements have waited in vain, over the gaps between those that give up.
func (l *Ledger) noteStarvation() {
	waiting := !l.gate.Paused() && slices.ContainsFunc(l.queues, func(q *queue) bool { return q.kind.ServesClients() && !q.pins && q.class != Waiter })
	if l.now.Sub(l.starved.end) > l.starvationLimit() {
		l.starved = span{}
	}
	if waiting && l.starved.start.IsZero() {
		l.starved.start = l.now
	}
	if waiting {
		l.starved.end = l.now
	}
}

// noteServed takes a slot that a statement may have got or returned.
func (l *Ledger) noteServed(s *Slot) {
	if s.queue.kind.ServesClients() {
		l.starved = span{}
	}
}
