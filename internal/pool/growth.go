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
	stuckAfter     = 250 * time.Millisecond // a lease this old may not end soon, so nobody waits for it
	coldAfter      = 500 * time.Millisecond // a backend idle for this long is not needed where it is
	rebalanceEvery = time.Second            // how often one that is in use may move to a login that is short
)

// planGrowth decides whether a request that found no idle backend gets a new one.
func (p *Pool) planGrowth(r *request, now time.Time) move {
	q, free := r.queue, len(p.slots) < p.budget.size
	if free && len(p.groups)*roomyShare <= p.budget.size {
		return move{action: open}
	}
	coming, waited := p.coming(q, now), now.Sub(r.arrived)
	switch {
	case coming > 0 && (waited < growAfter || coming >= p.share(q)):
		return move{action: stay}
	case free:
		return move{action: open}
	case !p.budget.mayEvict(q.class):
		return move{action: stay}
	}
	// Look-up backends would only be opened again, at the cost of a warm one.
	victim := p.victim(func(s *slot) bool { return coming == 0 || s.kind != backend.Internal })
	switch {
	case victim == nil:
	case coming == 0 || now.Sub(victim.since) > coldAfter:
		return move{action: open, victim: victim}
	case waited > stuckAfter && now.Sub(p.rebalanced) > rebalanceEvery:
		return move{action: open, victim: victim, rebalances: true}
	}
	return move{action: stay}
}

// coming counts the backends that should soon be free for a queue.
func (p *Pool) coming(q *queue, now time.Time) (n int) {
	if q.class.kind() == backend.Internal {
		return 0
	}
	for _, s := range p.slots {
		switch {
		case s.group != q.group || s.kind != q.class.kind():
		case s.state == idle:
			return 0 // it does not suit, and the others may not either
		case s.class == q.class && (s.state == dialing || s.returns() && now.Sub(s.since) < stuckAfter):
			n++
		}
	}
	return n
}

// share is a queue's part of its class's limit, by its part of the waiting requests.
func (p *Pool) share(q *queue) int {
	return p.budget.limit[q.class] * q.requests.Len() / p.waiting(q.class)
}
