package value

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/tidwall/gjson"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// modifierBase is what the server adds to a declared length or precision.
const modifierBase = 4

// Plausible reports whether the server is likely to accept a cell. It is a
// guess either way, and worth its cost only while a shape has bad values.
func (c *Codec) Plausible(cell Cell) bool {
	text := cell.Bytes
	switch {
	case text == nil:
		return true
	case cell.Format == wire.Binary:
		return c.To.OID != pgtype.NumericOID || c.withinPrecision(magnitude(text))
	}
	switch c.To.OID {
	case pgtype.VarcharOID, pgtype.BPCharOID:
		return c.Modifier < modifierBase || utf8.RuneCount(text) <= int(c.Modifier-modifierBase)
	case pgtype.JSONOID:
		return gjson.ValidBytes(text)
	case pgtype.JSONBOID:
		return gjson.ValidBytes(text) && !bytes.Contains(text, []byte(`\u0000`))
	case pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID:
		return c.plausibleNumber(text)
	case pgtype.BoolOID:
		return isWord(text, "t", "true", "f", "false", "1", "0", "y", "yes", "n", "no", "on", "off")
	case pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID:
		return plausibleTime(text)
	case pgtype.ByteaOID:
		digits, isHex := bytes.CutPrefix(text, []byte(`\x`))
		return !isHex || len(digits)%2 == 0 && len(bytes.TrimLeft(digits, "0123456789abcdefABCDEF")) == 0
	}
	if c.To.Element != 0 {
		return bytes.HasSuffix(text, []byte("}"))
	}
	return c.To.Labels == nil || slices.Contains(c.To.Labels, string(text))
}

func (c *Codec) plausibleNumber(text []byte) bool {
	f, err := strconv.ParseFloat(string(text), 64)
	return err == nil && c.withinPrecision(f)
}

// magnitude returns the value of the first two groups of a binary numeric, without its sign.
func magnitude(v []byte) (f float64) {
	for i := 0; i < 2 && len(v) >= numericHeaderLen+2*(i+1); i++ {
		weight := int(int16(binary.BigEndian.Uint16(v[2:]))) - i
		f += float64(binary.BigEndian.Uint16(v[numericHeaderLen+2*i:])) * math.Pow10(groupDigits*weight)
	}
	return f
}

func (c *Codec) withinPrecision(f float64) bool {
	if c.Modifier < modifierBase {
		return true
	}
	packed := c.Modifier - modifierBase
	precision := packed >> 16
	scale := packed << 21 >> 21 // the low 11 bits, signed
	return math.IsNaN(f) || math.Abs(f) < math.Pow10(int(precision-scale))
}

// plausibleTime checks an ISO date, and lets other spellings with digits by.
func plausibleTime(text []byte) bool {
	if n := len(time.DateOnly); len(text) >= n && text[4] == '-' && text[7] == '-' {
		_, err := time.Parse(time.DateOnly, string(text[:n]))
		return err == nil
	}
	return bytes.ContainsAny(text, "0123456789") || isWord(text, "infinity", "-infinity", "epoch")
}

func isWord(text []byte, words ...string) bool {
	return slices.ContainsFunc(words, func(w string) bool { return len(w) == len(text) && strings.EqualFold(string(text), w) })
}

// ExpectInteger makes Plausible doubt a numeric that may be too large for a bigint, as every whole literal of that type is.
func (c *Codec) ExpectInteger() {
	const digits = 18
	if c.To.OID == pgtype.NumericOID {
		c.Modifier = digits<<16 + modifierBase
	}
}
