package sqltext

import (
	"strconv"
	"strings"
)

// The grammar of expressions. It builds no tree, so it tells levels of precedence apart only where they
// decide what is valid.

// form says whether an expression is one of the two that are treated as a whole.
type form struct {
	plain   *Plain
	nextval string
}

// outsideRow passes the given tokens, but refuses them in VALUES. They start constructs that the server
// may evaluate in part, or at planning: one row's error could then depend on whether it was merged.
func (p *parser) outsideRow(texts ...string) bool {
	if !p.accept(texts...) {
		return false
	}
	if p.inRow {
		p.refuse("VALUES has %s", strings.ToUpper(texts[0]))
	}
	return true
}

func (p *parser) expression() form {
	p.depth++
	if p.depth > maxDepth {
		p.fail(errTooDeep)
	}
	f := p.negation()
	for p.outsideRow("and") || p.outsideRow("or") {
		p.negation()
		f = form{}
	}
	p.depth--
	return f
}

func (p *parser) expressions() { p.list(func() { p.expression() }) }

func (p *parser) negation() form {
	negated := false
	for p.outsideRow("not") {
		negated = true
	}
	if f := p.comparison(); !p.test() && !negated {
		return f
	}
	return form{}
}

// test parses IS .., if that comes next.
func (p *parser) test() bool {
	if !p.outsideRow("is") {
		return p.outsideRow("isnull") || p.outsideRow("notnull")
	}
	p.accept("not")
	if p.accept("distinct", "from") {
		p.operator("=")
		p.comparison()
	} else if !p.acceptAny("null", "true", "false", "unknown") {
		p.unexpected()
	}
	return true
}

func (p *parser) isComparison() bool { return p.isAny("=", "<", ">", "<=", ">=", "<>", "!=") }

func (p *parser) comparison() form {
	f := p.membership()
	if !p.isComparison() {
		return f
	}
	p.acceptOperator()
	p.membership()
	return form{}
}

func (p *parser) membership() form {
	f := p.arithmetic()
	switch {
	case p.outsideRow("in", "("):
		p.operator("=")
	case p.outsideRow("not", "in", "("):
		p.operator("<>")
	default:
		return f
	}
	p.expressions()
	p.expect(")")
	return form{}
}

func (p *parser) isArithmetic() bool {
	return p.tok.Kind == Operator && !p.isComparison() && !p.is("=>")
}

func (p *parser) arithmetic() form {
	for f := p.operand(); ; f = (form{}) {
		switch {
		case p.isArithmetic():
			p.acceptOperator()
		case p.accept("at", "time", "zone"):
			p.builtin("timezone")
		default:
			return f
		}
		p.operand()
	}
}

// operand parses a primary expression with its prefix operators and casts.
func (p *parser) operand() form {
	prefixed := false
	for p.isArithmetic() && !p.isAny("*", "/", "%", "^") {
		p.acceptOperator()
		prefixed = true
	}
	f := p.primary()
	for p.accept("::") {
		f = p.cast(f)
	}
	if prefixed {
		return form{}
	}
	return f
}

func (p *parser) acceptOperator() {
	if p.is("!=") {
		p.operator("<>")
	} else {
		p.operator(string(p.text()))
	}
	p.next()
}

func (p *parser) operator(name string) { p.expr.Operators = append(p.expr.Operators, name) }

func (p *parser) builtin(name string) { p.expr.Funcs = append(p.expr.Funcs, Name{"pg_catalog", name}) }

// cast parses the type to which f is cast.
func (p *parser) cast(f form) form {
	start := p.tok.Start
	syntax, ok := p.skipType()
	if !ok {
		p.unexpected()
		return form{}
	}
	t := TypeName{string(p.lex.sql[start:p.prevEnd]), syntax.modified}
	p.expr.Types = append(p.expr.Types, t)
	if f.plain != nil {
		f.plain.Casts = append(f.plain.Casts, t)
	}
	return form{plain: f.plain}
}

