package pool

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// Tell must come before each reply to a client for which neither TellUpTo nor a Told's AsOf has.
func (p *Pool) Tell(client *Told) { client.AsOf(p.Now()) }

// Now returns the moment of a reply. Once a pause has taken hold, replies bring nothing new from the server.
func (p *Pool) Now() primary.Moment {
	return cmp.Or(primary.Moment(p.stillSince.Load()), p.upstream.Now())
}

// TellUpTo must come before the replies of a transaction. If those are overtaken by a new primary or a crash, their client is judged now.
func (p *Pool) TellUpTo(client *Told, b backend.Bookmark) {
	if client.UpTo(b, p.Now()); p.upstream.IsOvertaken(b) {
		p.mu.Lock()
		defer p.unlock()
		if p.upstream.DoubtSince(b).Covers(client) {
			p.evict(func(m *login.Member) bool { return m.Told == client })
		}
	}
}

// NoteWrite is that of the upstream.
func (p *Pool) NoteWrite(b backend.Bookmark) { p.upstream.NoteWrite(b) }

// audience returns what each client was told.
func (p *Pool) audience() (all []*Told) {
	p.mu.Lock()
	defer p.unlock()
	p.evict(func(m *login.Member) bool {
		all = append(all, m.Told)
		return false
	})
	return all
}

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
	doubts := p.upstream.TakeDoubts(primary.Moment(p.stillSince.Load()))
	if len(doubts) == 0 {
		return
	}
	evicted := p.evict(func(m *login.Member) bool {
		return slices.ContainsFunc(doubts, func(d primary.Doubt) bool { return d.Covers(m.Told) })
	})
	if evicted > 0 {
		p.note(slog.LevelWarn, "ending the clients that were answered just before the failover, since the new primary may lack what they saw", "clients", evicted)
	}
}

// Lineage says what the primary has of all that the node has seen.
func (p *Pool) Lineage() *primary.Lineage { return p.upstream.Lineage() }

// ReadIn is that of the upstream.
func (p *Pool) ReadIn(run backend.Bookmark) primary.Moment { return p.upstream.ReadIn(run) }
