package merge

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"pgcarpool/internal/merge/batch"
	"pgcarpool/internal/pg/wire"
)

// This is what a row knows of its waits for locks, and the errors that end them.

// noteBlocked records that the row has been waiting alone since the given time, if not longer.
func (r *row) noteBlocked(since time.Duration) {
	r.blockedAt, r.lockAt = cmp.Or(r.blockedAt, since), cmp.Or(r.lockAt, since)
}

var tupleID = regexp.MustCompile(`\(\d+, ?\d+\)`)

// parameterList matches the end of a context under log_parameter_max_length_on_error, in any language.
var parameterList = regexp.MustCompile(`(?s)(^|\n)[^\n]*\$1 = ('|NULL).*`)

// noteWait takes the error of a statement with only this row, which may have given up a wait that began at the given time.
//
// The server times each lock by itself, and only the context tells one from another. A context that has been
// seen before starts no new time, since each turn takes the row's locks again.
func (r *row) noteWait(err error, since time.Duration) {
	e, refused := wire.Refusal(err)
	if !refused || e.Code != wire.CodeLockTimeout {
		return
	}
	where := parameterList.ReplaceAllString(e.Where, "") // other clients' rows may be given this context
	lock := where
	if !strings.Contains(lock, "FOR KEY SHARE") { // the tuple is no parent, and may be the row's own, which is new in each turn
		lock = tupleID.ReplaceAllString(lock, "")
	}
	if r.blockedIn = where; r.lockTimeout > 0 && !slices.Contains(r.locks, lock) {
		if r.locks = append(r.locks, lock); len(r.locks) > 1 {
			r.lockAt = max(r.lockAt, since)
		}
	}
}

func (r *row) forgetWaits() { r.blockedAt, r.blockedIn, r.locks, r.lockAt = 0, "", nil, 0 }

// lockDeadline returns when the client's own lock_timeout passes for a row that waits alone.
func (r *row) lockDeadline() time.Duration {
	if r.lockTimeout == 0 || r.lockAt == 0 {
		return batch.Never
	}
	return r.lockAt + r.lockTimeout
}

// stopped returns the result of a row that stops waiting. A timeout or a cancel says where, as the server's would.
func (r *row) stopped(why *Result) Result {
	result := *why
	switch {
	case why.Err == nil || why.Err.Code != wire.CodeCancelled:
	case r.blockedIn != "":
		e := *why.Err
		e.Where, result.Err = r.blockedIn, &e
	case r.atTable:
		result.Unbound, result.Unparsed = true, r.parses
	}
	return result
}

// refuseAtTable gives the row the error for a lock_timeout at its table, in the words of a flush's.
// A request that parses the statement gets that there, with the place of the table's name. Any other gets it for its Bind.
func (r *row) refuseAtTable(flushes *wire.Error) {
	const position = 'P'
	var body []byte
	for _, tag := range []byte("SVCMPFLR") {
		text := flushes.Field(tag)
		if tag == position {
			if text = ""; r.Own.Simple || r.parses {
				lexer := atTarget(r.Own.SQL, r.scope.Value().dialect)
				text = strconv.Itoa(1 + utf8.RuneCount(r.Own.SQL[:lexer.Next().Start]))
			}
		}
		if text != "" {
			body = wire.AppendString(append(body, tag), text)
		}
	}
	r.refusal, r.unbound, r.Notices, r.Sequences = wire.DecodeError(append(body, 0)), true, nil, r.Sequences[:0]
	r.unparsed = r.parses
}
