package pool

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// A client's dial may end without an answer for a reason of its own: its database is locked, or its timeouts are too
// short. So it holds back only its own login, and has the health check find out whether there is an outage.

// backoff paces the dials of a login that gets no answer: one at a time, ever more slowly. It is zero after an answer.
type backoff struct {
	length time.Duration
	retry  time.Time
}

// holdsBack reports whether g must not dial now.
func (g *group) holdsBack(now time.Time) bool {
	return g.unanswered.length > 0 && (now.Before(g.unanswered.retry) || g.has(func(s *slot) bool { return s.state == dialing }))
}

// longestAbandoned bounds the wait for the process of an abandoned dial, whose end a balancer may hide.
const longestAbandoned = 10 * time.Minute

// gotNoAnswer takes a client's dial that has neither opened a backend nor been refused.
func (p *Pool) gotNoAnswer(d *dial, err error, now time.Time) {
	r, g := d.request, d.slot.group
	least, most := primary.FirstBackoff, lastBackoff
	if _, late := errors.AsType[*backend.Unanswered](err); late {
		least, most = p.upstream.Config().ConnectTimeout, longestAbandoned
	} else if r.queue.class == Lookup && (r.fresh || r.queue.startup != backend.Startup{}) {
		// A stranger's name, password or options may be the cause.
		p.note(slog.LevelWarn, "a trial login broke off", "database", g.key.database, "user", g.key.user, "error", err)
		p.reply(r, nil, unavailable())
		p.monitor.Doubt()
		return
	}
	if p.retry(r); p.outage.Cause != nil || p.closed {
		return
	}
	if g.unanswered.length == 0 {
		p.note(slog.LevelWarn, "a login got no answer from the database", "database", g.key.database, "user", g.key.user, "error", err)
	}
	if d.slot.since.After(g.unanswered.retry) { // those that failed together count once
		length := min(max(least, 2*g.unanswered.length), most)
		g.unanswered = backoff{length, now.Add(primary.Jitter(length))}
	}
	p.monitor.Doubt()
}

// abandon keeps the slot of a dial until its process has ended. Its lock has then been granted, so the login may dial again.
func (p *Pool) abandon(s *slot, late *backend.Unanswered) {
	s.state, s.resting = closing, true // it will run nothing
	if s.queue.class == Lookup {       // which has few places, and serves all logins
		p.refund(s)
	}
	ctx, cancel := context.WithTimeout(p.calm, longestAbandoned)
	if p.outage.Cause != nil {
		cancel()
	}
	p.workers.Go(func() {
		defer cancel()
		late.Await(ctx)
		p.mu.Lock()
		defer p.unlock()
		p.removeSlot(s)
		s.group.unanswered = backoff{}
		p.dispatch()
	})
}

// dropAbandoned stops waiting for those processes, whose server may never answer again.
func (p *Pool) dropAbandoned() {
	p.endCalm()
	p.calm, p.endCalm = context.WithCancel(p.ctx)
}
