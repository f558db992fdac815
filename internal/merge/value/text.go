package value

import (
	"encoding/hex"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
)

// HasText reports whether AppendText knows a type. No setting changes the text of those.
func HasText(oid uint32) bool {
	return IsInteger(oid) || IsString(oid) ||
		oid == pgtype.BoolOID || oid == pgtype.UUIDOID || oid == pgtype.JSONOID || oid == pgtype.JSONBOID
}

// AppendText appends the text that the server would have sent in place of a binary value that it did send.
// The type must be one that HasText, and the value not NULL.
func AppendText(dst []byte, oid uint32, binary []byte) []byte {
	switch {
	case IsInteger(oid):
		return strconv.AppendInt(dst, ReadInteger(binary), 10)
	case oid == pgtype.BoolOID:
		return append(dst, "ft"[binary[0]])
	case oid == pgtype.UUIDOID:
		for _, group := range [...][]byte{binary[:4], binary[4:6], binary[6:8], binary[8:10]} {
			dst = append(hex.AppendEncode(dst, group), '-')
		}
		return hex.AppendEncode(dst, binary[10:])
	case oid == pgtype.JSONBOID:
		return append(dst, binary[1:]...)
	}
	return append(dst, binary...)
}
