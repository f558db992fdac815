package value

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// EchoesSQL is true under the settings that AppendEcho supposes.
const EchoesSQL = `pg_catalog.textregexeq(pg_catalog.concat_ws(' ', pg_catalog.current_setting('server_encoding'), pg_catalog.current_setting('client_encoding'),
  pg_catalog.current_setting('bytea_output'), pg_catalog.current_setting('extra_float_digits'), pg_catalog.current_setting('DateStyle')), '^UTF8 UTF8 hex [1-3] ISO')`

// Column is the type of a column, under any domains.
type Column struct {
	Type
	Modifier int32 // negative if there is none
}

// AppendEcho appends what RETURNING would give for a cell that the column has accepted, and that is not NULL.
// It reports false unless it is certain: the server may round, pad or cut a value, and write it in many ways.
func (c *Column) AppendEcho(dst []byte, cell Cell, format wire.Format, zone Zone) ([]byte, bool) {
	v := cell.Bytes
	switch {
	case (cell.Format == wire.Text) != (c.Carrier() == AsText):
		return dst, false
	case c.OID == pgtype.NumericOID:
		return c.appendStoredNumeric(dst, v, format)
	case c.OID == pgtype.VarcharOID:
		return append(dst, v...), c.Modifier < 0 || utf8.RuneCount(v) <= int(c.Modifier-modifierBase)
	case c.OID == pgtype.TimestampOID, c.OID == pgtype.TimestamptzOID:
		return c.appendStoredTime(dst, v, format, zone)
	case c.Modifier >= 0:
		return dst, false
	case c.Labels != nil:
		return append(dst, v...), true
	case c.Element != 0:
		return appendStoredArray(dst, v, c.Element, format)
	case c.OID == pgtype.JSONBOID && format == wire.Binary:
		return appendJSONB(append(dst, JSONBVersion), v)
	case c.OID == pgtype.JSONBOID:
		return appendJSONB(dst, v)
	case !storedAsSent(c.OID, v):
		return dst, false
	case format == wire.Binary:
		return append(dst, v...), true
	}
	switch c.OID {
	case pgtype.ByteaOID:
		return hex.AppendEncode(append(dst, `\x`...), v), true
	case pgtype.Float8OID:
		return appendShortFloat(dst, math.Float64frombits(binary.BigEndian.Uint64(v)))
	case pgtype.DateOID:
		return appendISO(dst, time.Unix(serverEpoch+ReadInteger(v)*secondsInDay, 0), time.DateOnly)
	}
	return AppendText(dst, c.OID, v), HasText(c.OID)
}

// storedAsSent reports whether the server sends a binary value back just as it has received it.
func storedAsSent(oid uint32, v []byte) bool {
	switch oid {
	case pgtype.TextOID, pgtype.VarcharOID, pgtype.JSONOID, pgtype.ByteaOID:
		return true
	case pgtype.BoolOID:
		return len(v) == 1 && v[0] <= 1
	case pgtype.Int2OID:
		return len(v) == 2
	case pgtype.Int4OID, pgtype.DateOID:
		return len(v) == 4
	case pgtype.Int8OID:
		return len(v) == 8
	case pgtype.Float8OID:
		return len(v) == 8 && !math.IsNaN(math.Float64frombits(binary.BigEndian.Uint64(v)))
	case pgtype.UUIDOID:
		return len(v) == 16
	}
	return false
}

// appendShortFloat leaves out what the server writes with an exponent. With more digits, it and Go may choose different ones.
func appendShortFloat(dst []byte, f float64) ([]byte, bool) {
	const exactDigits = 15
	if size := math.Abs(f); f != 0 && (size < 1e-4 || size >= 1e15) {
		return dst, false
	}
	out := strconv.AppendFloat(dst, f, 'f', -1, 64)
	return out, len(out)-len(dst) <= exactDigits
}

func (c *Column) appendStoredTime(dst, v []byte, format wire.Format, zone Zone) ([]byte, bool) {
	const allDecimals = 6
	if len(v) != 8 {
		return dst, false
	}
	micros := ReadInteger(v)
	switch {
	case c.Modifier >= 0 && c.Modifier < allDecimals && micros%int64(math.Pow10(allDecimals-int(c.Modifier))) != 0:
		return dst, false
	case format == wire.Binary:
		return append(dst, v...), true
	}
	at := time.Unix(serverEpoch+micros/1e6, micros%1e6*1e3)
	if c.OID == pgtype.TimestampOID {
		return appendISO(dst, at, TimestampLayout)
	} else if year := at.UTC().Year(); year < 1 || year > 9999 {
		return dst, false
	}
	offset, known := zone.offset(micros, false)
	dst, ok := appendISO(dst, at.Add(time.Duration(offset)*time.Second), TimestampLayout)
	return AppendOffset(dst, offset), ok && known
}

