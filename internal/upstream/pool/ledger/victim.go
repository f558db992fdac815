package ledger

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// mayConvert reports whether s could serve r by taking another kind, with no new login.
func (r *Request) mayConvert(s *Slot) bool {
	q := r.queue
	return !r.Fresh && s.group == q.group && s.kind != q.kind && s.kind != backend.Own &&
		s.conn != nil && q.starts(s) && s.conn.Suits(r.Want) && !q.leaves(s)
}

// mayLose reports whether s may be closed to open a backend for r. When the server is full,
// another client may take the place in between, and then the node has lost both.
func (l *Ledger) mayLose(r *Request, s *Slot) bool {
	switch {
	case s.kind == backend.Own && !s.hasTwin():
		return r.queue.class == Lookup && l.full.refusal == nil && !l.keepsOwn(r)
	case r.Trial() && r.queue.class == Lookup && s.group == r.queue.group && s.group.clients.HasSecret() && s.wanted() && s.IsLast():
		return false // the trial may be refused, or bring a secret for which its clients need a backend that vouches
	case s.kind != backend.Own && s.group.clients.Count() == 0, l.full.refusal == nil:
		return true
	}
	return !l.full.contested && (!r.Fresh || !s.IsLast())
}

// cheapest returns the matching idle slot that costs least to lose, or nil.
func (l *Ledger) cheapest(match func(*Slot) bool) (best *Slot) {
	least := 0
	for _, s := range l.slots {
		if s.state != Idle || !match(s) {
			continue
		}
		if cost := s.cost(); best == nil || cost < least || cost == least && s.since.Before(best.since) {
			best, least = s, cost
		}
	}
	return best
}

func (s *Slot) cost() int {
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

func (s *Slot) isEldest() bool {
	return s.group.clients.Checked() && !s.group.Limited() && !s.group.Has(func(other *Slot) bool { return other.Works() && other.dialled.Before(s.dialled) })
}

// Works reports whether a backend can serve its login again.
func (s *Slot) Works() bool {
	return s.state != Closing && s.state != Lingering && !s.Pinned() && !s.spent
}

func (s *Slot) startsLike(other *Slot) bool {
	return s.defaults.Same(other.defaults) && s.startup == other.startup
}

// hasTwin reports whether s's login would have a backend like it without it.
func (s *Slot) hasTwin() bool {
	return s.group.Has(func(other *Slot) bool {
		return other != s && other.Works() && other.kind == s.kind && (s.kind == backend.Own || other.startsLike(s)) && (other.Named || !s.Named)
	})
}

// IsLast reports whether s's clients would have no backend of any kind without it.
func (s *Slot) IsLast() bool {
	return !s.group.Has(func(other *Slot) bool {
		return other != s && other.Works() && other.kind != backend.Own && other.startsLike(s) &&
			(other.state == Idle || other.queue.class != Listen)
	})
}

// standsIn reports whether s is needed should the only other backend of its login be pinned or ended after its password has expired or changed.
func (s *Slot) standsIn() bool {
	others := 0
	for _, other := range s.group.slots {
		if other != s && other.Works() && other.startsLike(s) {
			others++
		}
	}
	return s.group.clients.HasSecret() && !s.group.Limited() && s.startup == settings.Startup{} && others < 2
}
