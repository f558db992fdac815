package session

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/classify"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// No backend takes a statement that no longer parses, and yet the client's own would list it. So while there is one, a query
// of the view gets a WITH query of the view's name, which adds the missing rows.

const listingView = "pg_prepared_statements"

// noteListings follows lendAll. The caller must check s.txn.Skipping.
func (s *session) noteListings(text *prepared.Statement) error {
	l, lacks := s.link, false
	for _, st := range s.statements.Named {
		lacks = lacks || s.statements.Copy(st) < prepared.Unchecked
	}
	if !lacks || text.Summary.Count != 1 || text == &s.query && text.Summary.Params ||
		!s.env.asciiSafe || l.Conn.Version/10000 > catalog.NewestMajor { // whose view may have other columns
		return nil
	}
	note := func(st *prepared.Statement) {
		if !s.isRewritten(st) && s.resolve(st, nil).Kinds.Has(plain.ReadsStatements) {
			if _, edits := s.completeListing(st); edits != nil {
				l.work.flight.listings = append(l.work.flight.listings, st)
			}
		}
	}
	note(text)
	for _, c := range text.Summary.Commands {
		if st := s.statements.Named[c.Name]; c.Verb == classify.Execute && st != nil {
			note(st)
		}
	}
	if l.work.flight.listings == nil {
		return nil
	}
	l.Drop(relay.OwnName)
	l.Parse(relay.OwnName, text.SQL, text.Params(), relay.Hidden())
	l.Describe(wire.KindStatement, relay.OwnName, relay.Op{Hidden: true, Learns: true})
	l.Drop(relay.OwnName)
	err := s.catchUp()
	l.work.flight.listed = &merge.Description{Fields: l.Answer.Fields}
	return err
}

// appendUnedited relays such a query's RowDescription as that of the client's own text, since a UNION hides its columns' origins.
func appendUnedited(out, body []byte, unedited *merge.Description) []byte {
	fields, err := wire.DecodeRowDescription(body)
	if err != nil || !prepared.SameResult(fields, unedited.Fields) {
		return wire.Append(out, wire.MsgRowDescription, body)
	}
	const origin, rest = 6, 12 // the bytes behind a field's name
	want := wire.AppendRowDescription(nil, unedited.Fields, nil)[wire.HeaderLen:]
	body, at := slices.Clone(body), 2
	for _, f := range fields {
		at += len(f.Name) + 1
		at += copy(body[at:at+origin], want[at:]) + rest
	}
	return wire.Append(out, wire.MsgRowDescription, body)
}

// completeListing is rewrite for such a query. It leaves alone a text whose meaning the WITH query might change.
func (s *session) completeListing(query *prepared.Statement) ([]byte, *carry.Edited) {
	e, lexer := carry.Edit(query.SQL, s.param("client_encoding") == "UTF8"), sqltext.NewLexer(query.SQL, s.env.dialect)
	isAny := func(t sqltext.Token, words ...string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return lexer.Is(t, word) })
	}
	names := func(t sqltext.Token, name string) bool {
		ident, _ := lexer.Ident(t)
		return ident == name
	}
	t := lexer.Next()
	switch {
	case isAny(t, "select", "table"):
		e.Add("WITH " + s.listingSQL(query) + " ")
	case isAny(t, "with"):
		if t = lexer.Next(); isAny(t, "recursive") {
			t = lexer.Next()
		}
		e.CopyTo(t.Start)
		e.Add(" " + s.listingSQL(query) + ", ")
	default:
		return query.SQL, nil
	}
	var before [3]sqltext.Token // the nearest first
	named := false
	for ; t.Kind != sqltext.EOF; before, t = [3]sqltext.Token{t, before[0], before[1]}, lexer.Next() {
		if !names(t, listingView) {
			continue
		}
		ahead := lexer
		switch next := ahead.Next(); {
		case isAny(next, "("), isAny(next, "as") && isAny(ahead.Next(), "(", "not", "materialized"): // the client's own WITH query
			return query.SQL, nil
		case !isAny(before[0], "."):
		case names(before[1], "pg_catalog") && before[1].End == before[0].Start && isAny(before[2], "from", "join", "table"):
			e.CopyTo(before[1].Start)
			e.Add("/*")
			e.CopyTo(before[0].End)
			e.Add("*/")
		default:
			return query.SQL, nil
		}
		named = true
	}
	if !named {
		return query.SQL, nil
	}
	return e.Finish()
}

// listingSQL returns that WITH query. It also has the row of the query that it goes into, whose copy has another text.
func (s *session) listingSQL(query *prepared.Statement) string {
	const asTypes = "::pg_catalog.regtype[]"
	var names, rows []string
	for name, st := range s.statements.Named {
		if st != query && s.statements.Copy(st) >= prepared.Unchecked {
			continue
		}
		text, types := st.SQL, carry.OIDArray(st.Params())+asTypes
		if st.Source != nil {
			text = st.Source
		}
		if s.link.Conn.Version >= 160000 {
			types += ", " + resultTypesSQL(st) + asTypes
		}
		literal := sqltext.QuoteLiteral(name.String())
		names = append(names, literal)
		rows = append(rows, fmt.Sprintf("(%s, %s, CURRENT_TIMESTAMP, %s, %t, 0, 0)", literal, sqltext.QuoteLiteral(string(text)), types, st.Source != nil))
	}
	if len(rows) == 0 {
		return listingView + " AS (TABLE pg_catalog." + listingView + ")"
	}
	return fmt.Sprintf("%[1]s AS (SELECT * FROM pg_catalog.%[1]s WHERE name OPERATOR(pg_catalog.<>) ALL (ARRAY[%s]) UNION ALL VALUES %s)",
		listingView, strings.Join(names, ", "), strings.Join(rows, ", "))
}

func resultTypesSQL(st *prepared.Statement) string {
	if st.Desc == nil || st.Desc.Fields == nil {
		return "NULL"
	}
	var types []uint32
	for _, f := range st.Desc.Fields {
		types = append(types, f.Type)
	}
	return carry.OIDArray(types)
}
