package value

import (
	"encoding/binary"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

func integerBits(oid uint32) int {
	switch oid {
	case pgtype.Int2OID:
		return 16
	case pgtype.Int4OID:
		return 32
	case pgtype.Int8OID:
		return 64
	}
	return 0
}

// maxIntegerText is the length of the lowest bigint.
const maxIntegerText = 20

// appendInteger appends the binary form, in c.To, of a value of an integer type.
func (c *Codec) appendInteger(dst, v []byte, format wire.Format) ([]byte, bool) {
	var n int64
	var ok bool
	if format == wire.Text {
		n, ok = parseInteger(v)
	} else if ok = len(v) == integerBits(c.From)/8; ok {
		n = ReadInteger(v)
	}
	switch {
	case !ok || !fits(n, c.From):
		return dst, false
	case IsInteger(c.To.OID):
		return AppendInteger(dst, n, c.To.OID)
	case IsFloat(c.To.OID):
		return appendFloat(dst, strconv.AppendInt(make([]byte, 0, maxIntegerText), n, 10), c.To.OID)
	}
	return appendNumeric(dst, strconv.AppendInt(make([]byte, 0, maxIntegerText), n, 10))
}

// AppendInteger appends the binary form of n in an integer type, and reports whether n is in its range.
func AppendInteger(dst []byte, n int64, oid uint32) ([]byte, bool) {
	var word [8]byte
	binary.BigEndian.PutUint64(word[:], uint64(n))
	return append(dst, word[8-integerBits(oid)/8:]...), fits(n, oid)
}

func fits(n int64, oid uint32) bool {
	spare := 64 - integerBits(oid)
	return n<<spare>>spare == n // the spare bits only repeat the sign
}

func parseInteger(text []byte) (int64, bool) {
	n, err := strconv.ParseInt(string(text), 10, 64)
	return n, err == nil
}

// ReadInteger returns the value of an integer of any width, in binary.
func ReadInteger(v []byte) int64 {
	n := int64(int8(v[0]))
	for _, b := range v[1:] {
		n = n<<8 | int64(b)
	}
	return n
}
