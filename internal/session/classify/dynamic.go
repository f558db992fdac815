package classify

import (
	"regexp"

	"pgcarpool/internal/sqltext"
)

// execute handles EXECUTE: of a prepared statement in a client's text, of a string in a body.
func (sc *scanner) execute() {
	if sc.depth == 0 {
		if sc.form != definition || sc.out.Effects.Has(MayHold) && !sc.is("function") && !sc.is("procedure") {
			sc.named(Execute, sc.cursor)
		}
		return
	}
	if sc.depth > 1 { // in a string, it is SQL's own EXECUTE
		sc.out.Effects |= Unknown | ListsPrepared
	}
	ahead := sc.cursor
	ahead.take("format", "(")
	sc.dynamic = true
	text, literal := ahead.lexer.AppendString(nil, ahead.tok)
	sc.foreign = sc.foreign || !literal || splicesStatement(text, sc.dialect)
}

// splicesStatement reports whether a whole statement may be put into this text, by format or after its end.
func splicesStatement(text []byte, d sqltext.Dialect) bool {
	for c := newCursor(text, d); ; c.advance() {
		if c.take("explain") && c.is("(") {
			for !c.atEnd() && !c.take(")") {
				c.advance()
			}
		}
		for c.take("analyze") || c.take("verbose") {
		}
		if c.tok.Kind == sqltext.EOF || c.is("%") {
			return true
		}
		for !c.atEnd() {
			c.advance()
		}
		if ahead := c; !ahead.take(";") || ahead.tok.Kind == sqltext.EOF {
			return false
		}
	}
}

// followStrings takes every literal in a body for SQL that the body may run.
func (sc *scanner) followStrings(source []byte) {
	foundSQL := false
	for c := newCursor(source, sc.dialect); c.tok.Kind != sqltext.EOF; c.advance() {
		text, ok := c.lexer.AppendString(nil, c.tok)
		if !ok || c.tok.Kind != sqltext.String {
			continue
		}
		inner := body(text, sc.dialect, sc.depth+1)
		sc.out.Add(&inner.Footprint)
		head := newCursor(text, sc.dialect)
		foundSQL = foundSQL || head.startsQuery() || inner.Effects != 0 || len(inner.Settings) > 0
		if splicedCall.Match(text) {
			sc.out.addRef(AnyFunction())
		}
		if head.is("insert") {
			sc.out.Effects |= Draws // the table's name is usually spliced in
		}
	}
	if sc.foreign {
		sc.out.Effects |= Unknown
		if !foundSQL { // the text comes from the caller or from a table
			sc.out.Effects |= Opaque | ListsChannels | Deallocates
		}
	}
}

// splicedCall matches a query that takes the name of a function from format or from concatenation.
var splicedCall = regexp.MustCompile(`(?is)^\s*(select|call)\b(.*%(\d+\$)?[is]\s*\(|\s*(\*\s+from\s+)?[\w.]*$)`)
