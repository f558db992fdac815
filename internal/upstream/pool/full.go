package pool

import (
	"log/slog"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// fullness is what the pool knows of a server that has reached max_connections.
// It is zero once a backend has been opened without closing another.
type fullness struct {
	refusal   *backend.Refusal
	at        time.Time
	contested bool // another client took the place of an evicted backend
}

func (f *fullness) recent(now time.Time) bool {
	return f.refusal != nil && now.Sub(f.at) < 2*lastBackoff
}

// refused reports whether the server has had no room since r arrived. An earlier refusal says nothing of now.
func (f *fullness) refused(r *request) bool { return f.refusal != nil && f.at.After(r.arrived) }

// probesFull reports whether r dials beyond the node's share, to learn whether the server is still full. Until a
// plain dial has passed, no backend makes way for a login, and the share may be no more than the node holds.
func (l *ledger) probesFull(r *request, now time.Time) bool {
	return l.full.refusal != nil && now.Sub(l.full.at) > lastBackoff && r.trial() &&
		l.config.MaxBackends == 0 && l.count(func(s *slot) bool { return s.state == dialing }) == 0
}

// shrink makes the budget what the server has granted. The sweep lets it grow back.
func (p *Pool) shrink(refusal *backend.Refusal, evicted bool, now time.Time) {
	if p.budget.size == p.ceiling() && now.Sub(p.full.at) > time.Minute {
		p.note(slog.LevelWarn, "the database has reached max_connections; using fewer backends", "backends", len(p.slots))
	}
	p.budget.size = min(p.budget.size, len(p.slots))
	p.budget.overdraws = false
	p.full = fullness{refusal, now, p.full.contested || evicted}
}

// regrow tries one more backend, a while after the server last had no room.
func (p *Pool) regrow(now time.Time) {
	if p.budget.size < p.ceiling() && now.Sub(p.full.at) > primary.Jitter(2*lastBackoff) {
		p.budget.size++
	} else if p.config.MaxBackends != 0 && len(p.slots) >= p.ceiling() && !p.full.recent(now) { // no plain dial will come
		p.full.refusal, p.full.contested = nil, false
	}
}
