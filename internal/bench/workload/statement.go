package workload

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"pgcarpool/internal/bench/record"
	"pgcarpool/internal/wire"
)

// tableSQL holds the fixed parts of one table's statements.
type tableSQL struct {
	name      string
	head      string // up to the first value
	clause    string // from after the last value up to any rebound columns
	returning string
}

func (f *form) sql(table string) tableSQL {
	t := tableSQL{
		name:   table,
		head:   fmt.Sprintf("INSERT INTO %s (%s) VALUES (", table, f.columnList()),
		clause: strings.TrimSpace(") " + expand(f.clause, table)),
	}
	if f.returns {
		t.returning = " RETURNING " + f.value
	}
	return t
}

func (f *form) columnList() string {
	var names []string
	for _, c := range f.columns {
		names = append(names, c.name)
	}
	return strings.Join(names, ", ")
}

// expand fills in {table}, and its parts {schema} and {name}.
func expand(sql, table string) string {
	schema, name, _ := strings.Cut(table, ".")
	return strings.NewReplacer("{table}", table, "{schema}", schema, "{name}", name).Replace(sql)
}

// Statements returns the number of distinct parameterised statements.
func (w *Workload) Statements() int { return w.Tables + 1 }

// Statement returns which of them a row uses.
func (w *Workload) Statement(r *Row) int {
	if r.Kind == Select {
		return w.Tables
	}
	return int(r.Table)
}

// AppendSQL appends a row's statement, with its values as literals or as parameters.
func (w *Workload) AppendSQL(dst []byte, r *Row, literals bool) []byte {
	params := int64(0)
	value := func(dst []byte, c *column) []byte {
		if literals {
			return c.appendLiteral(dst, w, r)
		}
		params++
		return strconv.AppendInt(append(dst, '$'), params, 10)
	}
	if r.Kind == Select {
		dst = append(append(dst, "SELECT rank FROM "...), w.Schema...)
		return value(append(dst, ".workflows WHERE id = "...), &workflowColumn)
	}
	t := &w.tables[r.Table]
	dst = append(dst, t.head...)
	for i := range w.form.columns {
		dst = value(separate(dst, i, ", "), &w.form.columns[i])
	}
	dst = append(dst, t.clause...)
	for i, index := range w.form.rebound {
		c := &w.form.columns[index]
		dst = append(append(separate(dst, i, ","), ' '), c.name...)
		dst = value(append(dst, " = "...), c)
	}
	return append(dst, t.returning...)
}

func separate(dst []byte, i int, separator string) []byte {
	if i == 0 {
		return dst
	}
	return append(dst, separator...)
}

// AppendParams appends the count and values of a Bind message for a row.
func (w *Workload) AppendParams(dst []byte, r *Row, format wire.Format) []byte {
	if r.Kind == Select {
		return workflowColumn.appendValue(binary.BigEndian.AppendUint16(dst, 1), w, r, format)
	}
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(w.form.columns)+len(w.form.rebound)))
	dst = w.form.appendValues(dst, w, r, format)
	for _, index := range w.form.rebound {
		dst = w.form.columns[index].appendValue(dst, w, r, format)
	}
	return dst
}

// AppendReadBack appends a query that returns a row if the write, which returned value, is visible.
func (w *Workload) AppendReadBack(dst []byte, r *Row, value int64) []byte {
	dst = append(append(dst, "SELECT 1 FROM "...), w.tables[r.Table].name...)
	dst = append(dst, " WHERE "...)
	for i, index := range w.form.key {
		c := &w.form.columns[index]
		dst = append(append(separate(dst, i, " AND "), c.name...), " = "...)
		dst = c.appendLiteral(dst, w, r)
	}
	if w.form.conflict == Count {
		dst = strconv.AppendInt(append(dst, " AND hits >= "...), value, 10)
	}
	return dst
}

// CopySQL returns the statement that loads rows into a table in bulk.
func (w *Workload) CopySQL(table int) string {
	return fmt.Sprintf("COPY %s (%s) FROM STDIN (FORMAT binary)", w.Table(table), w.form.columnList())
}

// CopyHeader begins the data of a binary COPY.
const CopyHeader = "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"

// AppendTuple appends a row as binary COPY reads it.
func (w *Workload) AppendTuple(dst []byte, r *Row) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(w.form.columns)))
	return w.form.appendValues(dst, w, r, wire.Binary)
}

// ScanSQL returns a query for a table's stored rows: the number that the server
// made for each, such as its ID, and then its columns.
func (w *Workload) ScanSQL(table int) string {
	return fmt.Sprintf("SELECT %s, %s FROM %s", w.form.value, w.form.columnList(), w.Table(table))
}

// TokenOf finds the token in a stored row's columns.
func (w *Workload) TokenOf(columns [][]byte) (record.Token, bool) {
	const tail = len(tokenLabel) + len("18446744073709551615}")
	payload := columns[w.form.payload]
	for token := range Tokens(payload[max(0, len(payload)-tail):]) {
		return token, true
	}
	return 0, false
}
