package pool

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// planScarce is planGrowth where a new backend may cost another its place. free says that it does not yet.
func (l *ledger) planScarce(r *request, limits limits, free bool, now time.Time) move {
	q := r.queue
	own, waited := q.supply(now), now.Sub(r.arrived)
	if !free {
		rested := func(s *slot) bool { return s.state == idle && now.Sub(s.since) > convertAfter }
		if own.coming > 0 && waited <= stuckAfter && !r.fresh && !slices.ContainsFunc(l.slots, rested) { // a busy node comes here at each lease
			return move{action: stay}
		}
		unused := func(s *slot) bool {
			return r.mayConvert(s) && limits.frees(s) && now.Sub(s.since) > convertAfter && s.hasTwin() && !s.witnesses()
		}
		if victim := l.cheapest(unused); victim != nil {
			return replace(victim)
		}
	}
	// On a busy node a witness is often the only idle backend, though another will be in a moment.
	few := l.count(func(s *slot) bool { return s.state == idle && (s.guards() || s.witnesses()) }) <= l.budget.size/4
	fits := func(s *slot) bool {
		return limits.frees(s) && (r.mayConvert(s) || l.mayLose(r, s)) && (!few || waited > stuckAfter || !s.witnesses()) && !q.leaves(s)
	}
	noOther := waited > stuckAfter && !slices.ContainsFunc(l.slots, func(s *slot) bool { return s.state == idle && fits(s) && !l.keepsForFlushes(s, q, now) })
	hasHadTurn := l.hasHadTurn(now)
	mayTake := func(s *slot) bool {
		return fits(s) && (noOther || !l.keepsForFlushes(s, q, now)) && (!q.kind.ServesClients() || hasHadTurn(s))
	}
	switch {
	case own.coming > 0 && (waited < growAfter || own.coming >= l.share(q)):
		return move{action: stay}
	case free, l.mayOverdraw(r):
		return move{action: open}
	case r.trial() && l.full.refused(r) && !slices.ContainsFunc(l.slots, mayTake):
		return move{action: refuse, refusal: l.full.refusal}
	case !l.budget.mayEvict(q.class, waited):
		return move{action: stay}
	case own.coming+own.stuck == 0: // nothing else will serve it
		return replace(l.cheapest(mayTake))
	case l.makesDo(q, now):
		return move{action: stay}
	}
	// A use that has backends makes do without those that guard, while they are few. But they may sit in the places
	// that the budget keeps for a queue without a lease.
	kept := q.unserved() && own.coming == 0 && waited > stuckAfter
	spared := func(s *slot) bool { return few && !kept && (s.witnesses() || s.group != q.group && s.guards()) }
	return l.planMove(own, waited, func(s *slot) bool { return mayTake(s) && !spared(s) }, now)
}

// planMove takes a backend from another use for one that already has some.
func (l *ledger) planMove(own supply, waited time.Duration, mayTake func(*slot) bool, now time.Time) move {
	// A login's last backend of a kind would only be opened again, at the cost of a warm one.
	victim := l.cheapest(func(s *slot) bool {
		return mayTake(s) && s.kind != backend.Own && (now.Sub(s.since) > unusedFor || s.hasTwin())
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
		return move{action: open, victim: victim, rebalances: true}
	}
	return move{action: stay}
}

// keepsForFlushes reports whether s is in use in a place that is kept for flushes. The next flush would only take that back from q.
func (l *ledger) keepsForFlushes(s *slot, q *queue, now time.Time) bool {
	flushes := func(s *slot) bool { return s.kind == backend.Flushing }
	return flushes(s) && q.class != Flush && now.Sub(s.since) < coldAfter && l.count(flushes) <= l.budget.forFlushes()
}

// mayOverdraw reports whether r may have the one backend beyond an automatic budget. A trial needs it for a moment only.
func (l *ledger) mayOverdraw(r *request) bool {
	return r.trial() && r.queue.class == Lookup && l.budget.overdraws && l.serverHasRoom && len(l.slots) == l.budget.size &&
		!slices.ContainsFunc(l.slots, func(s *slot) bool { return s.state == idle && s.cost() == 0 })
}
