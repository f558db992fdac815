package ledger

import (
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
	return f.refusal != nil && now.Sub(f.at) < 2*primary.LastBackoff
}

// refused reports whether the server has had no room since r arrived. An earlier refusal says nothing of now.
func (f *fullness) refused(r *Request) bool { return f.refusal != nil && f.at.After(r.arrived) }

// probesFull reports whether r dials beyond the node's share, to learn whether the server is still full. Until a
// plain dial has passed, no backend makes way for a login, and the share may be no more than the node holds.
func (l *Ledger) probesFull(r *Request, now time.Time) bool {
	return l.full.refusal != nil && now.Sub(l.full.at) > primary.LastBackoff && r.Trial() &&
		l.limits.Automatic && l.count(func(s *Slot) bool { return s.LogsIn() }) == 0
}

// shrink makes the budget what the server has granted. The sweep lets it grow back.
func (l *Ledger) shrink(refusal *backend.Refusal, evicted bool, now time.Time) {
	l.budget.size = min(l.budget.size, len(l.slots))
	l.budget.overdraws = false
	l.full = fullness{refusal, now, l.full.contested || evicted}
}

// regrow tries one more backend, a while after the server last had no room.
func (l *Ledger) regrow(now time.Time) {
	if l.budget.size < l.limits.Backends && now.Sub(l.full.at) > l.jitter(2*primary.LastBackoff) {
		l.budget.size++
	} else if !l.limits.Automatic && len(l.slots) >= l.limits.Backends && !l.full.recent(now) { // no plain dial will come
		l.full.refusal, l.full.contested = nil, false
	}
}
