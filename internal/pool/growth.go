package pool

import (
	"time"

	"pgcarpool/internal/backend"
)

// A new backend costs the server a login, and then a slow first use of every
// table. So when many logins share the budget, one that has a backend mostly waits for it.
const (
	roomyShare     = 8                      // with this many slots for each login, free ones are handed out at once
	growAfter      = 10 * time.Millisecond  // a shorter wait is cheaper than another backend
	stuckAfter     = 250 * time.Millisecond // a lease this old may not end soon, so it is not counted on
	coldAfter      = 500 * time.Millisecond // a backend idle for this long is not needed where it is
	rebalanceEvery = time.Second            // how often one that is in use may move to a login that is short
)

// planGrowth decides whether a request that found no idle backend gets a new one.
func (p *Pool) planGrowth(r *request, now time.Time) move {
	q, free := r.queue, len(p.slots) < p.budget.size
	if free && len(p.groups)*roomyShare <= p.budget.size {
		return move{action: open}
	}
	own, waited := q.supply(now), now.Sub(r.arrived)
	switch {
	case own.coming > 0 && (waited < growAfter || own.coming >= p.share(q)):
		return move{action: stay}
	case free:
		return move{action: open}
	case !p.budget.mayEvict(q.class):
		return move{action: stay}
	}
	if own.coming+own.stuck == 0 { // nothing else will serve it
		return evict(p.victim(anySlot))
	}
	return p.planMove(own, waited, now)
}

// planMove takes a backend from another login for one that already has some.
func (p *Pool) planMove(own supply, waited time.Duration, now time.Time) move {
	// A login's last backend of a kind would only be opened again, at the cost of a warm one.
	victim := p.victim(func(s *slot) bool {
		return s.kind != backend.Internal && (now.Sub(s.since) > linger || s.hasTwin())
	})
	if victim == nil && own.coming == 0 && waited > stuckAfter { // its own may be in transactions that never end
		victim = p.victim(anySlot)
	}
	if victim == nil || now.Sub(victim.since) > coldAfter {
		return evict(victim)
	}
	gap := rebalanceEvery
	if own.coming == 0 {
		gap = stuckAfter
	}
	if waited > stuckAfter && now.Sub(p.rebalanced) > gap {
		return move{action: open, victim: victim, rebalances: true}
	}
	return move{action: stay}
}

func anySlot(*slot) bool { return true }

// evict opens a backend in the victim's place, if there is a victim.
func evict(victim *slot) move {
	if victim == nil {
		return move{action: stay}
	}
	return move{action: open, victim: victim}
}

// supply is the backends of a login that could serve a queue once they are free.
type supply struct{ coming, stuck int }

func (q *queue) supply(now time.Time) (own supply) {
	if q.class.kind() == backend.Internal {
		return supply{}
	}
	for _, s := range q.group.slots {
		switch {
		case s.kind != q.class.kind():
		case s.state == idle:
			return supply{} // it does not suit, and the others may not either
		case s.state == dialing || s.returns() && now.Sub(s.since) < stuckAfter:
			own.coming++
		case s.returns():
			own.stuck++
		}
	}
	return own
}

// share is a login's part of a class's limit, by its part of the requests that wait for that kind of backend.
func (p *Pool) share(q *queue) int {
	own, all := 0, 0
	for _, other := range p.queues {
		if other.class.kind() == q.class.kind() {
			all += other.requests.Len()
			if other.group == q.group {
				own += other.requests.Len()
			}
		}
	}
	return p.budget.limit[q.class] * own / all
}

// hasTwin reports whether s's login would have a backend of its kind without it.
func (s *slot) hasTwin() bool {
	return s.group.has(func(other *slot) bool {
		return other != s && other.kind == s.kind && other.state != closing && !other.pinned
	})
}
