package pool

import (
	"maps"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

const (
	sweepInterval = 50 * time.Millisecond
	tendAfter     = 250 * time.Millisecond // no limit on silence is shorter
	dueWithin     = time.Second            // see budget.due

	// unusedFor is how long a login without clients keeps its backends. DROP
	// DATABASE waits five seconds for others to leave, and so succeeds.
	unusedFor = 3 * time.Second
)

// sweepLoop does all that depends on time, so that no request needs a timer.
func (p *Pool) sweepLoop() {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-ticker.C:
			p.sweep(time.Now())
		}
	}
}

// sweep ends no lease whose link lives, however long it lasts: only the server knows its outcome.
func (p *Pool) sweep(now time.Time) {
	p.mu.Lock()
	defer p.unlock()
	p.noteStarvation(now)
	p.expireRequests(now)
	p.window.rotate(p.queues)
	p.grantPins()
	p.shedPinWaiters(now)
	p.sweepPause()
	p.sweepBarred()
	p.sweepTemplates(now)
	p.glanceAfterWork(now)
	for _, s := range p.slots {
		if s.state == leased && now.Sub(s.since) > tendAfter {
			p.deferred = append(p.deferred, s.conn.Tend)
		}
	}
	p.closeIdle(func(s *slot) bool { return p.spare(s, now) || !s.conn.Alive() })
	for range p.surplus() {
		victim := p.cheapest(func(s *slot) bool { return s.kind != backend.Own || s.hasTwin() })
		p.closeIdle(func(s *slot) bool { return s == victim })
	}
	p.sweepGroups(now)
	p.ageLeases(now)
	p.crowd.advance(now)
	p.regrow(now)
	p.resize()
}

// ageLeases stops counting on the end of those that have lasted.
func (p *Pool) ageLeases(now time.Time) {
	p.budget.stuck = 0
	for _, s := range p.slots {
		if now.Sub(s.since) > briefLease {
			p.crowd.count(s, false)
		}
		if now.Sub(s.since) > dueWithin {
			p.setDue(s, false)
			p.budget.stuck += one(s.charged && s.queue.class == Replay)
		}
	}
}

func (p *Pool) sweepGroups(now time.Time) {
	for key, g := range p.groups {
		maps.DeleteFunc(g.queues, func(_ use, q *queue) bool {
			return q.requests.Len() == 0 && !g.has(func(s *slot) bool { return s.queue == q })
		})
		p.tend(g, now)
		p.replacePinned(g)
		if g.members.Len() == 0 && len(g.queues) == 0 && len(g.slots) == 0 && now.Sub(g.active) > unusedFor {
			delete(p.groups, key)
		}
	}
}

func (p *Pool) expireRequests(now time.Time) {
	for _, q := range slices.Backward(p.queues) {
		if q.class == Waiter && p.budget.leased[Waiter] > 0 && !p.paused && p.outage.Cause == nil { // its rows would wait for their lock in the server too
			continue
		}
		for q.requests.Len() > 0 && now.Sub(q.head().arrived) > p.patience(q.class) {
			p.reply(q.head(), nil, p.overdue(q))
		}
	}
}

// spare reports whether an idle backend is no longer worth its place. Clients keep the last of
// each kind that serves them, and at least one of any, as their login may be unable to open another.
func (p *Pool) spare(s *slot, now time.Time) bool {
	switch idle := now.Sub(s.since); {
	case idle <= min(unusedFor, p.config.IdleTimeout), s.witnesses(), s.guards():
		return false
	case s.kind == backend.Own:
		return idle > unusedFor && s.hasTwin()
	case !s.wanted():
		return idle > unusedFor
	case s.kind == backend.Internal:
		return idle > unusedFor && !s.isLast() && !s.standsIn() && !s.keepsForMany()
	case p.exceedsShare(s.group): // another node may need the place
		return s.hasTwin()
	default:
		return idle > p.config.IdleTimeout && s.hasTwin()
	}
}

// exceedsShare reports whether this node has more than an equal part of a CONNECTION LIMIT of g's.
func (p *Pool) exceedsShare(g *group) bool {
	exceeds := func(limit int, plea Plea) bool {
		return p.nodes() > 1 && limit > 0 && p.nodes()*p.count(plea.counts) > limit
	}
	role, database := g.rights.Limits()
	return exceeds(role, Plea{Role: g.key.user}) || exceeds(database, Plea{Database: g.key.database})
}
