package merge

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// Where each tenant has a schema, thousands of forms differ only in that. Each table's facts are still read, since any may
// differ from the others, but many in one query. What the server has said of one's statements then serves all whose facts are alike.
// See journal/studies-at-scale.md.

// readAhead has the memo get the facts of some tables whose studies are about to begin. After an error each reads its own.
func (own *loginStudies) readAhead(r recent, u *lineUp) {
	names, done := own.line.company(u)
	defer done()
	if len(names) > 1 {
		_ = catalog.ReadAhead(r.query, names, func(sql, param string, text []byte) { r.keep(sql, param, text, sizeOfAnswer(text)) })
	}
}

// precedent is a form on one table, as the server has parsed it.
type precedent struct {
	table       uint32
	description *Description // nil while no other table has been like it
	resolved    string       // as in its ground
}

// precedentKey is equal for forms that the server parses alike. It is empty if f can have no precedent, and be none.
func precedentKey(f form, facts *catalog.Table) string {
	head := strings.ToLower(f.verb.Head())
	if f.verb == sqltext.Calls || !sqltext.IsASCII([]byte(facts.Schema)) {
		return ""
	}
	rest, cut := strings.CutPrefix(f.sql, head+sqltext.QuoteIdent(facts.Schema)+".")
	if !cut {
		rest, cut = strings.CutPrefix(f.sql, head+facts.Schema+".")
	}
	if lower := strings.ToLower(rest); !cut || strings.Contains(lower, strings.ToLower(facts.Schema)) || strings.Contains(lower, "u&") {
		return ""
	}
	if likeness := facts.Likeness(); likeness != "" {
		f.sql, f.table = rest, sqltext.Name{}
		return fmt.Sprintf("%#v%s", f, likeness)
	}
	return ""
}

const precedentQuestion = "precedent"

// precedent returns the one under a key, or else an empty one.
func (r recent) precedent(key string) precedent {
	m, _ := r.kept(precedentQuestion, key).(precedent)
	return m
}

// describes returns the description of m's form on a like table.
func (m precedent) describes(table uint32) *Description {
	d := &Description{Params: m.description.Params, Fields: slices.Clone(m.description.Fields)}
	for i := range d.Fields {
		if d.Fields[i].Table == m.table {
			d.Fields[i].Table = table
		}
	}
	return d
}

// offerPrecedent follows a study that has had its statements parsed, and is confirmed. The first of its kind only leaves a note, since most have no second.
func (r recent) offerPrecedent(key string, m precedent, facts *catalog.Table) {
	types := slices.Clone(m.description.Params)
	for _, f := range m.description.Fields {
		types = append(types, f.Type)
	}
	isTablesOwn := func(oid uint32) bool { // as its row type is
		return oid >= catalog.FirstUserOID && !slices.ContainsFunc(facts.Columns, func(c catalog.Column) bool { return c.Type == oid })
	}
	if first := r.precedent(key).table; key == "" || first == m.table || slices.ContainsFunc(types, isTablesOwn) {
		return
	} else if first == 0 {
		m.description = nil
	}
	r.keep(precedentQuestion, key, m, 1)
}
