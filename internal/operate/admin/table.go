package admin

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// column is one column of a SHOW command's result, for rows of type T.
type column[T any] struct {
	name  string
	typ   uint32
	value func(T) string // "" is NULL, but for text
}

func text[T any](name string, value func(T) string) column[T] {
	return column[T]{name, pgtype.TextOID, value}
}

func count[T any, N int | int64 | uint32 | uint64](name string, value func(T) N) column[T] {
	return column[T]{name, pgtype.Int8OID, func(row T) string { return fmt.Sprint(value(row)) }}
}

// pid is NULL for zero.
func pid[T any](name string, value func(T) uint32) column[T] {
	return column[T]{name, pgtype.Int8OID, func(row T) string {
		if value(row) == 0 {
			return ""
		}
		return fmt.Sprint(value(row))
	}}
}

func decimal[T any](name string, digits int, value func(T) float64) column[T] {
	return column[T]{name, pgtype.Float8OID, func(row T) string { return strconv.FormatFloat(value(row), 'f', digits, 64) }}
}

func boolean[T any](name string, value func(T) bool) column[T] {
	return column[T]{name, pgtype.BoolOID, func(row T) string { return strconv.FormatBool(value(row))[:1] }}
}

// age is the seconds since a time.
func age[T any](name string, since func(T) time.Time) column[T] {
	return decimal(name, 1, func(row T) float64 { return time.Since(since(row)).Seconds() })
}

// table is a SHOW command's result.
type table struct {
	fields []wire.Field
	rows   [][][]byte
}

func tabulate[T any](rows []T, columns ...column[T]) table {
	var t table
	for _, c := range columns {
		t.fields = append(t.fields, wire.Field{Name: c.name, Type: c.typ, Size: -1, Modifier: -1})
	}
	for _, row := range rows {
		values := make([][]byte, len(columns))
		for i, c := range columns {
			// Names come from clients, in any encoding; the console speaks UTF-8.
			if value := c.value(row); value != "" || c.typ == pgtype.TextOID {
				values[i] = []byte(strings.ToValidUTF8(value, "\uFFFD"))
			}
		}
		t.rows = append(t.rows, values)
	}
	return t
}

// addColumn gives every row the same text.
func (t *table) addColumn(name, value string) {
	t.fields = append(t.fields, wire.Field{Name: name, Type: pgtype.TextOID, Size: -1, Modifier: -1})
	for i, row := range t.rows {
		t.rows[i] = append(row, []byte(value))
	}
}

func (t table) append(dst []byte) []byte {
	dst = wire.AppendRowDescription(dst, t.fields, nil)
	for _, row := range t.rows {
		dst = wire.AppendDataRow(dst, row)
	}
	return dst
}
