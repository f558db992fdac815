package plain

import (
	"regexp"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// A text that becomes a time may be the word "now". That happens in a cast, and wherever PL/pgSQL stores a value.

// Feed is a place in a trigger at which that happens if the types of some columns allow it.
type Feed struct {
	To   string   // the column that gets the value; empty if it may be a time in any case
	From []string // the columns that it is computed from, without any operation on texts
	Any  bool     // it may be any text
}

var (
	timeName     = regexp.MustCompile(`^_?(date|time(tz|stamp|stamptz)?|(date|ts|tstz)(multi)?range)$`)
	timelessName = regexp.MustCompile(`^(text|varchar|character|char|name|int[248]?|integer|(small|big)int|oid|numeric|decimal|real|double|float[48]?|` +
		`bool(ean)?|uuid|jsonb?|bytea|bit|varbit|inet|cidr|interval|tsvector)$`)

	// takesNames matches the types and functions to which a string may be a name that the search path decides.
	takesNames = regexp.MustCompile(`^(reg(class|collation|config|dictionary|oper(ator)?|proc(edure)?|type)|\w*to_ts(vector|query)|ts_\w+|unaccent|(next|curr|set)val|pg_\w+)$`)

	// zonelessString matches a string with no digits but those of a format, a plain interval, a time with its offset, an SQLSTATE and a few names.
	zonelessString = regexp.MustCompile(`(?i)^((\D|HH12|HH24)*|\d+ (second|minute|hour|day|week|month|year)s?|` +
		`\d{4}-\d\d-\d\d[ T][\d:.]+(Z|[+-]\d\d(:\d\d)?)|[\dP]\d{4}|(base|sha|md|utf-?)\d+)$`)

	// Calls of the first give no text, and those of the second only what they are given.
	timeMakers = []string{
		"now", "clock_timestamp", "transaction_timestamp", "statement_timestamp", "date_trunc", "date_bin", "timezone", "to_timestamp", "to_date",
		"make_date", "make_time", "make_timestamp", "make_timestamptz", "make_interval", "tstzrange", "tsrange", "daterange", "extract",
	}
	choosers = []string{"coalesce", "nullif", "greatest", "least"}

	// anything is a source of any value.
	anything = newCursor([]byte("?"), standard)
)

func isTimeName(name string) bool { return timeName.MatchString(name) }

// isTimelessName reports whether c spells a built-in type that holds no time.
func isTimelessName(c cursor) bool {
	c.take("pg_catalog", ".")
	return timelessName.MatchString(c.word()) && !c.hasAny(".", "%")
}

func mayBeLocalTime(c *cursor) bool {
	text, known := stringAt(c)
	return !known || !zonelessString.MatchString(text)
}

// noteCasts finds the casts to times.
func (s *scanner) noteCasts(c cursor) {
	type level struct{ term, first cursor } // where the bracket's own term, and its content, begin
	var open []level
	term, joined, named := c, false, false
	for ; !c.done(); c.advance() {
		name, _ := c.lexer.Ident(c.tok)
		switch after := c.next(); {
		case c.is("::", "as"):
			operand := term
			if c.is("as") && len(open) > 0 {
				operand = open[len(open)-1].first
			}
			if parts := after.takeName(); parts != nil && isTimeName(parts[len(parts)-1]) {
				s.feed("", operand.upTo(&c))
			}
		case c.is("(", "["):
			if c.is("(") && !named {
				term = c
			}
			open = append(open, level{term, *after})
		case c.is(")", "]") && len(open) > 0:
			term, open = open[len(open)-1].term, open[:len(open)-1]
		case !joined && !c.is("."):
			term = c
		}
		if isTimeName(name) {
			s.traits |= Times
			inside, called := c.next().takeBrackets("(", ")")
			if items, _ := inside.split(","); called && len(items) == 1 {
				s.feed("", inside)
			}
		}
		joined, named = c.is(".", "::"), c.atName()
	}
}

// feed notes that an expression's value goes where a time may be wanted.
func (s *scanner) feed(to string, c cursor) {
	if s.detail == nil {
		return
	}
	f := Feed{To: to}
	for !c.done() && !f.Any {
		switch {
		case c.take("at", "time", "zone"), c.takeAny("select", "null", "interval", "(", ")", ",", "+", "-", "*"):
		case c.take("::"):
			t := s.takeType(&c)
			f.Any = t != timeType && t != numberType
		case isLiteral(c.tok):
			f.Any = c.tok.Kind == sqltext.String && (freezesTime(&c) || hasHole(string(c.text())))
			c.advance()
		default:
			f.Any = !s.takeTimely(&c, &f)
		}
	}
	if f.Any || len(f.From) > 0 {
		s.feeds = append(s.feeds, f)
	}
}

// takeTimely passes a call, a variable or a column of the trigger's row, and reports false if it may be a text by itself.
func (s *scanner) takeTimely(c *cursor, f *Feed) bool {
	name := variableAt(c)
	v, parts := s.vars.find(name), c.takeName()
	if parts == nil {
		c.advance()
	}
	switch {
	case len(parts) == 2 && s.isRow(name) && !c.is("("):
		f.From = append(f.From, parts[1])
		return true
	case len(parts) > 1:
		return false
	case c.is("(") && slices.Contains(timeMakers, name):
		s.refer(keyOf(parts), native)
		_, closed := c.takeBrackets("(", ")")
		return closed
	case c.is("("):
		return slices.Contains(choosers, name)
	}
	return v != nil && (v.datatype == timeType || v.datatype == numberType)
}
