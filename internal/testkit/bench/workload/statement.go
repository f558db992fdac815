package workload

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
)

// table is one table of a workload, and its statements.
type table struct {
	*form
	name    string
	inserts [][]statement // for each RETURNING list, one for each set of omitted columns
	omits   []*column
	leading statement
}

// statement is SQL cut at its values.
type statement struct {
	pieces []piece
	fields []field // of the row that it returns
}

// piece is fixed text, and the value that follows it unless the piece is the last.
type piece struct {
	text   string
	column *column
}

// placeholder finds the values in a statement: $name is that of a column, or one of ownValues.
var placeholder = regexp.MustCompile(`\$[a-z][a-z0-9_]*`)

func newStatement(sql string, columns []column) (s statement) {
	from := 0
	for _, at := range placeholder.FindAllStringIndex(sql, -1) {
		s.pieces, from = append(s.pieces, piece{text: sql[from:at[0]], column: find(columns, sql[at[0]+1:at[1]])}), at[1]
	}
	s.pieces = append(s.pieces, piece{text: sql[from:]})
	return s
}

func find(columns []column, name string) *column {
	if i := slices.IndexFunc(columns, func(c column) bool { return c.name == name }); i >= 0 {
		return &columns[i]
	}
	return nil
}

func newTable(f *form, name string) table {
	t := table{form: f, name: name, leading: newStatement(expand(f.lead, name), f.columns), omits: f.optional()}
	for _, list := range f.returns {
		var inserts []statement
		for omitted := range 1 << len(t.omits) {
			names, values := f.spelling.lists(f, omitted)
			sql := strings.TrimSpace(fmt.Sprintf("INSERT INTO %s (%s) %s %s", cmp.Or(f.target, name), names, cmp.Or(f.source, "VALUES ("+values+")"), f.clause))
			if list != "" {
				sql += " RETURNING " + list
			}
			s := newStatement(expand(f.spelling.before+cmp.Or(f.statement, sql)+f.spelling.after, name), slices.Concat(f.columns, ownValues))
			s.fields = f.fields(list)
			inserts = append(inserts, s)
		}
		t.inserts = append(t.inserts, inserts)
	}
	return t
}

// omitted returns a bit for each column that a row's insert leaves out.
func (t *table) omitted(r *Row) (bits int) {
	for i, c := range t.omits {
		if c.null(r) {
			bits |= 1 << i
		}
	}
	return bits
}

// columnList joins the columns' names, each behind a prefix.
func (f *form) columnList(prefix string) string {
	var names []string
	for _, c := range f.columns {
		names = append(names, prefix+c.name)
	}
	return strings.Join(names, ", ")
}

// expand fills in {table}, and its parts {schema} and {name}.
func expand(sql, table string) string {
	schema, name, _ := strings.Cut(table, ".")
	return strings.NewReplacer("{table}", table, "{schema}", schema, "{name}", name).Replace(sql)
}

// Statements returns the number of distinct parameterised statements that a client has.
func (w *Workload) Statements() int {
	most := 1
	for i := range w.tables {
		most = max(most, 1<<len(w.tables[i].omits))
	}
	return (1+most)*w.Tables + 1
}

// Statement returns which of them a row uses.
func (w *Workload) Statement(r *Row) int {
	if r.Kind == Select {
		return w.Tables
	} else if r.leads {
		return w.Tables + 1 + int(r.Table)
	} else if omitted := w.tables[r.Table].omitted(r); omitted != 0 {
		return (1+omitted)*w.Tables + 1 + int(r.Table)
	}
	return int(r.Table)
}

func (w *Workload) statement(r *Row) *statement {
	if r.Kind == Select {
		return &w.lookup
	} else if r.leads {
		return &w.tables[r.Table].leading
	}
	t := &w.tables[r.Table]
	return &t.inserts[r.Token.Client()%returningCycle%len(t.inserts)][t.omitted(r)]
}

// AppendSQL appends a row's statement, with its values as literals or as parameters.
func (w *Workload) AppendSQL(dst []byte, r *Row, literals bool) []byte {
	params := int64(0)
	for _, p := range w.statement(r).pieces {
		dst = append(dst, p.text...)
		switch {
		case p.column == nil:
		case literals:
			dst = p.column.appendLiteral(dst, w, r)
		default:
			params++
			dst = strconv.AppendInt(append(dst, '$'), params, 10)
		}
	}
	return w.appendTrace(dst, r)
}

// AppendParams appends the count and values of a Bind message for a row.
func (w *Workload) AppendParams(dst []byte, r *Row, format wire.Format) []byte {
	s := w.statement(r)
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(s.pieces)-1))
	for _, p := range s.pieces {
		if p.column != nil {
			dst = p.column.appendValue(dst, w, r, format)
		}
	}
	return dst
}

// AppendReadBack appends a query that returns a row if the write, which returned value, is visible.
func (w *Workload) AppendReadBack(dst []byte, r *Row, value int64) []byte {
	t := &w.tables[r.Table]
	dst = append(append(append(dst, "SELECT 1 FROM "...), t.name...), " WHERE "+t.stored()...)
	for _, index := range t.key {
		c := &t.columns[index]
		dst = append(append(append(dst, " AND "...), c.name...), " = "...)
		dst = c.appendLiteral(dst, w, r)
	}
	if t.conflict == Count {
		dst = strconv.AppendInt(append(dst, " AND hits >= "...), value, 10)
	}
	return dst
}

func (t *table) stored() string {
	if t.audited == "" {
		return "true"
	}
	return expand(t.audited, t.name)
}

// AppendTuple appends a row as binary COPY reads it.
func (w *Workload) AppendTuple(dst []byte, r *Row) []byte {
	t := &w.tables[r.Table]
	return t.appendValues(binary.BigEndian.AppendUint16(dst, uint16(len(t.columns))), w, r)
}

// ScanSQL returns a query, open to further conditions, for the rows that this run stored in a table.
// Each has the value and the time that the server made for it, its transaction, and then its columns.
func (w *Workload) ScanSQL(table int) string {
	t := &w.tables[table]
	at := "NULL"
	if t.timed {
		at = timeColumn
	}
	var columns []string
	for _, c := range t.columns {
		columns = append(columns, cmp.Or(c.stored, c.name))
	}
	return fmt.Sprintf("SELECT %s, %s, xmin, %s FROM %s WHERE %s AND %s NOT BETWEEN 1 AND %d", t.value, at, strings.Join(columns, ", "), t.name, t.stored(), t.seq, w.Base)
}

// TokenOf finds the token in a stored row's columns.
func (w *Workload) TokenOf(table int, columns [][]byte) (record.Token, bool) {
	const tail = len(tokenLabel) + len("18446744073709551615}")
	payload := columns[w.tables[table].payload]
	for token := range Tokens(payload[max(0, len(payload)-tail):]) {
		return token, true
	}
	return 0, false
}