func (p *parser) primary() form {
	switch {
	case p.tok.Kind == Param:
		return p.param()
	case p.accept("("):
		return p.parenthesised()
	case p.accept("cast", "("):
		f := p.expression()
		p.expect("as")
		f = p.cast(f)
		p.expect(")")
		return f
	case p.accept("array", "["):
		p.arrayElements()
	case p.constant(), p.valueFunction(), p.conditional(), p.caseExpression(), p.extract():
	case p.atCall():
		return p.call(p.functionName())
	default:
		p.column()
	}
	return form{}
}

func (p *parser) param() form {
	n, err := strconv.Atoi(string(p.text()[1:]))
	if err != nil || n < 1 || n > maxParams {
		p.fail(errParams)
		return form{}
	}
	p.expr.pieces = append(p.expr.pieces, string(p.lex.sql[p.written:p.tok.Start]))
	p.expr.Params, p.written = append(p.expr.Params, n), p.tok.End
	p.next()
	return form{plain: &Plain{Param: n}}
}

// parenthesised parses the rest of an expression in parentheses, or of a row such as (a, b).
func (p *parser) parenthesised() form {
	f := p.expression()
	if p.isByte(',') && !p.inRow {
		p.next()
		p.expressions()
		f = form{}
	}
	p.expect(")")
	return f
}

// arrayElements parses the rest of an ARRAY[..].
func (p *parser) arrayElements() {
	p.depth++
	if p.depth > maxDepth {
		p.fail(errTooDeep)
	}
	if p.isByte('[') {
		p.list(func() {
			p.expect("[")
			p.arrayElements()
		})
	} else if !p.isByte(']') {
		p.expressions()
	}
	p.expect("]")
	p.depth--
}

// constant parses a literal, if one comes next. Lift leaves none in VALUES.
func (p *parser) constant() bool {
	ahead := p.cursor
	if (ahead.skipSimpleType() || ahead.accept("nchar")) && ahead.tok.Kind == String {
		t := TypeName{SQL: string(p.lex.sql[p.tok.Start:ahead.prevEnd])}
		if p.is("nchar") {
			t.SQL = "pg_catalog.bpchar"
		}
		p.expr.Types = append(p.expr.Types, t)
		p.cursor = ahead
	}
	if kind := p.tok.Kind; kind != String && kind != Number && kind != BitString && !p.isAny("null", "true", "false") {
		return false
	}
	if p.inRow {
		p.refuse("VALUES has a literal that cannot become a parameter")
	}
	p.next()
	return true
}

// caseExpression parses CASE .. END, if that comes next.
func (p *parser) caseExpression() bool {
	if !p.outsideRow("case") {
		return false
	}
	if !p.is("when") {
		p.operator("=")
		p.expression()
	}
	for p.expect("when"); ; {
		p.expression()
		p.expect("then")
		p.expression()
		if !p.accept("when") {
			break
		}
	}
	if p.accept("else") {
		p.expression()
	}
	p.expect("end")
	return true
}

// conditional parses COALESCE, GREATEST, LEAST or NULLIF, if one comes next.
func (p *parser) conditional() bool {
	switch {
	case p.outsideRow("coalesce", "("), p.outsideRow("greatest", "("), p.outsideRow("least", "("):
		p.expressions()
	case p.outsideRow("nullif", "("):
		p.operator("=")
		p.expression()
		p.expect(",")
		p.expression()
	default:
		return false
	}
	p.expect(")")
	return true
}

func (p *parser) column() {
	ref := ColumnRef{Name: p.columnName()}
	if p.accept(".") {
		ref = ColumnRef{ref.Name, p.label()}
	}
	if p.isByte('(') {
		p.refuse("%s(..) is not supported", strings.ToUpper(ref.Name))
	} else if p.inRow {
		p.refuse("VALUES refers to a column, or has a typed literal that cannot become a parameter")
	}
	p.expr.Columns = append(p.expr.Columns, ref)
}
