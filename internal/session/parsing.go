package session

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/environ"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// A statement's literals keep the meaning that they had at its Parse, so it remembers the settings of that moment.
// The server reports a change only at ReadyForQuery. Until then the session has to ask.

// parsingState says where session.parsing comes from.
type parsingState uint8

const (
	parsingReported parsingState = iota // the last ReadyForQuery, since which nothing has changed
	parsingStale                        // before a statement that may have changed it
	parsingAsked                        // a query after that statement
)

// deriveParsing takes s.parsing from what has been reported and probed.
func (s *session) deriveParsing() {
	parsing := make([]settings.Param, 0, 10)
	reported, unreported := classify.ParsingSettings()
	for _, name := range reported {
		parsing = append(parsing, settings.Param{Name: name, Value: s.env.Param(name)})
	}
	for _, name := range unreported {
		if value, ok := s.env.Settings.Get(name); ok {
			parsing = append(parsing, settings.Param{Name: name, Value: value})
		}
	}
	s.env.Parsing = settings.Set{}.WithAll(parsing...)
}

// noteAdjusts records whether a statement may change how later ones are read. So may the end of its transaction.
func (s *session) noteAdjusts(summary *classify.Summary, v *plain.Verdict) {
	l := s.link
	l.work.flight.resets = l.work.flight.resets || len(v.Defaults) > 0 || environ.SetsName(&v.State)
	if r := &l.work.reach; len(r.Schemas)+len(r.Defaults) > 0 && summary.Has(classify.Commit, classify.Rollback, classify.RollbackTo) {
		l.work.unwound = true
	}
	if adjusts(v) {
		s.noteHorizon(s.askIfFree)
		l.work.noteAdjusted()
	} else if l.work.adjusted && summary.Has(classify.Commit, classify.Rollback, classify.RollbackTo) {
		l.work.noteAdjusted()
	}
}

func adjusts(v *plain.Verdict) bool {
	return reach.KindsOf(v).Has(plain.AnySetting) || len(v.Defaults) > 0 ||
		slices.ContainsFunc(v.Settings, classify.AffectsParsing) || slices.ContainsFunc(v.Locals, classify.AffectsParsing)
}

func (t *transaction) noteAdjusted() { t.adjusted, t.flight.parsing = true, parsingStale }

// refreshParsing brings s.parsing up to date, if that matters to a statement. The caller must check s.txn.Skipping.
func (s *session) refreshParsing(st *prepared.Statement) error {
	l := s.link
	if l.work.flight.parsing != parsingStale {
		return nil
	}
	summary := s.summaryOf(st)
	if matters := summary.Strings && summary.Plannable || summary.Has(classify.Prepare, classify.Execute); !matters {
		return nil
	}
	l.work.flight.parsing = parsingAsked
	l.RunAs(parsingSQL(), relay.Op{Hidden: true, Refreshes: true})
	return s.catchUp()
}

func parsingSQL() string {
	names, _ := classify.ParsingSettings()
	return "SELECT pg_catalog.current_setting('" + strings.Join(names, "'), pg_catalog.current_setting('") + "')"
}

// takeParsing takes a DataRow, if it is that of parsingSQL.
func (s *session) takeParsing(row []byte) {
	names, _ := classify.ParsingSettings()
	if values, _ := wire.DecodeDataRow(nil, row); len(values) == len(names) {
		for i, name := range names {
			s.env.Parsing = s.env.Parsing.With(name, string(values[i]))
		}
	}
}

func (s *session) reading() prepared.Reading {
	now := s.use()
	began := now.At
	if s.link != nil {
		began = s.leasedAt
	}
	return prepared.Reading{Parsing: s.env.Parsing, At: now.At, Began: began, Changes: s.catalog.Changes(), Lookup: now.Lookup, Used: now}
}

var lexingSettings = []string{"client_encoding", "standard_conforming_strings"}

// lexesAlike reports whether a statement's text has the same tokens now as at its Parse.
func (s *session) lexesAlike(st *prepared.Statement) bool {
	return !slices.ContainsFunc(lexingSettings, func(name string) bool {
		then, _ := st.Parsing.Get(name)
		now, _ := s.env.Parsing.Get(name)
		return then != now
	})
}

// isDated reports whether a statement's literals or names would be read differently now than when it was parsed.
func (s *session) isDated(st *prepared.Statement) bool {
	if st.Parsing == s.env.Parsing || !s.summaryOf(st).Plannable {
		return false
	}
	then, _ := st.Parsing.Get("client_encoding")
	now, _ := s.env.Parsing.Get("client_encoding")
	return st.Summary.Strings || then != now && !sqltext.IsASCII(st.SQL)
}

// asBefore queues the settings of a statement's own Parse, and returns what queues the present ones again.
func (s *session) asBefore(st *prepared.Statement) (restore func()) {
	if !s.isDated(st) {
		return func() {}
	}
	s.link.Run(adjustingSQL(s.env.Parsing, st.Parsing))
	return func() { s.link.Run(adjustingSQL(st.Parsing, s.env.Parsing)) }
}

// adjustingSQL returns a statement that goes from one set of settings to another until the transaction ends.
func adjustingSQL(from, to settings.Set) string {
	var calls []string
	for _, side := range []settings.Set{from, to} {
		for name := range side.All() {
			old, _ := from.Get(name)
			literal := "NULL"
			value, ok := to.Get(name)
			if ok {
				literal = sqltext.QuoteLiteral(value)
			}
			if value != old {
				calls = append(calls, "pg_catalog.set_config('"+name+"', "+literal+", true)")
			}
		}
	}
	return "SELECT " + strings.Join(slices.Compact(calls), ", ")
}
