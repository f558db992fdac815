package session

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// A thread that waits in PQprepare may also drive the transactions that hold all backends. So a Parse with only a Sync behind it
// may have a place that is kept for other logins, if it will soon give that back. A statement that is unlike the crowd
// which has all the rest may have one of the commits' places.

// queueOfParse returns the queue for such a Parse. A literal may run a domain's check, or pin the backend by its time.
func (s *session) queueOfParse(st *prepared.Statement) pool.Purpose {
	if st == nil || s.summaryOf(st).Strings && (classify.HasContainer(st.SQL, s.env.Dialect) || len(classify.ClockLiterals(st.SQL, s.env.Dialect)) > 0) {
		return pool.Prepare
	}
	return pool.PrepareAtOnce
}

// shape tells a request's first statement from others, but for its values.
func (n *need) shape() pool.Shape {
	if n.first == nil {
		return 0
	}
	return pool.Shape(sqltext.Sketch(n.first.SQL))
}

// forfeitsPlace reports whether a request must give a kept place back. It then asks for an ordinary one, and keeps its turn.
// A text that cannot be tried keeps the place.
func (s *session) forfeitsPlace(held *pool.Lease, n *need, began time.Time) bool {
	if !held.OnSufferance() || s.summaryOf(n.first).Count > 1 || s.queueOfParse(n.first) != pool.PrepareAtOnce || !s.parseMayWait(n.first) {
		return false
	}
	if n.since = began; n.purpose == pool.PrepareAtOnce {
		n.purpose = pool.Prepare
	}
	return true
}

// parseMayWait tries a statement on an idle backend, and reports whether its Parse may wait for a lock.
func (s *session) parseMayWait(st *prepared.Statement) bool {
	const codeDenied = "42501" // perhaps the timeout itself
	err := s.link.Statements.Try(st.SQL, st.Params(), true)
	return err != nil && (!sqlerr.IsRefusal(err) || sqlerr.From(err).Class() != "42" && sqlerr.From(err).Class() != "22" || wire.HasCode(err, codeDenied))
}
