package value

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"pgcarpool/internal/wire"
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

func (c *Codec) integer(v []byte, format wire.Format, scratch *Scratch) (Cell, bool) {
	n, ok := parseInteger(v, format, integerBits(c.From))
	if !IsInteger(c.To.OID) {
		return Cell{strconv.AppendInt(scratch[:0], n, 10), wire.Text}, ok
	}
	encoded, fits := BinaryInteger(n, c.To.OID, scratch)
	return Cell{encoded, wire.Binary}, ok && fits
}

// BinaryInteger returns the binary form of n in an integer type, and whether n is in its range.
func BinaryInteger(n int64, oid uint32, scratch *Scratch) (encoded []byte, fits bool) {
	binary.BigEndian.PutUint64(scratch[:], uint64(n))
	spare := 64 - integerBits(oid)
	fits = n<<spare>>spare == n // the spare bits only repeat the sign
	return scratch[spare/8 : 8], fits
}

func parseInteger(v []byte, format wire.Format, bits int) (int64, bool) {
	if format == wire.Text {
		n, err := strconv.ParseInt(string(v), 10, bits)
		return n, err == nil
	}
	if len(v) != bits/8 {
		return 0, false
	}
	n := int64(int8(v[0]))
	for _, b := range v[1:] {
		n = n<<8 | int64(b)
	}
	return n, true
}

// parseUUID reads 32 hex digits, with the four usual hyphens or with none.
func parseUUID(dst, v []byte) bool {
	var digits [32]byte
	switch {
	case len(v) == 32:
		copy(digits[:], v)
	case len(v) == 36 && v[8] == '-' && v[13] == '-' && v[18] == '-' && v[23] == '-':
		n := 0
		for _, group := range [...][]byte{v[:8], v[9:13], v[14:18], v[19:23], v[24:]} {
			n += copy(digits[n:], group)
		}
	default:
		return false
	}
	_, err := hex.Decode(dst, digits[:])
	return err == nil
}
