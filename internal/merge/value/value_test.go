package value

import (
	"encoding/hex"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

func codec(from, to uint32) Codec {
	return Codec{From: from, To: Type{OID: to, Length: -1}, Modifier: -1, UTF8: true}
}

func TestEncode(t *testing.T) {
	const alone = "alone"
	const id = "a0eebc999c0b4ef8bb6d6bb9bd380a11"
	instant := Codec{From: pgtype.TimestamptzOID, To: Type{OID: pgtype.TimestamptzOID, Length: 8, Temporal: true}}
	for _, c := range []struct {
		codec  Codec
		format wire.Format
		in     string
		want   string // hex if the cell is binary
	}{
		{codec(pgtype.Int2OID, pgtype.Int8OID), wire.Binary, "\xff\xfe", "fffffffffffffffe"},
		{codec(pgtype.Int8OID, pgtype.Int2OID), wire.Text, "-32768", "8000"},
		{codec(pgtype.Int8OID, pgtype.Int2OID), wire.Text, "32768", alone},
		{codec(pgtype.Int2OID, pgtype.Int8OID), wire.Text, "32768", alone},
		{codec(pgtype.Int4OID, pgtype.Int4OID), wire.Binary, "\x00\x01", alone},
		{codec(pgtype.Int4OID, pgtype.Int4OID), wire.Text, "1_0", alone},
		{codec(pgtype.Int4OID, pgtype.NumericOID), wire.Text, "007", "00010000000000000007"},
		{codec(pgtype.NumericOID, pgtype.Float8OID), wire.Text, "-0.0", alone},
		{codec(pgtype.NumericOID, pgtype.Float8OID), wire.Text, "-0.5", "bfe0000000000000"},
		{codec(pgtype.NumericOID, pgtype.Float8OID), wire.Text, "0x1p-2", alone},
		{codec(pgtype.ByteaOID, pgtype.ByteaOID), wire.Text, `\x`, ""},
		{codec(pgtype.UUIDOID, pgtype.UUIDOID), wire.Text, "A0EEBC99-9c0b-4ef8-bb6d-6bb9bd380a11", id},
		{codec(pgtype.UUIDOID, pgtype.UUIDOID), wire.Text, id, id},
		{codec(pgtype.UUIDOID, pgtype.UUIDOID), wire.Text, "{" + id + "}", alone},
		{codec(pgtype.JSONBOID, pgtype.JSONBOID), wire.Binary, "\x01{}", "{}"},
		{codec(pgtype.JSONBOID, pgtype.JSONBOID), wire.Binary, "{}", alone},
		{codec(pgtype.TextOID, pgtype.TextOID), wire.Binary, "é", "é"},
		{codec(pgtype.TextOID, pgtype.TextOID), wire.Text, "\xe9", alone},
		{codec(pgtype.TextOID, pgtype.TextOID), wire.Text, "a\x00", alone},
		{instant, wire.Text, " NOW ", alone},
		{instant, wire.Binary, "1234567", alone},
	} {
		cell, ok := c.codec.Encode([]byte(c.in), c.format, new([]byte))
		got := string(cell.Bytes)
		switch {
		case !ok:
			got = alone
		case cell.Bytes == nil:
			got = "NULL"
		case cell.Format == wire.Binary:
			got = hex.EncodeToString(cell.Bytes)
		}
		if got != c.want {
			t.Errorf("%q from type %d to %d: got %s, want %s", c.in, c.codec.From, c.codec.To.OID, got, c.want)
		}
	}
}

func TestPlausible(t *testing.T) {
	for _, c := range []struct {
		oid       uint32
		modifier  int32
		good, bad string
	}{
		{pgtype.VarcharOID, 3 + modifierBase, "äöü", "abcd"},
		{pgtype.JSONBOID, -1, `{"a":[1]}`, `{"a":`},
		{pgtype.JSONBOID, -1, `"\u0001"`, `"\u0000"`},
		{pgtype.NumericOID, 5<<16 + 2 + modifierBase, "999.99", "1000"},
		{pgtype.NumericOID, 5<<16 + 2 + modifierBase, "9e2", "-1e3"},
		{pgtype.NumericOID, 2<<16 + 7 + modifierBase, "0.0000099", "0.00002"},
		{pgtype.Float8OID, -1, "NaN", "x"},
		{pgtype.BoolOID, -1, "TRUE", "maybe"},
		{pgtype.TimestamptzOID, -1, "2024-02-29 10:00+00", "2023-02-29 10:00+00"},
		{pgtype.DateOID, -1, "Jan 5 2027", "soon"},
		{pgtype.ByteaOID, -1, `\x00fF`, `\x0g`},
	} {
		codec := Codec{From: c.oid, To: Type{OID: c.oid}, Modifier: c.modifier}
		plausible := func(text string) bool {
			cell, ok := codec.Encode([]byte(text), wire.Text, new([]byte))
			return ok && codec.Plausible(cell)
		}
		if !plausible(c.good) || plausible(c.bad) {
			t.Errorf("type %d: want %q to pass and %q not to", c.oid, c.good, c.bad)
		}
	}
}

// FuzzElements checks that what is accepted holds exactly as many elements as
// it says. Otherwise one row's elements would shift into another's slice.
func FuzzElements(f *testing.F) {
	array, mark := BeginArray(nil, pgtype.TextOID)
	f.Add(EndArray(wire.AppendValue(wire.AppendValue(array, nil), []byte("ab")), mark, 2)[4:])
	f.Fuzz(func(t *testing.T, array []byte) {
		elements, n, ok := Elements(array, pgtype.TextOID)
		if !ok {
			return
		}
		if _, err := wire.DecodeDataRow(nil, append([]byte{0, byte(n)}, elements...)); err != nil {
			t.Fatalf("%q is not %d elements", elements, n)
		}
	})
}
