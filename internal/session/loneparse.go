package session

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// A thread that waits in PQprepare may also drive the transactions that hold all backends. So a Parse with only a Sync behind it
// may have a place that is kept for other logins, if it will soon give that back.

// queueOfParse returns the queue for such a Parse. A literal may run a domain's check, or pin the backend by its time.
func (s *session) queueOfParse(st *prepared.Statement) pool.Purpose {
	if st == nil || s.summaryOf(st).Strings && (classify.HasContainer(st.SQL, s.env.Dialect) || len(classify.ClockLiterals(st.SQL, s.env.Dialect)) > 0) {
		return pool.Prepare
	}
	return pool.PrepareAtOnce
}

// forfeitsPlace reports whether a Parse must give a kept place back. It then asks for an ordinary one.
func (s *session) forfeitsPlace(held *pool.Lease, n *need) bool {
	if n.purpose != pool.PrepareAtOnce || !held.Lent() || !s.parseMayWait(n.first) {
		return false
	}
	n.purpose = pool.Prepare
	return true
}

// parseMayWait tries a statement on an idle backend, and reports whether its Parse may wait for a lock.
func (s *session) parseMayWait(st *prepared.Statement) bool {
	const codeDenied = "42501" // perhaps the timeout itself
	err := s.link.Statements.Try(st.SQL, st.Params(), true)
	return err != nil && (!sqlerr.IsRefusal(err) || sqlerr.From(err).Class() != "42" && sqlerr.From(err).Class() != "22" || wire.HasCode(err, codeDenied))
}
