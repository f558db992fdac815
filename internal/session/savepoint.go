package session

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/request"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// A server never refuses a SAVEPOINT, and psycopg cannot go on after one that fails. So those ahead of a transaction's
// first statement are deferred with its BEGIN.

// answerSavepoint answers the current request if it opens or ends a nested block, in a block that is the node's.
func (s *session) answerSavepoint(st *prepared.Statement) (done bool) {
	r := &s.current
	if !r.Runs() || r.Binds && len(s.bind.Portal) > 0 || len(st.Declared) > 0 || !s.bindFits(r, request.NoResult) {
		return false
	}
	var tag string
	switch kind, name := classify.NestingOf(st.SQL); kind {
	case classify.MakesSavepoint:
		tag, done = "SAVEPOINT", s.txn.Savepoint(name)
	case classify.RewindsToSavepoint:
		tag, done = "ROLLBACK", s.txn.RollbackTo(name)
	case classify.ReleasesSavepoint:
		tag, done = "RELEASE", s.txn.Release(name)
	default:
		return s.answerDeallocate(st)
	}
	if done {
		s.txn.SetPortal(r.Binds)
		s.acknowledge(r, st, request.NoResult)
		s.out = r.AppendResult(s.out, nil, nil, tag)
	}
	return done
}

// answerDeallocate answers the DEALLOCATE ALL with which psycopg follows a rollback.
func (s *session) answerDeallocate(st *prepared.Statement) (done bool) {
	if !s.txn.Rewound() || s.summaryOf(st).Only() != classify.DeallocateAll || !s.isSurelyValid(st.SQL) {
		return false
	}
	if l := s.link; l != nil { // it is pinned
		l.Withdraw()
		if _, err := l.Ask(relay.Query{SQL: "DEALLOCATE ALL", Verbatim: true}); err != nil {
			return false
		}
	}
	s.acknowledge(&s.current, st, request.NoResult)
	s.runBuiltin(&s.current, &classify.Command{Verb: classify.DeallocateAll})
	return true
}

// finishSavepoint ends that request. A run of them leaves no pause, and must not put the BEGIN off for good.
func (s *session) finishSavepoint() error {
	err := s.finish(&s.current)
	if err == nil && s.owesBegin() && len(s.out) == 0 && plain.Now()-s.begunAt > plain.Moment(pause) {
		s.sendBegin()
	}
	return err
}

// lacksSavepoint returns the server's error if a transaction that has failed without a backend is rolled back to one that it has not made.
func (s *session) lacksSavepoint(n need) *wire.Error {
	if n.first == nil || !n.runs {
		return nil
	}
	if kind, name := classify.NestingOf(n.first.SQL); kind != classify.NoNesting && !s.txn.HasSavepoint(name) {
		return sqlerr.NoSavepoint(name)
	}
	return nil
}
