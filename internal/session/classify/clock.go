package classify

import (
	"bytes"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// Freeze is what the server fixes of the present time when it parses a text.
type Freeze uint8

// The kinds of Freeze.
const (
	NoTime Freeze = iota
	Day           // as for 'today', which reads the same until midnight
	Moment        // 'now'
)

// FreezeOf looks for clock words that a text declares to be a date or time. Without a type they are more likely plain text.
func FreezeOf(sql []byte, d sqltext.Dialect) (freeze Freeze) {
	typed := false // by the words before
	for c := newCursor(sql, d); c.tok.Kind != sqltext.EOF; {
		value, isString := c.lexer.AppendString(nil, c.tok)
		before := typed
		typed = c.atTimeType() || typed && (c.is("with") || c.is("without") || c.is("zone"))
		if c.advance(); !isString || !sqltext.HasClockWord(value) {
			continue
		}
		if c.take("::") || c.take("as") {
			c.take("pg_catalog", ".")
			before = c.atTimeType()
		}
		if before && bytes.Contains(bytes.ToLower(value), []byte("now")) {
			return Moment
		} else if before {
			freeze = Day
		}
	}
	return freeze
}

func (c *cursor) atTimeType() bool {
	return slices.ContainsFunc([]string{"date", "time", "timetz", "timestamp", "timestamptz", "daterange", "tsrange", "tstzrange"}, c.is)
}
