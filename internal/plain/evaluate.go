package plain

import (
	"slices"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// maxNesting bounds how deep an expression is evaluated.
const maxNesting = 24

// evaluate returns what an expression may yield. It gathers no facts but the literals that it has read.
func (s *scanner) evaluate(c cursor) value {
	parts, ok := s.operands(c)
	switch {
	case !ok:
		return unknown
	case len(parts) == 1:
		return parts[0]
	case slices.ContainsFunc(parts, func(v value) bool { return v.array }):
		return mergeArrays(parts)
	case slices.ContainsFunc(parts, value.isNull) && slices.ContainsFunc(parts, value.isUnknown): // an array is joined to NULL
		return unknown
	}
	return concat(parts...)
}

// operands evaluates what || joins. It reports false if there is any other operator of that rank or below.
func (s *scanner) operands(c cursor) (values []value, ok bool) {
	if s.nesting == maxNesting || c.span() > maxValueSize || s.origin != fromClient && !s.step(c.span()) {
		return nil, false
	}
	s.nesting++
	defer func() { s.nesting-- }()
	for more := true; more; more = c.take("||") {
		v, ok := s.sum(&c)
		if !ok || s.origin != fromClient && !s.step(v.size()+32*len(v.alts)) {
			return nil, false
		}
		values = append(values, v)
	}
	return values, c.done()
}

func mergeArrays(parts []value) value {
	elements := null
	for _, part := range parts {
		if part.array {
			part = part.elements()
		} else if part = part.scalar(); slices.ContainsFunc(part.alts, func(text string) bool { return strings.ContainsAny(text, "{"+anyText) }) {
			return unknown // it may be an array itself
		}
		elements = elements.or(part)
	}
	return arrayOf(elements)
}

func (s *scanner) sum(c *cursor) (value, bool) {
	signed := c.takeAny("-", "+")
	v, ok := s.term(c)
	if signed {
		v = arithmetic(number, v)
	}
	for ok && c.takeAny("+", "-", "*", "/", "%") {
		var w value
		w, ok = s.term(c)
		v = arithmetic(v, w)
	}
	return v, ok
}

func arithmetic(v, w value) value {
	is := func(v value, hole string) bool {
		return !v.array && !v.row && (v.isNull() || slices.Equal(v.alts, []string{hole}))
	}
	switch {
	case is(v, numberHole) && is(w, numberHole):
		return number
	case (is(v, numberHole) || is(v, inertHole)) && (is(w, numberHole) || is(w, inertHole)):
		return inert
	}
	return unknown
}

// term passes an operand with its casts and subscripts.
func (s *scanner) term(c *cursor) (value, bool) {
	v, ok := s.primary(c)
	for ok {
		switch {
		case c.take("::"):
			v = s.takeType(c).hold(v)
		case c.is("["):
			var index cursor
			index, ok = c.takeBrackets("[", "]")
			v = subscript(v, index)
		default:
			return v, true
		}
	}
	return unknown, false
}

func subscript(v value, index cursor) value {
	n, err := strconv.Atoi(string(index.text()))
	switch {
	case index.has(":"):
		return unknown
	case !v.array || v.items == nil || err != nil || !index.next().done() || n < 0:
		return v.elements()
	case n < len(v.items):
		return texts(v.items[n])
	}
	return null
}

func (s *scanner) primary(c *cursor) (value, bool) {
	start := *c
	switch {
	case c.tok.Kind == sqltext.String:
		c.advance()
		return s.literal(&start), true
	case c.tok.Kind == sqltext.Number:
		c.advance()
		return value{alts: number.alts}, true
	case c.tok.Kind == sqltext.Param:
		c.advance()
		return s.vars.valueOf(string(start.text())), true
	case c.take("null"):
		return null, true
	case c.takeAny("true", "false"):
		return texts(start.word()), true
	case c.takeAny("current_date", "current_timestamp", "localtimestamp"):
		return inert, true
	case c.is("("):
		inside, ok := c.takeBrackets("(", ")")
		if inside.is("select") {
			return s.selected(inside, 1)[0], ok
		}
		return s.evaluate(inside), ok
	case c.take("case"):
		return s.cases(c)
	case c.take("array"):
		return s.array(c)
	case c.take("cast"):
		inside, ok := c.takeBrackets("(", ")")
		v := s.evaluate(inside.takeOperand("as"))
		ok = ok && inside.take("as")
		v = s.takeType(&inside).hold(v)
		return v, ok && inside.done()
	case c.is("interval", "date", "timestamp") && c.next().tok.Kind == sqltext.String:
		*c = *c.next().next()
		return inert, true
	case c.atName() && !sqltext.IsReserved(c.word()):
		return s.named(c)
	}
	return unknown, false
}

// named passes a variable, a column or a call.
func (s *scanner) named(c *cursor) (value, bool) {
	parts := c.takeName()
	if c.is("(") {
		inside, ok := c.takeBrackets("(", ")")
		if len(parts) > 2 || len(parts) == 2 && parts[0] != "pg_catalog" {
			return unknown, ok
		}
		return s.result(parts[len(parts)-1], inside), ok
	}
	if s.columns {
		return unknown, true
	}
	return s.vars.valueOf(parts...), true
}

func (s *scanner) cases(c *cursor) (value, bool) {
	v, otherwise := value{}, false
	for c.takeOperand("when"); c.is("when", "else"); {
		if otherwise = c.take("else"); !otherwise {
			c.advance()
			if c.takeOperand("then"); !c.take("then") {
				return unknown, false
			}
		}
		branch := s.evaluate(c.takeOperand("when", "else"))
		if v.alts == nil && !v.null && !v.array {
			v = branch
		}
		v = v.or(branch)
	}
	return v.orNull(!otherwise), c.take("end")
}

func (s *scanner) array(c *cursor) (value, bool) {
	if c.is("(") {
		inside, ok := c.takeBrackets("(", ")")
		return arrayOf(s.selected(inside, 1)[0]), ok
	}
	inside, closed := c.takeBrackets("[", "]")
	items, ok := inside.split(",")
	elements := null
	for _, item := range items {
		elements = elements.or(s.evaluate(item).scalar())
	}
	return arrayOf(elements), closed && ok
}

// selected returns the first n columns of a query.
func (s *scanner) selected(c cursor, n int) []value {
	values := slices.Repeat([]value{unknown}, n)
	if c.is("with") {
		c.takeOperand("select", "insert", "update", "delete", "merge", "values", "table")
	}
	if !c.take("select") || c.hasAny("union", "intersect", "except") {
		return values
	}
	c.take("distinct")
	list := c.takeOperand("from", "where", "order", "limit")
	items, ok := list.split(",")
	if !ok || list.has(".", "*") || slices.ContainsFunc(items, func(item cursor) bool { return item.is("*", "on") }) {
		return values
	}
	outer := s.columns
	s.columns = outer || !c.done()
	for i, item := range items[:min(n, len(items))] {
		values[i] = s.evaluate(item.takeOperand("as")).orNull(true)
	}
	s.columns = outer
	return values
}
