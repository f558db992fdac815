// Package value prepares one client's parameter for a place in a batch's arrays.
//
// It rewrites the plainest spellings of common types in binary, so that width and
// format do not divide a shape and the row can go in a binary COPY. The server
// interprets all else. Whatever the package doubts it turns down, and the row is
// then replayed alone: a wrong doubt costs time and never changes an answer.
package value

import (
	"bytes"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Carrier is the way in which a batch's values of one type reach the server.
type Carrier uint8

const (
	// AsText sends a text array, whose elements the statement casts row by row.
	AsText Carrier = iota
	// AsBinary sends an array of the type itself.
	AsBinary
	// AsEither sends both arrays, and each value in the one of its own format.
	AsEither
	// AsSlices is AsEither for array types, which cannot nest. Binary values
	// are joined into one array, and each row takes its slice.
	AsSlices
)

// Type is what the package needs to know of a type.
type Type struct {
	OID      uint32
	Length   int      // of the binary form, or negative if it varies
	Element  uint32   // set for an array type
	Labels   []string // set for an enum
	TextOnly bool     // it has no binary form
	Temporal bool     // the text "now" means the transaction's start
}

// Carrier returns how values of the type travel.
func (t *Type) Carrier() Carrier {
	switch {
	case IsInteger(t.OID), t.OID == pgtype.UUIDOID:
		return AsBinary
	case IsString(t.OID), t.OID == pgtype.JSONOID, t.OID == pgtype.JSONBOID, t.Labels != nil, t.TextOnly:
		return AsText
	case t.Element != 0:
		return AsSlices
	}
	return AsEither
}

// IsInteger reports whether oid is smallint, integer or bigint.
func IsInteger(oid uint32) bool { return integerBits(oid) != 0 }

// IsString reports whether oid is text, varchar or char.
func IsString(oid uint32) bool {
	return oid == pgtype.TextOID || oid == pgtype.VarcharOID || oid == pgtype.BPCharOID
}

// IsFloat reports whether oid is real or double precision.
func IsFloat(oid uint32) bool { return oid == pgtype.Float4OID || oid == pgtype.Float8OID }

// Converts reports whether a Codec can carry a value of type from as type to,
// with the result that assigning it would have. In text format only, it can
// also carry a numeric as a float.
func Converts(from, to uint32) bool {
	return from == to ||
		IsInteger(from) && (IsInteger(to) || IsFloat(to) || to == pgtype.NumericOID) ||
		IsString(to) && (from == pgtype.TextOID || from == pgtype.VarcharOID)
}

// JSONBVersion precedes the text in the binary form of jsonb.
const JSONBVersion = 1

// Cell is a value as it travels. Nil Bytes are NULL.
type Cell struct {
	Bytes  []byte
	Format wire.Format
}

// Codec turns one parameter of a client's statement into cells.
type Codec struct {
	From     uint32 // the parameter's type; see Converts
	To       Type
	Modifier int32 // of the column that the value goes straight into, or -1
	NotNull  bool  // that column refuses NULL
	UTF8     bool  // the client's text must be valid UTF-8
}

// Encode returns the cell for v, or false if the row should run alone.
// The cell borrows from v, or from what Encode appends to arena.
func (c *Codec) Encode(v []byte, format wire.Format, arena *[]byte) (Cell, bool) {
	switch {
	case v == nil:
		return Cell{}, !c.NotNull
	case c.To.TextOnly && format != wire.Text:
		return Cell{}, false
	case IsInteger(c.From):
		grown, ok := c.appendInteger(*arena, v, format)
		return keep(arena, grown), ok
	case c.From == pgtype.NumericOID && IsFloat(c.To.OID) && (format != wire.Text || !readsAsFloat(v)):
		return Cell{}, false
	case format == wire.Text && c.To.Carrier() != AsText:
		grown, ok := appendBinary(*arena, v, c.To.OID)
		if ok {
			return keep(arena, grown), c.To.Element == 0 || c.sendable(v)
		}
		if c.To.Carrier() == AsBinary {
			return Cell{}, false
		}
	case format == wire.Text:
	case c.From == pgtype.JSONBOID:
		if len(v) == 0 || v[0] != JSONBVersion {
			return Cell{}, false
		}
		v = v[1:]
	case c.To.Element != 0:
		_, _, ok := Elements(v, c.To.Element)
		return Cell{v, wire.Binary}, ok
	case c.To.Carrier() != AsText:
		return Cell{v, wire.Binary}, c.To.Length < 0 || c.To.Length == len(v)
	}
	return Cell{v, wire.Text}, c.sendable(v)
}

// keep makes a cell of what has been appended to the arena.
func keep(arena *[]byte, grown []byte) Cell {
	cell := Cell{slices.Clip(grown[len(*arena):]), wire.Binary}
	if *arena = grown; len(cell.Bytes) == 0 {
		cell.Bytes = []byte{} // not NULL
	}
	return cell
}

// readsAsFloat reports whether text is a numeric that becomes the float of the same spelling. Only
// a float has hexadecimal fractions and a negative zero, or takes any number of decimals, as in 0e-20000.
func readsAsFloat(text []byte) bool {
	d, ok := parseDecimal(text)
	return ok && len(text) <= maxNumericText && (!d.isZero() || !d.negative && !d.exponent)
}

// sendable reports whether text may go into a batch. Bad bytes would fail the
// whole batch before its first row, and "now" would be one instant for all rows.
func (c *Codec) sendable(text []byte) bool {
	if bytes.IndexByte(text, 0) >= 0 || c.UTF8 && !utf8.Valid(text) {
		return false
	}
	return !c.To.Temporal || !mentionsNow(text)
}

// Arrays and ranges drop quotes and backslashes, even within a word.
var quotedNow = regexp.MustCompile(`(?i)n["\\]*o["\\]*w`)

// mentionsNow looks for a w first, which is cheaper and seldom there.
func mentionsNow(text []byte) bool {
	return bytes.ContainsAny(text, "wW") && quotedNow.Match(text)
}
