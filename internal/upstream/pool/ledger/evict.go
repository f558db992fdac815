package ledger

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// planScarce is planGrowth where a new backend may cost another its place. free says that it does not yet.
func (l *Ledger) planScarce(r *Request, caps caps, free bool, now time.Time) move {
	q := r.queue
	own, waited := q.supply(now), now.Sub(r.arrived)
	if !free {
		rested := func(s *Slot) bool { return s.state == Idle && now.Sub(s.since) > convertAfter }
		if own.coming > 0 && waited <= stuckAfter && !r.Fresh && !slices.ContainsFunc(l.slots, rested) { // a busy node comes here at each lease
			return move{step: stay}
		}
		unused := func(s *Slot) bool {
			return r.mayConvert(s) && caps.frees(s) && now.Sub(s.since) > convertAfter && s.hasTwin() && !s.witnesses()
		}
		if victim := l.cheapest(unused); victim != nil {
			return replace(victim)
		}
	}
	// On a busy node a witness is often the only idle backend, though another will be in a moment.
	fits := func(s *Slot) bool {
		return caps.frees(s) && (r.mayConvert(s) || l.mayLose(r, s) && !s.isKeptToLend(now)) && (waited > stuckAfter || !s.witnesses() || !l.fewGuard()) && !q.leaves(s)
	}
	noOther := waited > stuckAfter && !slices.ContainsFunc(l.slots, func(s *Slot) bool { return s.state == Idle && fits(s) && !l.keepsForFlushes(s, q, now) })
	hasHadTurn := l.hasHadTurn(r, now)
	mayTake := func(s *Slot) bool {
		return fits(s) && (noOther || !l.keepsForFlushes(s, q, now)) && (!q.kind.ServesClients() || hasHadTurn(s))
	}
	switch {
	case own.coming > 0 && (waited < growAfter || own.coming >= l.share(q)):
		return move{step: stay}
	case free, l.mayOverdraw(r):
		return move{step: open}
	case r.Trial() && l.full.refused(r) && !slices.ContainsFunc(l.slots, mayTake):
		return move{step: refuse, refusal: l.full.refusal}
	case !l.budget.mayEvict(q.class, waited), l.defersToBacklog(r, now):
		return move{step: stay}
	case own.coming+own.stuck == 0: // nothing else will serve it
		return replace(l.cheapest(mayTake))
	case l.makesDo(q, now):
		return move{step: stay}
	}
	// A use that has backends makes do without those that guard, while they are few. But they may sit in the places
	// that the budget keeps for a queue without a lease.
	kept := q.unserved() && own.coming == 0 && waited > stuckAfter
	spared := func(s *Slot) bool {
		return !kept && (s.witnesses() || s.group != q.group && s.guards()) && l.fewGuard()
	}
	return l.planMove(q, own, waited, func(s *Slot) bool { return mayTake(s) && !spared(s) }, now)
}

// fewGuard reports whether few idle backends guard or witness. A dispatch plans for a hundred queues, so ask only about one that does.
func (l *Ledger) fewGuard() bool {
	return l.count(func(s *Slot) bool { return s.state == Idle && (s.guards() || s.witnesses()) }) <= l.budget.size/4
}

// planMove takes a backend from another use for one that already has some.
func (l *Ledger) planMove(q *queue, own supply, waited time.Duration, mayTake func(*Slot) bool, now time.Time) move {
	// A login's last backend of a kind would only be opened again, at the cost of a warm one. But a backlog may have its rivals'.
	victim := l.cheapest(func(s *Slot) bool {
		return mayTake(s) && s.kind != backend.Own && (now.Sub(s.since) > unusedFor || s.hasTwin() || waited > passedFor && q.rivals(s.queue))
	})
	if victim == nil && own.coming == 0 && waited > stuckAfter { // its own may be in transactions that never end
		victim = l.cheapest(mayTake)
	}
	if victim == nil || now.Sub(victim.since) > coldAfter {
		return replace(victim)
	}
	gap := rebalanceEvery
	if own.coming == 0 {
		gap = stuckAfter
	}
	if waited > stuckAfter && now.Sub(l.rebalanced) > gap {
		return move{step: open, victim: victim, rebalances: true}
	}
	return move{step: stay}
}

// keepsForFlushes reports whether s is in use in a place that is kept for flushes. The next flush would only take that back from q.
func (l *Ledger) keepsForFlushes(s *Slot, q *queue, now time.Time) bool {
	flushes := func(s *Slot) bool { return s.kind == backend.Flushing }
	return flushes(s) && q.class != Flush && now.Sub(s.since) < coldAfter && l.count(flushes) <= l.budget.forFlushes()
}

// mayOverdraw reports whether r may have the one backend beyond an automatic budget. A trial needs it for a moment only.
func (l *Ledger) mayOverdraw(r *Request) bool {
	return r.Trial() && r.queue.class == Lookup && l.budget.overdraws && l.limits.ServerHasRoom && len(l.slots) == l.budget.size &&
		!slices.ContainsFunc(l.slots, func(s *Slot) bool { return s.state == Idle && s.cost() == 0 })
}