// TimestampLayout writes a timestamp as DateStyle ISO does.
const TimestampLayout = "2006-01-02 15:04:05.999999"

func appendISO(dst []byte, at time.Time, layout string) ([]byte, bool) {
	at = at.UTC()
	return at.AppendFormat(dst, layout), at.Year() >= 1 && at.Year() <= 9999
}

// appendStoredNumeric adds decimals up to the column's scale, but rounds none away.
func (c *Column) appendStoredNumeric(dst, v []byte, format wire.Format) ([]byte, bool) {
	const maxDigits = 40 // on either side of the point
	if len(v) < numericHeaderLen {
		return dst, false
	}
	word := func(i int) int { return int(int16(binary.BigEndian.Uint16(v[2*i:]))) }
	groups, weight, sign, decimals := word(0), word(1), word(2), word(3)
	scale := decimals
	if c.Modifier >= 0 {
		scale = int((c.Modifier - modifierBase) << 21 >> 21) // the low 11 bits, signed
	}
	if len(v) != numericHeaderLen+2*groups || sign&^numericNegative != 0 || weight >= maxDigits/groupDigits || decimals < 0 || scale < decimals || scale > maxDigits {
		return dst, false
	}
	var room [2*maxDigits + 2]byte
	text, zero := append(room[:0], '-'), true
	for place := min(-1, -(weight+1)*groupDigits); place < scale; place++ { // counted from the point
		digit := 0
		if i := place + (weight+1)*groupDigits; i >= 0 && i < groups*groupDigits && place < decimals {
			digit = word(numericHeaderLen/2+i/groupDigits) / [...]int{1000, 100, 10, 1}[i%groupDigits] % 10
		}
		if place == 0 {
			text = append(text, '.')
		}
		if zero = zero && digit == 0; !zero || place >= -1 {
			text = append(text, byte('0'+digit))
		}
	}
	if zero || sign == 0 {
		text = text[1:]
	}
	if format == wire.Text {
		return append(dst, text...), true
	}
	out, ok := appendNumeric(dst, text)
	if !ok {
		return dst, false
	}
	return out[:len(dst)+trimNumeric(out[len(dst):])], true
}

// trimNumeric drops the groups of zeros at either end of a binary numeric, and returns its new length.
func trimNumeric(v []byte) int {
	zeros := []byte{0, 0}
	groups, weight := v[numericHeaderLen:], binary.BigEndian.Uint16(v[2:])
	for bytes.HasPrefix(groups, zeros) {
		groups, weight = groups[2:], weight-1
	}
	for bytes.HasSuffix(groups, zeros) {
		groups = groups[:len(groups)-2]
	}
	if len(groups) == 0 {
		weight = 0
	}
	binary.BigEndian.PutUint16(v, uint16(len(groups)/2))
	binary.BigEndian.PutUint16(v[2:], weight)
	return numericHeaderLen + copy(v[numericHeaderLen:], groups)
}

// appendStoredArray takes a list without NULLs.
func appendStoredArray(dst, v []byte, element uint32, format wire.Format) ([]byte, bool) {
	elements, n, ok := Elements(v, element)
	if !ok || !HasText(element) || !Joins(v, element) {
		return dst, false
	}
	start := len(dst)
	dst = append(dst, '{')
	for rest := elements; len(rest) > 0; {
		item := rest[4:][:binary.BigEndian.Uint32(rest)]
		if !storedAsSent(element, item) {
			return dst, false
		}
		if dst, rest = appendElementText(dst, element, item), rest[4+len(item):]; len(rest) > 0 {
			dst = append(dst, ',')
		}
	}
	if format == wire.Text {
		return append(dst, '}'), true
	}
	dst = dst[:start]
	header := []uint32{1, 0, element, uint32(n), 1}
	if n == 0 {
		header = []uint32{0, 0, element}
	}
	for _, word := range header {
		dst = binary.BigEndian.AppendUint32(dst, word)
	}
	return append(dst, elements...), true
}

func appendElementText(dst []byte, oid uint32, v []byte) []byte {
	free := IsString(oid) || oid == pgtype.JSONOID
	if !free || len(v) > 0 && !isWord(v, "null") && !bytes.ContainsAny(v, "\"\\{}, \t\n\r\v\f") {
		return AppendText(dst, oid, v)
	}
	dst = append(dst, '"')
	for _, c := range v {
		if c == '"' || c == '\\' {
			dst = append(dst, '\\')
		}
		dst = append(dst, c)
	}
	return append(dst, '"')
}
