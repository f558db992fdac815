package sqltext

import (
	"strconv"
	"strings"
)

// The grammar of expressions, from the loosest binding to the tightest.

// nested parses what may nest without bound.
func (p *parser) nested(parse func() *term) *term {
	if p.depth++; p.depth > maxDepth {
		p.fail(errTooDeep)
	}
	t := parse()
	p.depth--
	return t
}

func (p *parser) expression() *term {
	return p.nested(func() *term {
		return p.junction("or", func() *term { return p.junction("and", p.negation) })
	})
}

func (p *parser) expressions() (list []*term) {
	p.list(func() { list = append(list, p.expression()) })
	return list
}

func (p *parser) junction(word string, operand func() *term) *term {
	first := operand()
	if !p.is(word) {
		return first
	}
	operands := []*term{first}
	for p.accept(word) {
		operands = append(operands, operand())
	}
	t := p.term(junction, first.start, operands...)
	t.isAnd = word == "and"
	return t
}

func (p *parser) negation() *term {
	if start := p.tok.Start; p.accept("not") {
		return p.term(tested, start, p.nested(p.negation))
	}
	return p.test()
}

// test parses a comparison and any IS .. after it.
func (p *parser) test() *term {
	t := p.comparison()
	if p.acceptAny("isnull", "notnull") {
		return p.term(tested, t.start, t)
	}
	if !p.accept("is") {
		return t
	}
	p.accept("not")
	if p.accept("distinct", "from") {
		p.operator("=")
		return p.term(tested, t.start, t, p.comparison())
	}
	if !p.acceptAny("null", "true", "false", "unknown") {
		p.unexpected()
	}
	return p.term(tested, t.start, t)
}

func (p *parser) isComparison() bool { return p.isAny("=", "<", ">", "<=", ">=", "<>", "!=") }

func (p *parser) comparison() *term {
	left := p.membership()
	if !p.isComparison() {
		return left
	}
	isEquality := p.is("=")
	p.acceptOperator()
	t := p.term(tested, left.start, left, p.membership())
	t.isEquality = isEquality
	return t
}

func (p *parser) membership() *term {
	left := p.arithmetic(otherLevel)
	switch {
	case p.accept("in", "("):
		p.operator("=")
	case p.accept("not", "in", "("):
		p.operator("<>")
	default:
		return left
	}
	var comparisons []*term
	for _, item := range p.expressions() {
		comparisons = append(comparisons, p.comparisonWith(left, item, comparisons == nil))
	}
	p.expect(")")
	return p.term(junction, left.start, comparisons...)
}

// comparisonWith makes a comparison that IN or CASE x WHEN implies. It has no text, and only the first holds left.
func (p *parser) comparisonWith(left, right *term, first bool) *term {
	t := p.term(tested, p.prevEnd, left, right)
	if !first {
		t.operands = t.operands[1:]
	}
	return t
}

// How tightly the operators between two operands bind.
const (
	otherLevel = iota + 1 // such as || and ->
	sumLevel
	productLevel
	powerLevel
	zoneLevel // AT TIME ZONE
)

// level returns the level of the operator under the cursor, or 0.
func (p *parser) level() int {
	switch ahead := p.cursor; {
	case ahead.accept("at", "time", "zone"):
		return zoneLevel
	case p.tok.Kind != Operator || p.isComparison() || p.is("=>"):
		return 0
	case p.isAny("+", "-"):
		return sumLevel
	case p.isAny("*", "/", "%"):
		return productLevel
	case p.is("^"):
		return powerLevel
	}
	return otherLevel
}

// arithmetic parses operands that are joined by operators of at least the given level.
func (p *parser) arithmetic(least int) *term {
	left := p.operand()
	for level := p.level(); level >= least; level = p.level() {
		if p.accept("at", "time", "zone") {
			p.builtin("timezone")
		} else {
			p.acceptOperator()
		}
		left = p.term(computed, left.start, left, p.arithmetic(level+1))
	}
	return left
}

