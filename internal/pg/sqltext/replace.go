package sqltext

import (
	"slices"
	"strconv"
	"strings"
)

// clockFunctions are the functions of pg_catalog that give the time at which a lone statement began.
var clockFunctions = []string{"now", "transaction_timestamp", "statement_timestamp"}

// IsClockFunction reports whether ReplaceClock replaces the calls of the built-in function of that name.
func IsClockFunction(name string) bool { return slices.Contains(clockFunctions, name) }

// clockKeywords gives the type of each keyword that stands for that time.
var clockKeywords = map[string]string{
	"current_timestamp": "timestamptz", "localtimestamp": "timestamp",
	"current_time": "timetz", "localtime": "time", "current_date": "date",
}

// ReplaceClock puts at, a parenthesised expression of type timestamptz, in place of now() and its other spellings,
// under the cast that keeps their type and precision. It returns how many it replaced.
// sql is a part of what Lift wrote, or an expression as the server prints it.
func ReplaceClock(sql, at string) (out string, n int) {
	out = replace(sql, func(c *cursor) (string, bool) {
		if c.acceptAny(".", "as") && c.isName() {
			c.next() // a column, a label, or a function of another schema
			return "", false
		}
		typ, ok := c.acceptClock()
		if !ok {
			return "", false
		}
		if n++; typ == "timestamptz" {
			return at, true
		}
		return "(" + at + "::pg_catalog." + typ + ")", true
	})
	return out, n
}

// acceptClock passes a spelling of now(), if one comes next, and returns its type.
func (c *cursor) acceptClock() (typ string, ok bool) {
	ahead := *c
	name, _ := c.lex.Ident(c.tok)
	if typ, ok = clockKeywords[name]; ok && c.tok.Kind == Word {
		c.next()
		if ahead = *c; ahead.accept("(") {
			if precision := string(ahead.text()); ahead.acceptInteger() && ahead.accept(")") {
				*c, typ = ahead, typ+"("+precision+")"
			}
		}
		return typ, true
	}
	if ahead.next(); name == "pg_catalog" && ahead.accept(".") {
		name, _ = c.lex.Ident(ahead.tok)
		ahead.next()
	}
	if !IsClockFunction(name) || !ahead.accept("(", ")") {
		return "", false
	}
	*c = ahead
	return "timestamptz", true
}

// ReplaceParams puts param(n) in place of each $n in sql.
func ReplaceParams(sql string, param func(n int) string) string {
	return replace(sql, func(c *cursor) (string, bool) {
		if c.tok.Kind != Param {
			return "", false
		}
		n, _ := strconv.Atoi(string(c.text()[1:]))
		c.next()
		return param(n), true
	})
}

// replace offers match each token in turn. If it reports true, its text stands for the tokens that it passed.
func replace(sql string, match func(*cursor) (string, bool)) string {
	var out strings.Builder
	written := 0
	for c := newCursor([]byte(sql), Dialect{StandardStrings: true, UTF8: true}); c.tok.Kind != EOF; {
		start := c.tok.Start
		if text, ok := match(&c); ok {
			out.WriteString(sql[written:start])
			out.WriteString(text)
			written = c.prevEnd
		} else if c.tok.Start == start {
			c.next()
		}
	}
	return out.String() + sql[written:]
}
