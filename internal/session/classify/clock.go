package classify

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// DeclaresNow reports whether a text has a 'now' that it declares to be a date or time.
func DeclaresNow(sql []byte, d sqltext.Dialect) bool {
	return slices.ContainsFunc(ClockLiterals(sql, d), func(l ClockLiteral) bool { return l.Now && l.typed })
}

// ClockLiteral is a string with a word such as 'today'.
type ClockLiteral struct {
	Now bool // the word is 'now'

	typed   bool // by the text, as a date or time
	textual bool // or as a text
	token   sqltext.Token
	value   []byte
}

// ClockLiterals returns those of a text.
func ClockLiterals(sql []byte, d sqltext.Dialect) (literals []ClockLiteral) {
	typed := false // by the words before
	for c := newCursor(sql, d); c.tok.Kind != sqltext.EOF; {
		value, isString := c.lexer.AppendString(nil, c.tok)
		l := ClockLiteral{typed: typed, token: c.tok, value: value}
		typed = c.atTimeType() || typed && (c.is("with") || c.is("without") || c.is("zone"))
		if c.advance(); !isString || !sqltext.HasClockWord(value) {
			continue
		}
		if c.take("::") || c.take("as") {
			c.take("pg_catalog", ".")
			after := c
			after.advance()
			l.typed, l.textual = c.atTimeType(), (c.is("text") || c.is("varchar")) && !after.is("[")
		}
		l.Now = bytes.Contains(bytes.ToLower(unquoted(value)), []byte("now"))
		literals = append(literals, l)
	}
	return literals
}

// unquoted drops what arrays, ranges and records do, even within a word.
func unquoted(value []byte) []byte {
	return slices.DeleteFunc(slices.Clone(value), func(c byte) bool { return c == '"' || c == '\\' })
}

var loneNow = regexp.MustCompile(`(?i)(^|[{\[(,])\s*now\s*($|[}\]),])`)

// MayBeNow reports whether its text leaves it open that the server reads the literal, or an element of it, as the present time.
func (l ClockLiteral) MayBeNow() bool {
	return l.Now && l.typed || !l.textual && loneNow.Match(unquoted(l.value))
}

var timeDigits = regexp.MustCompile(`\d[-/.:]\w+[-/.:]\d|\d:\d|\d{6}|[a-zA-Z]{3}\W+\d+\W+\d|\d\W*[a-zA-Z]{3,9}\W*\d`)

// HasTimeLiteral reports whether a text has a string that looks like a date or a time.
func HasTimeLiteral(sql []byte, d sqltext.Dialect) bool {
	for c := newCursor(sql, d); c.tok.Kind != sqltext.EOF; c.advance() {
		if value, isString := c.lexer.AppendString(nil, c.tok); isString && (sqltext.HasClockWord(value) || timeDigits.Match(value)) {
			return true
		}
	}
	return false
}

// clockWord allows such quoting between the letters.
var clockWord = regexp.MustCompile(strings.ReplaceAll(`(?i)n_o_w|t_o_d_a_y|t_o_m_o_r_r_o_w|y_e_s_t_e_r_d_a_y`, "_", `["\\]*`))

// noTime takes the place of one, and keeps its quotes paired.
func noTime(word string) string { return "xyz" + strings.Repeat(`"`, strings.Count(word, `"`)) }

// WithoutClock returns a text in which some of its literals have a word that is no time in place of each clock word.
func WithoutClock(sql []byte, literals []ClockLiteral) (text []byte) {
	copied := 0
	for _, l := range literals {
		text = append(text, sql[copied:l.token.Start]...)
		text = append(append(text, ' '), sqltext.QuoteLiteral(clockWord.ReplaceAllStringFunc(string(l.value), noTime))...)
		copied = l.token.End
	}
	return append(text, sql[copied:]...)
}

func (c *cursor) atTimeType() bool {
	return slices.ContainsFunc([]string{"date", "time", "timetz", "timestamp", "timestamptz", "daterange", "tsrange", "tstzrange"}, c.is)
}
