package value

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
)

// appendBinary appends the binary form of what the type's input function would make of text.
// It reports false for other types and for all but the plainest spellings, valid or not.
func appendBinary(dst, text []byte, oid uint32) ([]byte, bool) {
	switch oid {
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID:
		n, ok := parseInteger(text)
		dst, fits := AppendInteger(dst, n, oid)
		return dst, ok && fits
	case pgtype.UUIDOID:
		return appendUUID(dst, text)
	case pgtype.BoolOID:
		if isWord(text, "t", "true", "1") {
			return append(dst, 1), true
		}
		return append(dst, 0), isWord(text, "f", "false", "0")
	case pgtype.Float4OID, pgtype.Float8OID:
		return appendFloat(dst, text, oid)
	case pgtype.NumericOID:
		return appendNumeric(dst, text)
	case pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID:
		return appendTime(dst, text, oid)
	case pgtype.TimeOID:
		return appendTimeOfDay(dst, text)
	case pgtype.IntervalOID:
		return appendInterval(dst, text)
	case pgtype.InetOID:
		return appendInet(dst, text)
	case pgtype.PointOID:
		return appendPoint(dst, text)
	case pgtype.ByteaOID:
		if digits, ok := bytes.CutPrefix(text, []byte(`\x`)); ok {
			dst, err := hex.AppendDecode(dst, digits)
			return dst, err == nil
		}
	case pgtype.Int2ArrayOID:
		return appendArray(dst, text, pgtype.Int2OID)
	case pgtype.Int4ArrayOID:
		return appendArray(dst, text, pgtype.Int4OID)
	case pgtype.Int8ArrayOID:
		return appendArray(dst, text, pgtype.Int8OID)
	case pgtype.UUIDArrayOID:
		return appendArray(dst, text, pgtype.UUIDOID)
	case pgtype.TextArrayOID:
		return appendArray(dst, text, pgtype.TextOID)
	case pgtype.VarcharArrayOID:
		return appendArray(dst, text, pgtype.VarcharOID)
	}
	return dst, false
}

// appendUUID reads 32 hex digits, with the four usual hyphens or with none.
func appendUUID(dst, v []byte) ([]byte, bool) {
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
		return dst, false
	}
	dst, err := hex.AppendDecode(dst, digits[:])
	return dst, err == nil
}

// decimal is a number that is written as digits, with any sign, point and exponent.
type decimal struct {
	negative, exponent bool
	whole, fraction    []byte
}

func parseDecimal(text []byte) (d decimal, ok bool) {
	text, d.negative = cutSign(text)
	d.whole, text = cutDigits(text)
	if len(text) > 0 && text[0] == '.' {
		d.fraction, text = cutDigits(text[1:])
	}
	ok = len(d.whole)+len(d.fraction) > 0
	if d.exponent = len(text) > 0 && text[0]|0x20 == 'e'; d.exponent {
		var digits []byte
		text, _ = cutSign(text[1:])
		digits, text = cutDigits(text)
		ok = ok && len(digits) > 0
	}
	return d, ok && len(text) == 0
}

func (d decimal) isZero() bool {
	return len(bytes.TrimLeft(d.whole, "0"))+len(bytes.TrimLeft(d.fraction, "0")) == 0
}

func cutSign(text []byte) (rest []byte, negative bool) {
	if len(text) > 0 && (text[0] == '-' || text[0] == '+') {
		return text[1:], text[0] == '-'
	}
	return text, false
}

func cutDigits(text []byte) (digits, rest []byte) {
	n := 0
	for n < len(text) && text[n]-'0' <= 9 {
		n++
	}
	return text[:n], text[n:]
}

// maxFloatText holds every float as drivers print it, and is converted to a string without allocating.
const maxFloatText = 32

// appendFloat relies on both strconv and the C library rounding to the nearest value.
func appendFloat(dst, text []byte, oid uint32) ([]byte, bool) {
	d, ok := parseDecimal(text)
	if !ok || len(text) > maxFloatText {
		return dst, false
	}
	bits, smallestNormal := 64, 0x1p-1022
	if oid == pgtype.Float4OID {
		bits, smallestNormal = 32, 0x1p-126
	}
	f, err := strconv.ParseFloat(string(text), bits)
	ok = err == nil && (math.Abs(f) > smallestNormal || d.isZero())
	if bits == 32 {
		return binary.BigEndian.AppendUint32(dst, math.Float32bits(float32(f))), ok
	}
	return binary.BigEndian.AppendUint64(dst, math.Float64bits(f)), ok
}

// appendPoint reads (x,y).
func appendPoint(dst, text []byte) ([]byte, bool) {
	text, opened := bytes.CutPrefix(text, []byte("("))
	text, closed := bytes.CutSuffix(text, []byte(")"))
	x, y, _ := bytes.Cut(text, []byte(","))
	dst, hasX := appendFloat(dst, x, pgtype.Float8OID)
	dst, hasY := appendFloat(dst, y, pgtype.Float8OID)
	return dst, opened && closed && hasX && hasY
}

// A binary numeric is four 16-bit words: how many groups follow, the power of 10,000
// that the first one counts, the sign, and how many decimals are shown.
const (
	numericHeaderLen = 8
	numericNegative  = 0x4000
	groupDigits      = 4
	maxNumericText   = 1000 // far below the digits that a numeric can hold
)

// appendNumeric leaves it to the server to drop zeros at either end of the groups, and the sign of zero.
func appendNumeric(dst, text []byte) ([]byte, bool) {
	d, ok := parseDecimal(text)
	if !ok || d.exponent || len(text) > maxNumericText {
		return dst, false
	}
	whole := bytes.TrimLeft(d.whole, "0")
	before, after := (len(whole)+groupDigits-1)/groupDigits, (len(d.fraction)+groupDigits-1)/groupDigits
	sign := 0
	if d.negative {
		sign = numericNegative
	}
	for _, word := range [...]int{before + after, before - 1, sign, len(d.fraction)} {
		dst = binary.BigEndian.AppendUint16(dst, uint16(word))
	}
	for start := -before * groupDigits; start < after*groupDigits; start += groupDigits {
		var group uint16
		for place := start; place < start+groupDigits; place++ { // counted from the point
			group *= 10
			if place < 0 && len(whole)+place >= 0 {
				group += uint16(whole[len(whole)+place] - '0')
			} else if place >= 0 && place < len(d.fraction) {
				group += uint16(d.fraction[place] - '0')
			}
		}
		dst = binary.BigEndian.AppendUint16(dst, group)
	}
	return dst, true
}