// operand parses a primary expression with its prefix operators and casts.
func (p *parser) operand() *term {
	switch start := p.tok.Start; p.level() {
	case sumLevel:
		p.acceptOperator()
		return p.term(computed, start, p.nested(p.operand))
	case otherLevel:
		p.acceptOperator()
		return p.term(computed, start, p.nested(func() *term { return p.arithmetic(sumLevel) }))
	}
	t := p.primary()
	for p.accept("::") {
		t = p.cast(t)
	}
	return t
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

// cast parses the type to which operand is cast.
func (p *parser) cast(operand *term) *term {
	start := p.tok.Start
	syntax, ok := p.skipType()
	if !ok {
		p.unexpected()
		return operand
	}
	name := TypeName{string(p.lex.sql[start:p.prevEnd]), syntax.modified}
	p.expr.Types = append(p.expr.Types, name)
	t := p.term(computed, operand.start, operand)
	if t.plain, t.isCall = operand.plain, operand.isCall; t.plain != nil {
		t.plain.Casts = append(t.plain.Casts, name)
	} else {
		p.expr.Converts = append(p.expr.Converts, name)
	}
	// The cast of an ARRAY[..] applies to each element by itself.
	for _, element := range operand.operands {
		p.expr.Collapses = p.expr.Collapses || operand.isArray && operand.hasColumn && element.hasParam && element.toValue
	}
	return t
}

func (p *parser) primary() *term {
	start := p.tok.Start
	switch {
	case p.tok.Kind == Param:
		return p.param()
	case p.inRow && p.atSubquery():
		return p.subquery()
	case p.accept("("):
		return p.enclosed(start, p.expressionOrRow())
	case p.accept("cast", "("):
		operand := p.expression()
		p.expect("as")
		return p.enclosed(start, p.cast(operand))
	case p.accept("array", "["):
		t := p.term(computed, start, p.arrayElements()...)
		t.isArray = true
		return t
	case p.constant(), p.valueFunction():
		return p.term(computed, start)
	case p.accept("case"):
		return p.term(choice, start, p.caseArms()...)
	case p.accept("coalesce", "("):
		return p.enclosed(start, p.term(coalesce, start, p.expressions()...))
	case p.accept("greatest", "("), p.accept("least", "("):
		return p.enclosed(start, p.term(extreme, start, p.expressions()...))
	case p.accept("nullif", "("):
		p.operator("=")
		first := p.expression()
		p.expect(",")
		return p.enclosed(start, p.term(nullIf, start, first, p.expression()))
	case p.accept("extract", "("):
		return p.enclosed(start, p.term(computed, start, p.extractSource()))
	case p.atCall():
		return p.call()
	}
	return p.column(false)
}

// enclosed passes the parenthesis that ends t, which began at start.
func (p *parser) enclosed(start int, t *term) *term {
	p.expect(")")
	t.span = span{start, p.prevEnd}
	return t
}

func (p *parser) param() *term {
	n, err := strconv.Atoi(string(p.text()[1:]))
	if err != nil || n < 1 || n > maxParams {
		p.fail(errParams)
		return &term{}
	}
	t := &term{span: span{p.tok.Start, p.tok.End}, hasParam: true, toValue: true, toNull: true, plain: &Plain{Param: n}}
	p.expr.pieces = append(p.expr.pieces, string(p.lex.sql[p.written:p.tok.Start]))
	p.expr.Params, p.written = append(p.expr.Params, n), p.tok.End
	p.next()
	return t
}

// expressionOrRow parses what is in parentheses, which outside the inserted row may be a row such as (a, b).
func (p *parser) expressionOrRow() *term {
	first := p.expression()
	if p.inRow || !p.accept(",") {
		return first
	}
	return p.term(rowValue, first.start, append([]*term{first}, p.expressions()...)...)
}

// arrayElements parses the rest of an ARRAY[..], and returns the elements of all its dimensions.
func (p *parser) arrayElements() (elements []*term) {
	p.nested(func() *term {
		if p.isByte('[') {
			p.list(func() {
				p.expect("[")
				elements = append(elements, p.arrayElements()...)
			})
		} else if !p.isByte(']') {
			elements = p.expressions()
		}
		return nil
	})
	p.expect("]")
	return elements
}

// constant parses a literal, if one comes next. Lift leaves them only in the conflict target.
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
		p.refuse(hintParameter, "%s has a literal that cannot become a parameter", p.clause)
	}
	p.next()
	return true
}

// caseArms parses the rest of CASE .. END.
func (p *parser) caseArms() (arms []*term) {
	var subject *term
	if !p.is("when") {
		p.operator("=")
		subject = p.expression()
	}
	for p.expect("when"); ; {
		condition := p.expression()
		if subject != nil {
			condition = p.comparisonWith(subject, condition, arms == nil)
		}
		p.expect("then")
		arms = append(arms, condition, p.expression())
		if !p.accept("when") {
			break
		}
	}
	if p.accept("else") {
		arms = append(arms, p.expression())
	}
	p.expect("end")
	return arms
}

// column parses [[schema.]table.]name. The name may be a star if star is set.
func (p *parser) column(star bool) *term {
	start := p.tok.Start
	var ref ColumnRef
	for parts := 0; parts == 0 || parts < 3 && ref.Name != "*" && p.accept("."); parts++ {
		ref.Schema, ref.Table = ref.Table, ref.Name
		switch {
		case star && p.accept("*"):
			ref.Name = "*"
		case parts == 0:
			ref.Name = p.columnName()
		default:
			ref.Name = p.label()
		}
		if ref.Name == "*" && p.lex.sql[p.prevEnd-1] != '*' {
			p.refuse("Rename it.", "%s has a name that is only a star", p.clause)
		}
	}
	switch {
	case p.isByte('('):
		p.refuse(hintCompute, "%s uses %s(..), which merged writes do not support", p.clause, strings.ToUpper(ref.Name))
	case p.tok.Kind == Param:
		p.refuse("Write it as a cast, such as 'x'::type.", "%s has a typed literal that cannot become a parameter", p.clause)
	case p.inRow && p.sourced:
		p.expr.Sourced = append(p.expr.Sourced, ref)
		return &term{span: span{start, p.prevEnd}, hasColumn: true}
	case p.inRow:
		p.refuse(hintCompute, "%s refers to a column", p.clause)
	}
	p.expr.Columns = append(p.expr.Columns, ref)
	return &term{span: span{start, p.prevEnd}, hasColumn: true, column: &ref}
}
