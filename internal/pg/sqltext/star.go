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
	var quoted []string
	for _, name := range columns {
		quoted = append(quoted, QuoteIdent(name))
	}
	return slices.Concat(sql[:star.Start], []byte(strings.Join(quoted, ", ")))
}
