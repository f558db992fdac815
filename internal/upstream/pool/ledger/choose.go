package ledger

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// choose returns the idle slot that serves a request best, or nil. Among equals it takes the one that was freed last.
func (l *Ledger) choose(r *Request) (best *Slot) {
	if r.Fresh || l.gate.Stalled() {
		return nil
	}
	most := unfit
	for _, s := range slices.Backward(r.queue.group.idle) {
		if best != nil && most >= good && s.conn.PID != r.Prefer { // only the preferred one can be better
			continue
		}
		if fit := l.fit(r, s); fit > most {
			best, most = s, fit
		}
		if most == perfect || most == good && r.Prefer == 0 {
			break
		}
	}
	return best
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
	preferred := r.Prefer != 0 && s.conn.PID == r.Prefer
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
