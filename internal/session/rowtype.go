package session

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
)

// The server's SELECT * FROM f() depends on the function, and not on the type of its rows. So it keeps its columns when that
// type gains or renames one, until something else ends its plan. A copy that is parsed afterwards has to be given them back.

// lookup returns what decides, beside the catalog, what a statement's names stand for.
func (s *session) lookup() (in prepared.Lookup) {
	in.Path, _ = s.env.Settings.Get(settings.SearchPath)
	in.Role, _ = s.env.Settings.Get(settings.Role)
	in.User, _ = s.env.Settings.Get(settings.SessionAuthorization)
	if in.Temporary = s.hadTemporary; s.link != nil {
		r := &s.link.work.reach
		in.Local = strings.Join(r.Schemas, ",")
		in.Reset = slices.ContainsFunc(r.Defaults, func(d plain.Default) bool { return d.Name == "" || d.Name == settings.SearchPath })
		in.Replaced = slices.Contains(r.Settings, settings.SearchPath) || slices.Contains(r.Locals, settings.SearchPath)
	}
	return in
}

// oldNames is prepared.OldNames. The client's own backend may have an older snapshot, but no other may be had.
func (s *session) oldNames(st *prepared.Statement, q *sqltext.StarQuery, now []wire.Field) (names []string) {
	asks := []catalog.Ask{s.askWithin, s.aside()}
	if ready, _ := s.m.pool.Aside(s.client.Login); ready {
		slices.Reverse(asks)
	}
	words, _ := json.Marshal(q)
	for _, ask := range asks {
		rows, _ := ask(prepared.RowTypesSQL, hex.EncodeToString(words), fmt.Sprint(time.Duration(plain.Now()-st.At).Seconds())) // without them it fails
		if names = prepared.OldNames(st.Desc.Fields, now, rows); names != nil || s.txn.Skipping() || s.signals.Cancelled() {
			break
		}
	}
	return names
}

// askWithin is a catalog.Ask on the client's backend, where a failure does its request no harm. A loss shows at the next exchange.
func (s *session) askWithin(sql string, args ...string) ([][]string, error) {
	l := s.link
	isolate := s.underSavepoint
	if s.mayRunApart() {
		isolate = s.apart
	} else if !s.txn.Open() || l.work.flight.Block.Closes() {
		return nil, nil
	}
	for i, arg := range args {
		sql = strings.ReplaceAll(sql, "$"+strconv.Itoa(i+1), sqltext.QuoteLiteral(arg))
	}
	err := isolate(func() error {
		l.Run(catalog.Shield()[1]) // the first is for a new transaction
		l.Run(sql)
		return nil
	})
	if err != nil || s.txn.Skipping() || l.Answer.Err != nil {
		return nil, err
	}
	return l.Answer.Rows, nil
}

// keepColumns parses such a query so that it has its old result, and reports whether it could.
func (s *session) keepColumns(name []byte, st *prepared.Statement, now []wire.Field) bool {
	q := sqltext.ReadStarQuery(st.SQL, s.env.Dialect)
	ofNoTable := func(f wire.Field) bool { return f.Table == 0 }
	if q == nil || !slices.ContainsFunc(now, ofNoTable) || st.Lookup != s.lookup() || strings.Contains(st.Lookup.Local, plain.Unknown) || s.history.Discarded > st.At ||
		!s.env.ASCIISafe || !s.lexesAlike(st) || s.isRewritten(st) || s.catalog.IsForbidden() {
		return false
	}
	names := s.oldNames(st, q, now)
	if names == nil {
		return false
	}
	for i, old := range names {
		if old != now[i].Name && (slices.Contains(q.Names, old) || slices.Contains(q.Names, now[i].Name)) { // that word now means something else
			return false
		}
	}
	head, tail, end := q.Keeping(names)
	e := carry.Edit(st.SQL[:end], s.env.Dialect.UTF8)
	e.Add(head)
	e.CopyTo(end)
	e.Add(tail)
	sql, edits := e.Finish()
	defer s.asBefore(st)()
	s.parseAgain(name, st, sql, prepared.StandIn, edits)
	s.link.Answer.Fields = st.Desc.Fields
	return true
}
