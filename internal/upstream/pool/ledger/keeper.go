package ledger

import "time"

// Planning a look-up takes the server twenty times as long as running it. Look-ups come in a rush after an ANALYZE, just when
// flushes are slow and use all of their backends. So they wait for the keeper: a backend that has their plans, and that flushes
// take last. See journal/disturbances.md.

// keepsForMany reports whether s is the keeper of a login with enough backends for such a rush.
func (s *Slot) keepsForMany() bool {
	second := func(other *Slot) bool { return other != s && other.keeper && other.kind == s.kind && other.Works() }
	return s.keeper && len(s.group.slots) > roomyShare && !s.group.Has(second)
}

// expectsKeeper reports whether all keepers that could serve q are busy, and one should soon be back.
func (q *queue) expectsKeeper(now time.Time) (soon bool) {
	if q.lenders != FlushLenders {
		return false
	}
	for _, s := range q.group.slots {
		if s.keeper && (s.kind == q.kind || q.lenders.include(s)) && q.starts(s) {
			if s.state == Idle {
				return false
			}
			soon = soon || s.Returns() && now.Sub(s.since) < briefLease
		}
	}
	return soon
}

// awaitsKeeper reports whether r should take no other backend yet.
func (r *Request) awaitsKeeper(now time.Time) bool {
	return r.queue.expectsKeeper(now) && now.Sub(r.arrived) < briefLease
}
