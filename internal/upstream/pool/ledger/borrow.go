package ledger

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A look-up takes a millisecond on a warm backend, and twenty on a new one, which may also cost another its place.
// So it borrows an idle backend of its login, which keeps its kind and all that it has prepared.

// Lenders says from which backends a look-up may borrow.
type Lenders uint8

const (
	NoLenders      Lenders = iota
	FlushLenders           // they may keep its statement prepared, since no client sees theirs
	SessionLenders         // they have a client's startup parameters, and no settings of the proxy's
)

func (l Lenders) include(s *Slot) bool {
	return l == FlushLenders && s.kind == backend.Flushing || l == SessionLenders && s.kind == backend.General
}

// expectsLender reports whether a backend that q may borrow has been leased for less than a time, and so should soon be idle.
func (q *queue) expectsLender(young time.Duration, now time.Time) bool {
	return q.group.Has(func(s *Slot) bool {
		return q.lenders.include(s) && s.Returns() && q.starts(s) && now.Sub(s.since) < young
	})
}

// lenderPatience outlasts a flush on an overloaded server, which a new backend would overload further.
const lenderPatience = time.Second

// awaitsLender reports whether r should rather wait for that. free says that a new backend would cost no other its place.
func (l *Ledger) awaitsLender(r *Request, free bool, now time.Time) bool {
	if r.queue.lenders == NoLenders {
		return false
	}
	patience := max(lenderPatience, l.leastTurn()) // all nodes would give up together
	young := patience
	if free {
		patience, young = growAfter, briefLease
	}
	return now.Sub(r.arrived) < patience && r.queue.expectsLender(young, now)
}

// A backend reports only the bad reloads that come after its login. So a stamp should be read on a hearer: one that was open at the stamp before.

// IsHearer reports whether s is one.
func (s *Slot) IsHearer() bool { return s.conn != nil && s.opened.Before(s.group.stamped) }

// expectsHearer reports whether q reads stamps, all hearers are busy, and one should soon be back.
func (q *queue) expectsHearer(now time.Time) bool {
	return q.stamps && !q.group.Has(func(s *Slot) bool { return s.state == Idle && s.IsHearer() }) &&
		q.group.Has(func(s *Slot) bool { return s.Returns() && s.IsHearer() && now.Sub(s.since) < lenderPatience })
}
