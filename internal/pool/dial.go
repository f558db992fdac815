package pool

import (
	"errors"
	"math/rand/v2"
	"time"

	"pgcarpool/internal/backend"
)

const (
	firstBackoff = 50 * time.Millisecond
	lastBackoff  = time.Second // also the pause after a refused login or a full server

	// limitMemory is how long a login is treated as limited, though its dials succeed.
	limitMemory = time.Minute
)

// jitter returns from half of d to all of it, so that nodes do not move in step.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d/2) }

// outage paces dials while no primary answers: one at a time, ever more slowly.
type outage struct {
	cause   error // nil while the primary answers
	backoff time.Duration
	retry   time.Time
	trying  bool
}

func (o *outage) allowsDial(now time.Time) bool {
	return o.cause == nil || !o.trying && !now.Before(o.retry)
}

// open dials for r. The dial outlives a caller that gives up, and its backend is then left idle.
func (p *Pool) open(r *request, victim *slot, now time.Time) {
	g, class := r.queue.group, r.queue.class
	p.dequeue(r)
	p.outage.trying = true
	g.dials++
	dial, first := g.dials, len(g.slots) == 0
	if victim != nil {
		p.metrics.evictions.Inc()
		p.budget.evicting[class]++
		victim.group.removeIdle(victim)
		p.removeSlot(victim)
	}
	s := &slot{group: g, kind: class.kind(), epoch: g.epoch, state: dialing, since: now}
	p.charge(s, r.use())
	p.slots = append(p.slots, s)
	g.slots = append(g.slots, s)

	login := backend.Login{Database: g.key.database, User: g.key.user, Secret: g.secret}
	if r.fresh {
		login.Secret = r.secret
	}
	p.workers.Go(func() {
		if victim != nil {
			victim.conn.Quit()
		}
		conn, err := p.upstream.Dial(p.ctx, login, s.kind)
		p.mu.Lock()
		defer p.mu.Unlock()
		if victim != nil {
			p.budget.evicting[class]--
		}
		if err == nil {
			p.opened(r, s, conn, login.Secret)
		} else {
			p.refund(s)
			p.removeSlot(s)
			p.failed(r, err, login.Secret, first && dial == g.dials)
		}
		p.dispatch()
	})
}

func (p *Pool) opened(r *request, s *slot, conn *backend.Conn, secret backend.Secret) {
	now, g := time.Now(), s.group
	p.metrics.dials.WithLabelValues("opened").Inc()
	p.endOutage()
	s.conn = conn
	if conn.Generation > p.generation {
		p.generation = conn.Generation
		p.closeSlots(func(other *slot) bool { return !p.current(other) })
	}
	if r.fresh && conn.Method != backend.Trust {
		p.learnSecret(g, secret)
	}
	if !g.limited() || now.Sub(g.retry) > limitMemory {
		g.refusal = nil
	}
	p.learnDefaults(s)

	if !r.answered && p.current(s) && !p.held(s.class) && !p.closed {
		p.reply(r, p.lease(s, now), nil)
		return
	}
	p.refund(s)
	p.park(s, now)
	p.retry(r)
}

func (p *Pool) failed(r *request, err error, secret backend.Secret, alone bool) {
	now, g := time.Now(), r.queue.group
	refusal, refused := errors.AsType[*backend.Refusal](err)
	if !refused {
		p.metrics.dials.WithLabelValues("unreachable").Inc()
		if r.trial && p.outage.cause == nil {
			// A stranger's name or password may be the cause. The health check will tell.
			p.log.Warn("a trial login broke off", "database", g.key.database, "user", g.key.user, "error", err)
			p.reply(r, nil, unavailable())
			return
		}
		p.retry(r)
		p.extendOutage(err, now)
		return
	}
	p.endOutage()
	outcome := "refused"
	switch {
	case serverFull(refusal):
		outcome = "full"
		p.shrink(now)
	case r.fresh && refusal.Err.Code != codeTooMany:
		p.reply(r, nil, refusal)
	case r.fresh || secret == g.secret:
		if g.refusal == nil {
			p.log.Warn("the database refuses new backends for a login", "database", g.key.database, "user", g.key.user, "error", refusal)
		}
		g.refusal, g.retry, g.alone = refusal, now.Add(jitter(lastBackoff)), alone
	}
	p.metrics.dials.WithLabelValues(outcome).Inc()
	p.retry(r)
}

func (p *Pool) retry(r *request) {
	if !r.answered {
		p.enqueue(r)
	}
}

// extendOutage puts off the next dial. Statements wait for it; logins fail now.
func (p *Pool) extendOutage(cause error, now time.Time) {
	if p.closed {
		return
	}
	if p.outage.cause == nil || p.outage.cause.Error() != cause.Error() && p.outage.backoff < lastBackoff {
		p.log.Error("cannot reach a writable database", "error", cause)
	}
	backoff := min(max(firstBackoff, 2*p.outage.backoff), lastBackoff)
	p.outage = outage{cause: cause, backoff: backoff, retry: now.Add(jitter(backoff))}
	p.refuseQueued(func(q *queue) error {
		if q.class != Lookup {
			return nil
		}
		return unavailable()
	})
}

func (p *Pool) endOutage() {
	if p.outage.cause != nil {
		p.log.Info("the database answers again")
	}
	p.outage, p.heard = outage{}, time.Now()
}

// shrink makes the budget what the server has granted. The sweep lets it grow back.
func (p *Pool) shrink(now time.Time) {
	if p.budget.size == p.config.MaxBackends && now.Sub(p.full) > time.Minute {
		p.log.Warn("the database has reached max_connections; using fewer backends", "backends", len(p.slots))
	}
	p.budget.resize(min(p.budget.size, len(p.slots)))
	p.full = now
}
