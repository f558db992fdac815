package session

import (
	"regexp"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
)

// A server never refuses a SAVEPOINT, and psycopg cannot go on after one that fails. So those ahead of a transaction's
// first statement are deferred with its BEGIN.

const maxDeferredSavepoints = 64

// savepointCommand matches the spellings of psycopg and Django.
var savepointCommand = regexp.MustCompile(`^(SAVEPOINT|(?:RELEASE|ROLLBACK TO)(?: SAVEPOINT)?) ("\w{1,63}")$`)

// answerSavepoint answers the current request if it only makes or ends a savepoint of a transaction that has no backend.
func (s *session) answerSavepoint(st *prepared.Statement) (done bool) {
	r, match := &s.current, savepointCommand.FindSubmatch(st.SQL)
	if match == nil || !r.runs() || r.binds && len(s.bind.Portal) > 0 || len(st.Declared) > 0 || !s.bindFits(r, noResult) {
		return false
	}
	var tag string
	making := "SAVEPOINT " + string(match[2])
	switch at, open := slices.Index(s.savepoints, making), s.tx == wire.TxOpen; {
	case string(match[1]) == "SAVEPOINT":
		if !open || at >= 0 || len(s.savepoints) == maxDeferredSavepoints {
			return false
		}
		tag, s.savepoints = "SAVEPOINT", append(s.savepoints, making)
	case at >= 0 && s.summaryOf(st).Recovers():
		kept := s.savepoints[:at+1]
		s.lease.End()
		s.deferBegin(s.opening)
		tag, s.savepoints, s.missed = "ROLLBACK", kept, false
	case at >= 0 && open:
		tag, s.savepoints = "RELEASE", s.savepoints[:at]
	default:
		return false
	}
	s.beginBound = r.binds
	s.acknowledge(r, st, noResult)
	s.appendResult(r, nil, nil, tag)
	return true
}

const codeNoSavepoint = "3B001"

// lacksSavepoint returns the server's error if a transaction that has failed without a backend is rolled back to one that it has not made.
func (s *session) lacksSavepoint(n need) *wire.Error {
	if n.first == nil || !n.runs {
		return nil
	}
	match := savepointCommand.FindSubmatch(n.first.SQL)
	if match == nil || slices.Contains(s.savepoints, "SAVEPOINT "+string(match[2])) {
		return nil
	}
	return serverError("ERROR", codeNoSavepoint, "savepoint "+string(match[2])+" does not exist", "xact.c", "RollbackToSavepoint")
}
