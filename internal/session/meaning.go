package session

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// A copy that is parsed later may mean something else than the client's statement would on a connection of its own.
// Each use passes one gate, which fails it before it runs if that may be so. See journal/second-parse.md.

// errStale has the routine by which drivers know to prepare a statement again.
func errStale(why string) *wire.Error {
	return sqlerr.Server("ERROR", "0A000", "a prepared statement must be prepared again, since "+why, "plancache.c", "RevalidateCachedQuery")
}

// guardMeaning stands before a use of a statement. text is the Query that executes it behind other statements, or else nil.
// The caller must check s.txn.Skipping.
func (s *session) guardMeaning(name []byte, st, text *prepared.Statement) error {
	why, err := s.changedMeaning(name, st, text)
	if why == "" || err != nil {
		return err
	}
	s.link.Fail(errStale(why))
	return s.catchUp()
}

// changedMeaning returns why a statement must not run, or "". The caller must check s.txn.Skipping.
func (s *session) changedMeaning(name []byte, st, text *prepared.Statement) (why string, err error) {
	if !s.summaryOf(st).Plannable || s.hasOwnBackend() || s.txn.Failed() && !s.link.work.flight.recovers {
		return "", nil
	}
	if why, err = s.hiddenName(name, st, text); why != "" || err != nil || s.txn.Skipping() {
		return why, err
	}
	return s.passedTime(name, st)
}

// hiddenName looks for a temporary object that has come to hide a permanent one since the statement's last use.
func (s *session) hiddenName(name []byte, st, text *prepared.Statement) (why string, err error) {
	now := s.statements.Temporaries
	if now == nil && (text == nil || !st.Beside.HasSchema()) {
		return "", nil
	}
	justParsed := len(name) == 0 && st.Beside == now
	exact := s.owns() && !s.hadTemporary && s.copyOf(name, st) >= prepared.Runnable // the backend has done all that the client's own would
	if !justParsed && !exact {
		if err := s.readTemporaries(); err != nil || s.txn.Skipping() {
			return "", err
		}
		hidden := ""
		if st.Beside != now && now.HidesAny() {
			hidden = now.Hidden(classify.UnqualifiedNames(st.SQL, s.env.Dialect), st.Beside)
		}
		if hidden != "" && !st.Beside.HasSchema() { // the server would find it too
			st.Kept, hidden = 0, ""
		}
		if hidden == "" && text != nil && (st.Beside.HasSchema() || now.HasSchema()) {
			hidden, err = s.mayHide(text, st)
		}
		if hidden != "" {
			return "a newer temporary object may hide " + sqltext.QuoteIdent(hidden), nil
		}
	}
	st.Beside = now
	return "", err
}

// readTemporaries asks for the client's temporary objects, if they may have changed. The caller must check s.txn.Skipping.
func (s *session) readTemporaries() error {
	now := s.statements.Temporaries
	if !now.Unread() || s.hasOwnBackend() || s.txn.Failed() && !s.link.work.flight.recovers {
		return nil
	}
	rows, err := s.askAhead(prepared.TemporariesSQL, s.mayRunApart())
	if rows != nil {
		now.Take(rows, s.hadTemporary)
	}
	return err
}

// mayHide returns a name of a statement's, which is that of a permanent object and which a Query may give to a temporary one.
func (s *session) mayHide(text, st *prepared.Statement) (string, error) {
	v := s.resolve(text, nil)
	if !reach.KindsOf(v).Has(plain.Temporary) {
		return "", nil
	}
	names := st.Beside.Lacks(s.statements.Temporaries.Lacks(classify.UnqualifiedNames(st.SQL, s.env.Dialect)))
	if v.Level != plain.Owner && !v.Kinds.Has(plain.DefinesWithin) && !slices.Contains(v.Makes, plain.Unknown) &&
		!slices.Contains(s.path(), "pg_temp") && !classify.MayGiveUnspelledName(text.SQL) {
		names = slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(v.Makes, name) })
	}
	if len(names) == 0 {
		return "", nil
	}
	rows, err := s.askAhead(prepared.PermanentSQL(sqltext.TextArray(names)), s.mayRunApart())
	if len(rows) == 0 {
		return "", err
	}
	return rows[0][0], nil
}

// noteTemporaries takes a statement that has been accounted for. What it may do to temporary objects counts once it runs.
func (s *session) noteTemporaries(summary *classify.Summary, v *plain.Verdict) {
	w := &s.link.work
	var changes bool
	switch {
	case w.changedTemporaries && summary.Has(classify.Commit, classify.Rollback, classify.RollbackTo), len(v.Makes) > 0, v.Level == plain.Owner:
		changes = true
	case s.statements.Temporaries.HasSchema():
		changes = v.Kinds.Has(plain.Temporary | plain.Definitions | plain.Releases)
	case v.Kinds.Has(plain.Temporary):
		changes = slices.Contains(s.path(), "pg_temp")
	}
	if changes {
		w.changedTemporaries, w.flight.temporaries = true, prepared.NewTemporaries(v.Makes)
	}
}

