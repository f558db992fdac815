package session

import (
	"regexp"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/request"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// A server never refuses a SAVEPOINT, and psycopg cannot go on after one that fails. So those ahead of a transaction's
// first statement are deferred with its BEGIN.

// savepointCommand matches the spellings of psycopg and Django.
var savepointCommand = regexp.MustCompile(`^(SAVEPOINT|(?:RELEASE|ROLLBACK TO)(?: SAVEPOINT)?) ("\w{1,63}")$`)

// nests reports whether a statement is one with which drivers open or end a nested block. psycopg follows a rollback with DEALLOCATE ALL.
func (s *session) nests(st *prepared.Statement) bool {
	return savepointCommand.Match(st.SQL) || s.summaryOf(st).Only() == classify.DeallocateAll && s.isSurelyValid(st.SQL)
}

// answerSavepoint answers the current request if it is such a statement, in a transaction that has no backend.
func (s *session) answerSavepoint(st *prepared.Statement) (done bool) {
	r, match := &s.current, savepointCommand.FindSubmatch(st.SQL)
	if !s.nests(st) || match == nil && !s.txn.Rewound() || !r.Runs() || r.Binds && len(s.bind.Portal) > 0 || len(st.Declared) > 0 || !s.bindFits(r, request.NoResult) {
		return false
	}
	if match == nil {
		if s.link != nil && !s.deallocateAtRest() {
			return false
		}
		s.acknowledge(r, st, request.NoResult)
		s.runBuiltin(r, &classify.Command{Verb: classify.DeallocateAll})
		return true
	}
	var tag string
	switch name := string(match[2]); {
	case string(match[1]) == "SAVEPOINT":
		tag, done = "SAVEPOINT", s.txn.Savepoint(name)
	case s.summaryOf(st).Recovers():
		tag, done = "ROLLBACK", s.txn.RollbackTo(name)
	default:
		tag, done = "RELEASE", s.txn.Release(name)
	}
	if !done {
		return false
	}
	s.txn.SetPortal(r.Binds)
	s.acknowledge(r, st, request.NoResult)
	s.out = r.AppendResult(s.out, nil, nil, tag)
	return true
}

// deallocateAtRest drops the statements of a pinned backend, and reports whether it has.
func (s *session) deallocateAtRest() bool {
	s.link.withdraw()
	_, err := s.ask("DEALLOCATE ALL")
	return err == nil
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
	match := savepointCommand.FindSubmatch(n.first.SQL)
	if match == nil || s.txn.HasSavepoint(string(match[2])) {
		return nil
	}
	return sqlerr.NoSavepoint(string(match[2]))
}
