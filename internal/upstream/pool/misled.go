package pool

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// Tell must come before each reply to a client. Once a pause has taken hold, replies bring nothing new from the server.
func (p *Pool) Tell(client *Told) {
	client.Moment.Store(cmp.Or(p.stillSince.Load(), uint64(p.upstream.Now())))
}

// TellUnchecked must come before the replies of a transaction behind which its backend has not shown backend.StandbyNamesSQL.
func (p *Pool) TellUnchecked(client *Told) { client.Unchecked.Store(uint64(p.upstream.Now())) }

// glanceAfterWork has the primary checked as soon as work pauses. Its log also grows without commits, and a successor
// must have all that the check sees. On average this no more than doubles the checks.
func (p *Pool) glanceAfterWork(now time.Time) {
	const burst = 4
	worked := func(s *ledger.Slot) bool {
		return s.Kind().ServesClients() && s.State() == ledger.Idle && s.Since().After(p.glanced)
	}
	if p.glanceDebt.Sub(now) < burst*primary.CheckInterval && !p.ledger.Working() && p.ledger.Has(worked) {
		p.glanced, p.glanceDebt = now, now.Add(max(0, p.glanceDebt.Sub(now))+primary.CheckInterval)
		p.monitor.Glance()
	}
}

// evictMisled ends the clients that may have seen a commit which a new primary lacks.
func (p *Pool) evictMisled() {
	doubt := p.upstream.TakeDoubt(p.stillSince.Load() != 0)
	if doubt == (primary.Doubt{}) {
		return
	}
	evicted := p.evict(func(m *login.Member) bool {
		return doubt.Covers(primary.Moment(m.Told.Moment.Load()), primary.Moment(m.Told.Unchecked.Load()))
	})
	if evicted > 0 {
		p.note(slog.LevelWarn, "ending the clients that were answered just before the failover, since the new primary may lack what they saw", "clients", evicted)
	}
}
