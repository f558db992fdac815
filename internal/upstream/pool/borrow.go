package pool

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A look-up takes a millisecond on a warm backend, and twenty on a new one, which may also cost another its place.
// So it borrows an idle backend of its login, which keeps its kind and all that it has prepared.

// lenders says from which backends a look-up may borrow.
type lenders uint8

const (
	noLenders      lenders = iota
	flushLenders           // they may keep its statement prepared, since no client sees theirs
	sessionLenders         // they have a client's startup parameters, and no settings of the proxy's
)

func (l lenders) include(s *slot) bool {
	return l == flushLenders && s.kind == backend.Flushing || l == sessionLenders && s.kind == backend.General
}

// borrowing is the use of a look-up under a client's login.
func borrowing(from lenders) use { return use{class: Lookup, kind: backend.Internal, lenders: from} }

// borrowable is suitable for such a use.
func (l *ledger) borrowable(q *queue, want settings.Set) (best *slot) {
	rank := func(s *slot) int {
		return 2*one(q.lenders == flushLenders && s.conn.HasPrepared()) + one(s.kind == q.kind)
	}
	for _, s := range q.group.idle {
		serves := s.kind == q.kind || q.lenders.include(s) && !l.paused && (s.kind != backend.General || !s.conn.HasIdleSetting())
		if serves && q.starts(s) && s.conn.Suits(want) && (best == nil || rank(s) >= rank(best)) {
			best = s
		}
	}
	return best
}

// expectsLender reports whether a backend that q may borrow has been leased for less than a time, and so should soon be idle.
func (q *queue) expectsLender(young time.Duration, now time.Time) bool {
	return q.group.has(func(s *slot) bool {
		return q.lenders.include(s) && s.returns() && q.starts(s) && now.Sub(s.since) < young
	})
}

// lenderPatience outlasts a flush on an overloaded server, which a new backend would overload further.
const lenderPatience = time.Second

// awaitsLender reports whether r should rather wait for that. free says that a new backend would cost no other its place.
func (l *ledger) awaitsLender(r *request, free bool, now time.Time) bool {
	if r.queue.lenders == noLenders {
		return false
	}
	patience := max(lenderPatience, l.leastTurn()) // all nodes would give up together
	young := patience
	if free {
		patience, young = growAfter, briefLease
	}
	return now.Sub(r.arrived) < patience && r.queue.expectsLender(young, now)
}
