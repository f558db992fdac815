package workload

import (
	"encoding/binary"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Typing is how a driver declares the types of parameters. It sends numbers, UUIDs and bytes in binary, and the rest as text.
type Typing uint8

// The typings.
const (
	Untyped  Typing = iota
	BySetter        // as pgJDBC: a string is a varchar, and an integer has its column's width
	ByValue         // as psycopg 3: a string or NULL has no type, and an integer has the least width that holds it
)

// setterTypes has the type that pgJDBC declares for a column, by the first word of its definition.
var setterTypes = map[string]uint32{
	"smallint": pgtype.Int2OID, "int": pgtype.Int4OID, "bigint": pgtype.Int8OID, "float8": pgtype.Float8OID,
	"uuid": pgtype.UUIDOID, "bytea": pgtype.ByteaOID, "boolean": pgtype.BoolOID, "text": pgtype.VarcharOID, "varchar(255)": pgtype.VarcharOID,
}

var integerTypes = map[int]uint32{2: pgtype.Int2OID, 4: pgtype.Int4OID, 8: pgtype.Int8OID}

// appendDeclared appends a value as Bind wants it, and returns the type and the format that it has.
func (c *column) appendDeclared(dst []byte, w *Workload, r *Row, typing Typing) (_ []byte, oid uint32, format wire.Format) {
	kind, _, _ := strings.Cut(c.ddl, " ")
	if oid = setterTypes[kind]; typing == ByValue && (oid == pgtype.VarcharOID || c.null(r)) {
		oid = 0
	}
	if oid == 0 || oid == pgtype.VarcharOID || c.isVictim(r) {
		return c.appendValue(dst, w, r, wire.Text), oid, wire.Text
	}
	start := len(dst)
	if dst = c.appendValue(dst, w, r, wire.Binary); typing == BySetter || oid != pgtype.Int4OID && oid != pgtype.Int8OID {
		return dst, oid, wire.Binary
	}
	value := dst[start+4:]
	for len(value) > 2 && strings.Trim(string(value[:len(value)/2]), "\x00") == "" && value[len(value)/2] < 0x80 {
		value = value[len(value)/2:]
	}
	return wire.AppendValue(dst[:start], value), integerTypes[len(value)], wire.Binary
}

// AppendTypes appends the count and types of a Parse message for a row.
func (w *Workload) AppendTypes(dst []byte, r *Row, typing Typing) []byte {
	pieces := w.statement(r).pieces
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(pieces)-1))
	for _, p := range pieces[:len(pieces)-1] {
		longer, oid, _ := p.column.appendDeclared(dst, w, r, typing)
		dst = binary.BigEndian.AppendUint32(longer[:len(dst)], oid)
	}
	return dst
}

// AppendTypedParams appends the formats and values of a Bind message that follows AppendTypes.
func (w *Workload) AppendTypedParams(dst []byte, r *Row, typing Typing) []byte {
	pieces := w.statement(r).pieces
	count := len(pieces) - 1
	dst = binary.BigEndian.AppendUint16(dst, uint16(count))
	formats := len(dst)
	dst = binary.BigEndian.AppendUint16(append(dst, make([]byte, 2*count)...), uint16(count))
	for i, p := range pieces[:count] {
		var format wire.Format
		dst, _, format = p.column.appendDeclared(dst, w, r, typing)
		dst[formats+2*i+1] = byte(format)
	}
	return dst
}
