package pool

import "github.com/pgcarpool/pgcarpool/internal/upstream/backend"

// mayConvert reports whether s could serve r by taking another kind, with no new login.
func (r *request) mayConvert(s *slot) bool {
	q := r.queue
	return !r.fresh && s.group == q.group && s.kind != q.kind && s.kind != backend.Own &&
		s.conn != nil && q.starts(s) && s.conn.Suits(r.want) && !q.leaves(s)
}

// mayLose reports whether s may be closed to open a backend for r. When the server is full,
// another client may take the place in between, and then the node has lost both.
func (l *ledger) mayLose(r *request, s *slot) bool {
	switch {
	case s.kind == backend.Own && !s.hasTwin():
		return r.queue.class == Lookup && l.full.refusal == nil
	case r.trial() && r.queue.class == Lookup && s.group == r.queue.group && !s.group.secret.IsZero() && s.wanted() && s.isLast():
		return false // the trial may be refused, or bring a secret for which its clients need a backend that vouches
	case s.kind != backend.Own && s.group.members.Len() == 0, l.full.refusal == nil:
		return true
	}
	return !l.full.contested && (!r.fresh || !s.isLast())
}

// cheapest returns the matching idle slot that costs least to lose, or nil.
func (l *ledger) cheapest(match func(*slot) bool) (best *slot) {
	least := 0
	for _, s := range l.slots {
		if s.state != idle || !match(s) {
			continue
		}
		if cost := s.cost(); best == nil || cost < least || cost == least && s.since.Before(best.since) {
			best, least = s, cost
		}
	}
	return best
}

func (s *slot) cost() int {
	switch {
	case s.kind == backend.Own && !s.hasTwin():
		return 5
	case s.group.refusal != nil && s.kind == backend.Internal && s.isEldest():
		return 4 // while it lives, the end of another is no purge
	case s.group.refusal != nil, s.guards(), s.witnesses():
		return 3 // another could not take its place
	case !s.kind.ServesClients() && (s.kind == backend.Own || s.conn == nil || !s.conn.HasPrepared()):
		return 0
	case s.hasTwin() && s.kind.ServesClients():
		return 1
	}
	return 2
}

func (s *slot) isEldest() bool {
	return s.group.checked && !s.group.limited() && !s.group.has(func(other *slot) bool { return other.works() && other.dialled.Before(s.dialled) })
}

// works reports whether a backend can serve its login again.
func (s *slot) works() bool {
	return s.state != closing && s.state != lingering && !s.pinned && !s.spent
}

func (s *slot) startsLike(other *slot) bool {
	return s.defaults.Same(other.defaults) && s.startup == other.startup
}

// hasTwin reports whether s's login would have a backend like it without it.
func (s *slot) hasTwin() bool {
	return s.group.has(func(other *slot) bool {
		return other != s && other.works() && other.kind == s.kind && (s.kind == backend.Own || other.startsLike(s)) && (other.named || !s.named)
	})
}

// isLast reports whether s's clients would have no backend of any kind without it.
func (s *slot) isLast() bool {
	return !s.group.has(func(other *slot) bool {
		return other != s && other.works() && other.kind != backend.Own && other.startsLike(s) &&
			(other.state == idle || other.queue.class != Listen)
	})
}

// standsIn reports whether s is needed should the only other backend of its login be pinned or ended after its password has expired or changed.
func (s *slot) standsIn() bool {
	others := 0
	for _, other := range s.group.slots {
		if other != s && other.works() && other.startsLike(s) {
			others++
		}
	}
	return !s.group.secret.IsZero() && !s.group.limited() && s.startup == backend.Startup{} && others < 2
}
