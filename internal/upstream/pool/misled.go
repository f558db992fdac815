package pool

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// Told is the last primary.Moment at which a client may have learnt of a commit. The zero value is never.
type Told struct{ moment atomic.Uint64 }

// Tell must come before each reply to a client. Once a pause has taken hold, replies bring nothing new from the server.
func (p *Pool) Tell(client *Told) {
	client.moment.Store(cmp.Or(p.stillSince.Load(), uint64(p.upstream.Now())))
}

// Clear says that the replies so far have told of none.
func (t *Told) Clear() { t.moment.Store(0) }

// glanceAfterWork has the primary checked as soon as work pauses. Its log also grows without commits, and a successor
// must have all that the check sees. On average this no more than doubles the checks.
func (p *Pool) glanceAfterWork(now time.Time) {
	const burst = 4
	worked := func(s *slot) bool { return s.kind.ServesClients() && s.state == idle && s.since.After(p.glanced) }
	if p.glanceDebt.Sub(now) < burst*primary.CheckInterval && p.budget.clients()+p.budget.leased[Flush] == p.budget.held() && slices.ContainsFunc(p.slots, worked) {
		p.glanced, p.glanceDebt = now, now.Add(max(0, p.glanceDebt.Sub(now))+primary.CheckInterval)
		p.monitor.Glance()
	}
}

// evictMisled ends the clients that may have seen a commit which a new primary lacks.
func (p *Pool) evictMisled() {
	since, evicted := p.upstream.TakeDoubt(p.stillSince.Load() != 0), 0
	for _, g := range p.groups {
		evicted -= g.leaving
		p.evict(g, func(m *member) bool { return since != 0 && primary.Moment(m.told.moment.Load()) >= since })
		evicted += g.leaving
	}
	if evicted > 0 {
		p.note(slog.LevelWarn, "ending the clients that were answered just before the failover, since the new primary may lack what they saw", "clients", evicted)
	}
}
