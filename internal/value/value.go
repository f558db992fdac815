// Package value prepares one client's parameter for a place in a batch's arrays.
//
// The server interprets every value. This package rewrites only integers and
// UUIDs, and only in their plainest spellings, so that their width and format
// do not divide a shape. Whatever it doubts it turns down, and the row is then
// replayed alone: a wrong doubt costs time and never changes an answer.
package value

import (
	"bytes"
	"regexp"
	"strconv"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/wire"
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
	Temporal bool     // the text "now" means the transaction's start
}

// Carrier returns how values of the type travel.
func (t *Type) Carrier() Carrier {
	switch {
	case IsInteger(t.OID), t.OID == pgtype.UUIDOID:
		return AsBinary
	case IsString(t.OID), t.OID == pgtype.JSONOID, t.OID == pgtype.JSONBOID, t.Labels != nil:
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

// maxFloatText is far below the digits that a numeric can hold.
const maxFloatText = 1000

// Scratch is room for a rewritten value. A Cell may borrow from it.
type Scratch [20]byte

// Encode returns the cell for v, or false if the row should run alone.
// The cell borrows from v or from scratch.
func (c *Codec) Encode(v []byte, format wire.Format, scratch *Scratch) (Cell, bool) {
	switch {
	case v == nil:
		return Cell{}, !c.NotNull
	case IsInteger(c.From):
		return c.integer(v, format, scratch)
	case c.From == pgtype.UUIDOID && format == wire.Text:
		return Cell{scratch[:16], wire.Binary}, parseUUID(scratch[:16], v)
	case c.From == pgtype.NumericOID && IsFloat(c.To.OID):
		// Only a float has a negative zero, or takes any number of decimals, as in 0e-20000.
		f, err := strconv.ParseFloat(string(v), 64)
		plain := len(v) <= maxFloatText && (f != 0 || len(bytes.Trim(v, "0.")) == 0)
		return Cell{v, wire.Text}, format == wire.Text && err == nil && plain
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
