package pool

import (
	"context"
	"errors"
	"slices"
	"time"

	"pgcarpool/internal/backend"
)

const (
	sweepInterval = 50 * time.Millisecond

	// linger is how long a login without clients keeps its backends. DROP
	// DATABASE waits five seconds for others to leave, and so succeeds.
	linger = 3 * time.Second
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

func (p *Pool) sweep(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.expireRequests(now)
	if p.hung(now) {
		p.closeSlots(anySlot)
	}
	p.closeIdle(func(s *slot) bool { return p.spare(s, now) || !s.conn.Alive() })
	for key, g := range p.groups {
		if len(g.slots) == 0 && g.members.Len() == 0 && !g.waiting() && now.Sub(g.active) > linger {
			delete(p.groups, key)
		}
	}
	if p.budget.size < p.config.MaxBackends && now.Sub(p.full) > jitter(2*lastBackoff) {
		p.budget.resize(p.budget.size + 1)
	}
	p.dispatch()
}

func (p *Pool) expireRequests(now time.Time) {
	for _, q := range slices.Backward(p.queues) {
		for q.requests.Len() > 0 && now.Sub(q.head().arrived) > p.Patience(q.class) {
			p.metrics.refusals.WithLabelValues("timeout").Inc()
			p.reply(q.head(), nil, p.overdue(q))
		}
	}
}

// hung reports whether the server has long answered nothing. If its kernel
// still acknowledges packets, no keepalive would end the statements sent to it.
func (p *Pool) hung(now time.Time) bool {
	return errors.Is(p.outage.cause, context.DeadlineExceeded) && now.Sub(p.heard) > p.upstream.Config().SessionSilence
}

// spare reports whether an idle backend is no longer worth its place. A login
// with clients keeps the last of each kind, as it may be unable to open another.
func (p *Pool) spare(s *slot, now time.Time) bool {
	g := s.group
	switch {
	case s.kind == backend.Internal:
		return now.Sub(s.since) > linger
	case g.members.Len() == 0:
		return now.Sub(s.since) > linger
	}
	return now.Sub(s.since) > p.config.IdleTimeout && s.hasTwin()
}

func (g *group) waiting() bool {
	for class := range classes {
		if g.queues[class].requests.Len() > 0 {
			return true
		}
	}
	return false
}
