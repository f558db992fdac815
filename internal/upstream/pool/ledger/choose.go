package ledger

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// choose returns the idle slot that serves a request best, or nil. Among equals it takes the one that was freed last, so that others fall out of use.
// But where each client can have a backend, it leaves the others theirs.
func (l *Ledger) choose(r *Request) (best *Slot) {
	if r.Fresh || l.gate.Stalled() {
		return nil
	}
	g, most := r.queue.group, unfit
	for _, s := range slices.Backward(g.idle) {
		if r.prefers(s) && l.fit(r, s) == perfect {
			return s
		}
	}
	leaves := r.Client != 0 && g.clients.Count() <= len(g.slots)
	for i := range g.idle {
		if !leaves {
			i = len(g.idle) - 1 - i
		}
		if fit := l.fit(r, g.idle[i]); fit > most {
			best, most = g.idle[i], fit
		}
		if most >= good {
			break
		}
	}
	return best
}

// prefers reports whether s may still have the statements or plans of r's client.
func (r *Request) prefers(s *Slot) bool {
	return r.Client != 0 && s.client == r.Client || r.Prefer != 0 && s.conn.PID == r.Prefer
}

// fitness ranks the idle slots for one request.
type fitness int64

const (
	unfit   fitness = -1 << 63
	settled fitness = 1 << 62 // it has the wanted settings
	good    fitness = settled + 1
	perfect fitness = settled + 2
)

func (l *Ledger) fit(r *Request, s *Slot) fitness {
	q := r.queue
	borrows := q.lenders.include(s) && !l.gate.Paused() && (s.kind != backend.General || !s.conn.HasIdleSetting())
	if s.kind != q.kind && !borrows || !q.starts(s) || s.conn.Customs() > 0 && !s.conn.Suits(r.Want) || q.leaves(s) {
		return unfit
	}
	preferred := r.prefers(s)
	switch {
	case q.lenders != NoLenders: // one that has its plans, and else one that lends nothing
		return fitness(2*one(q.lenders == FlushLenders && s.conn.HasPrepared()) + one(s.kind == q.kind))
	case q.class == Barrier, q.stamps: // the oldest
		return fitness(l.now.Sub(s.opened))
	case s.conn.Settings() != r.Want: // one that has had the custom ones, which spares those that can serve anyone
		return fitness(2*s.conn.Customs() + one(preferred))
	case q.kind == backend.Flushing && (s.queue.class != q.class || s.keeper): // look-ups may want it again
		return settled
	case preferred:
		return perfect
	}
	return good
}