// runTemporaries follows a statement that is about to run. It is not known if it was bound ahead of another.
func (s *session) runTemporaries(known bool) {
	w := &s.link.work
	if w.flight.temporaries != nil {
		s.statements.Temporaries, w.flight.temporaries = w.flight.temporaries, nil
	} else if !known && w.changedTemporaries {
		s.statements.Temporaries = prepared.NewTemporaries(nil)
	}
}

// sameDaySQL takes a zone and a number of seconds, and has a row if it was the same day there so long ago.
const sameDaySQL = `SELECT WHERE pg_catalog.date_eq(pg_catalog.timezone(%[1]s, pg_catalog.now())::pg_catalog.date,
pg_catalog.timezone(%[1]s, pg_catalog.timestamptz_mi_interval(pg_catalog.clock_timestamp(), '%.6[2]f s'))::pg_catalog.date)`

// passedTime looks for a clock word that a new copy would read as another time. A query gets a later 'now', as it does
// directly after each ANALYZE: drivers keep such statements, and most would fail at each use.
func (s *session) passedTime(name []byte, st *prepared.Statement) (why string, err error) {
	reused := len(name) == 0 && st.Bound && st.Summary.Strings // an unnamed one is never tried, and never pins
	if st.Freeze == prepared.NoTime && !reused || s.statements.IsNew(st) || st.Freeze != prepared.Spent && s.has(name, st, prepared.Ready) {
		return "", nil
	}
	literals := classify.ClockLiterals(st.SQL, s.env.Dialect)
	if slices.ContainsFunc(literals, func(l classify.ClockLiteral) bool { return l.Now }) && (!reused || s.declaresNow(st)) &&
		s.resolve(st, nil).Kinds.Has(plain.Writes) {
		return "it would store a later 'now' than that of its Parse", nil
	}
	if !slices.ContainsFunc(literals, func(l classify.ClockLiteral) bool { return !l.Now }) {
		return "", nil
	}
	zone, _ := st.Parsing.Get("TimeZone")
	age := time.Duration(plain.Now() - st.Began)
	rows, err := s.askAhead(fmt.Sprintf(sameDaySQL, sqltext.QuoteLiteral(zone)+"::pg_catalog.text", age.Seconds()), s.mayRunApart())
	if rows != nil && len(rows) == 0 {
		return "it has a day such as 'today', which has changed", nil
	}
	return "", err
}

// guardSuspended stands between the node's own messages and a client's statement. Behind a write that its row limit has suspended,
// the server hides the new rows until the next Parse, and the node's own would show them. The caller must check s.txn.Skipping.
func (s *session) guardSuspended(summary *classify.Summary) error {
	l := s.link
	if !l.work.flight.limited || !l.ParsedOwn || !summary.Runs && !summary.Has(classify.Execute) {
		return nil
	}
	if err := s.catchUp(); err != nil || s.txn.Skipping() {
		return err
	}
	if l.work.flight.limited = false; !l.work.flight.suspended {
		return nil
	}
	e := wire.Errorf("0A000", "pgcarpool cannot run a prepared statement behind a write that its row limit has suspended")
	e.Hint = "Execute the write with no limit, or send a Sync behind it."
	l.Fail(e)
	return s.catchUp()
}

// maySuspend reports whether a row limit may stop a statement after it has written.
func (s *session) maySuspend(st *prepared.Statement) bool {
	return s.summaryOf(st).Writes && (st.Desc != nil && len(st.Desc.Fields) > 0 || st.Desc == nil && classify.MayReturn(st.SQL))
}

// lendListed is lendAll for a text that may read pg_prepared_statements, which must not miss a statement that no longer parses.
// The caller must check s.txn.Skipping.
func (s *session) lendListed(text *prepared.Statement, v *plain.Verdict) error {
	lists, onlyNames := false, true
	note := func(st *prepared.Statement, v *plain.Verdict) {
		if v.Kinds.Has(plain.ReadsStatements) {
			lists, onlyNames = true, onlyNames && v.Level != plain.Owner && classify.ListsOnlyNames(st.SQL, s.env.Dialect)
		}
	}
	note(text, v)
	for _, c := range text.Summary.Commands {
		if st := s.statements.Named[c.Name]; c.Verb == classify.Execute && st != nil {
			note(st, s.resolve(st, nil))
		}
	}
	if err := s.lendAll(lists && !onlyNames, v.Level == plain.Owner); err != nil || s.txn.Skipping() || !lists {
		return err
	} else if onlyNames {
		return s.lendAllNames()
	}
	for name, st := range s.statements.Named {
		if s.statements.Copy(st) == prepared.Absent {
			e := wire.Errorf("0A000", "pgcarpool cannot list the prepared statement %s, which it cannot parse again", sqltext.QuoteIdent(strings.ToValidUTF8(name.String(), "?")))
			e.Hint = "Deallocate it, or select only name from pg_prepared_statements."
			s.link.Fail(e)
			return s.catchUp()
		}
	}
	return nil
}
