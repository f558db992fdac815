package sqltext

import "strings"

// ParseBody parses the body of a function in SQL or PL/pgSQL that does nothing but return one expression.
// The function's arguments appear among the Params and Columns. It reports false for any other body.
func ParseBody(body string) (Expr, bool) {
	p := parser{cursor: newCursor([]byte(body), Dialect{StandardStrings: true, UTF8: true})}
	block := p.accept("begin")
	p.accept("atomic")
	if !p.acceptAny("return", "select") || len(body) > maxText || strings.Contains(body, `\`) || HasClockWord([]byte(body)) {
		return Expr{}, false
	}
	e := p.labelled()
	if p.accept(";"); block {
		p.expect("end")
		p.accept(";")
	}
	return e, p.err == nil && p.tok.Kind == EOF
}
