package pool

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"pgcarpool/internal/upstream/backend"
)

const (
	firstBackoff = 50 * time.Millisecond
	lastBackoff  = time.Second // also the pause after a refused login or a full server
)

// jitter returns from half of d to all of it, so that nodes do not move in step.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d/2) }

// outage paces dials while no primary answers: only of the proxy's own login, one at a time, ever more slowly.
type outage struct {
	cause   error // nil while the primary answers
	backoff time.Duration
	retry   time.Time
	trying  bool

	// stalled says that the server answers nothing, but holds its sockets open. Work sent there
	// would hang, whereas work that waits here is safe. Its backends are kept, in case it recovers.
	stalled bool
	fenced  bool // the server has said that it is no longer the primary
}

// noteFence keeps new transactions from a demoted server, which keeps its sockets open. It goes before extendOutage.
func (p *Pool) noteFence() {
	p.outage.fenced = true
	p.closeIdle(anySlot)
	for _, s := range p.slots {
		s.spent = true
	}
}

func (o *outage) allowsDial(r *request, now time.Time) bool {
	return o.cause == nil || r.queue.kind == backend.Own && (r.fresh || !o.stalled) && !o.trying && !now.Before(o.retry)
}

// extendOutage puts off the next dial. Statements wait for it; logins fail now.
func (p *Pool) extendOutage(cause error, now time.Time) {
	if p.closed {
		return
	}
	if p.outage.cause == nil || p.outage.cause.Error() != cause.Error() && p.outage.backoff < lastBackoff {
		p.note(slog.LevelError, "cannot reach a writable database", "error", cause)
	}
	if p.outage.cause == nil {
		p.dropAbandoned()
	}
	pause := min(max(firstBackoff, 2*p.outage.backoff), lastBackoff)
	p.outage = outage{cause: cause, backoff: pause, retry: now.Add(jitter(pause)), stalled: p.outage.stalled, fenced: p.outage.fenced}
	p.refuseQueued(func(q *queue) error {
		if q.class != Lookup {
			return nil
		}
		return unavailable()
	})
}

func (p *Pool) endOutage() {
	if p.outage.cause != nil {
		p.note(slog.LevelInfo, "the database answers again")
		for _, g := range p.groups {
			g.unanswered = backoff{}
		}
	}
	p.outage = outage{}
}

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

// shrink makes the budget what the server has granted. The sweep lets it grow back.
func (p *Pool) shrink(refusal *backend.Refusal, evicted bool, now time.Time) {
	if p.budget.size == p.ceiling() && now.Sub(p.full.at) > time.Minute {
		p.note(slog.LevelWarn, "the database has reached max_connections; using fewer backends", "backends", len(p.slots))
	}
	p.budget.size = min(p.budget.size, len(p.slots))
	p.full = fullness{refusal, now, p.full.contested || evicted}
}

// regrow tries one more backend, a while after the server last had no room.
func (p *Pool) regrow(now time.Time) {
	if p.budget.size < p.ceiling() && now.Sub(p.full.at) > jitter(2*lastBackoff) {
		p.budget.size++
	}
}
