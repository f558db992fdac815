package classify

import (
	"slices"

	"pgcarpool/internal/pg/sqltext"
)

// FreezesTime reports whether a text has a literal such as 'now' that it declares to be a date or time. The server
// fixes its value when it parses the text. Without a type the word is more likely plain text.
func FreezesTime(sql []byte, d sqltext.Dialect) bool {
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
		if before {
			return true
		}
	}
	return false
}

func (c *cursor) atTimeType() bool {
	return slices.ContainsFunc([]string{"date", "time", "timetz", "timestamp", "timestamptz", "daterange", "tsrange", "tstzrange"}, c.is)
}
