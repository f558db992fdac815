package sqltext

import (
	"slices"
	"strings"
)

// SpellOutStar returns a write that ends in RETURNING * with the given columns in the star's place, and nil for any other text.
func SpellOutStar(sql []byte, d Dialect, columns []string) []byte {
	c := newCursor(sql, d)
	if !c.accept("insert") && (c.acceptChange() == Inserts || new(Lifted).Lift(sql, d, false) != nil) { // with FROM, the star has more
		return nil
	}
	for c.tok.Kind != EOF && !c.isByte(';') && !c.accept("returning") {
		c.accept(".") // a keyword is a name there
		c.next()
	}
	star := c.tok
	if !c.accept("*") {
		return nil
	}
	for c.accept(";") {
	}
	if c.tok.Kind != EOF {
		return nil
	}
	return SpellOut(sql[:star.End], star, columns)
}

// SpellOut returns a text with the given columns in place of a star.
func SpellOut(sql []byte, star Token, columns []string) []byte {
	var quoted []string
	for _, name := range columns {
		quoted = append(quoted, QuoteIdent(name))
	}
	return slices.Concat(sql[:star.Start], []byte(strings.Join(quoted, ", ")), sql[star.End:])
}

// StarOfCall takes a query that selects all columns of one function, and reads no table. It returns the star, with
// any alias ahead of it, and the function's name. For any other text the name is empty.
func StarOfCall(sql []byte, d Dialect) (star Token, function string) {
	c := newCursor(sql, d)
	if !c.accept("select") {
		return star, ""
	}
	c.acceptAny("distinct", "all")
	if star.Start = c.tok.Start; c.isName() {
		c.next()
		c.accept(".")
	}
	if star.End = c.tok.End; !c.accept("*", "from") {
		return star, ""
	}
	name := c.tok
	for c.next(); c.accept("."); c.next() {
		name = c.tok
	}
	if !c.isByte('(') || !c.readsNoMore() {
		return star, ""
	}
	function, _ = c.lex.Ident(name)
	return star, function
}

// readsNoMore reports whether the rest of a query, from within its FROM clause, has no further source of rows.
func (c *cursor) readsNoMore() bool {
	for depth, inFrom := 0, true; c.tok.Kind != EOF; c.next() {
		depth += c.nesting()
		inFrom = inFrom && !c.isAny("where", "group", "order")
		if c.tok.Kind == Invalid || c.isAny("select", "table", "values", "join") || inFrom && depth == 0 && c.isByte(',') {
			return false
		}
	}
	return true
}
