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
