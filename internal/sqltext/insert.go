package sqltext

import (
	"fmt"
	"slices"
	"strings"
)

// Name is a possibly qualified name, folded and unquoted.
type Name struct{ Schema, Name string }

// String returns the name as SQL.
func (n Name) String() string {
	if n.Schema == "" {
		return QuoteIdent(n.Name)
	}
	return QuoteIdent(n.Schema) + "." + QuoteIdent(n.Name)
}

// Insert is a single-row INSERT.
type Insert struct {
	Table      Name
	Alias      string
	Columns    []string // nil if there is no list
	Overriding string   // "", "SYSTEM" or "USER"
	Values     []Expr   // empty for DEFAULT VALUES
	Conflict   *Conflict
	Returning  []Expr // each one's text includes its label
}

// Conflict is an ON CONFLICT clause.
type Conflict struct {
	Target     Expr     // what lies between ON CONFLICT and DO; its text may be empty
	Columns    []string // set if the target is bare columns, with no predicate
	Constraint string
	Update     bool
	Set        []Assignment
	Where      *Expr
}

// Assignment is one item of DO UPDATE SET.
type Assignment struct {
	Column string
	Value  Expr
}

// Expr is an expression's text, and everything in it that decides whether it is safe to merge.
type Expr struct {
	Default   bool
	Params    []int    // every $n, in order of appearance, with repeats
	Plain     *Plain   // set if the expression is only a parameter under any casts
	Nextval   string   // the sequence, if the expression is only nextval('x') or nextval('x'::regclass)
	Sequences []string // the argument of every nextval
	// Funcs lists calls, nextval included. SQL's own forms appear in pg_catalog as now (CURRENT_TIMESTAMP and
	// the like), current_user, session_user, current_schema, current_database, timezone and extract.
	Funcs     []Name
	Operators []string   // with the = that IN, NULLIF, IS DISTINCT FROM and CASE x WHEN imply
	Types     []TypeName // of casts and typed literals, but for the regclass of a nextval
	Columns   []ColumnRef

	pieces []string // the text around Params
}

// Plain is a parameter under zero or more casts.
type Plain struct {
	Param int
	Casts []TypeName // innermost first
}

// TypeName is a type as it was written.
type TypeName struct {
	SQL      string // as to_regtype reads it
	Modified bool   // has modifiers, interval fields, or a hidden length (char, bit)
}

// ColumnRef is a reference to a column, or to all of them if Name is "*".
type ColumnRef struct{ Table, Name string }

// SQL returns the expression's text with each $n replaced by param(n).
func (e Expr) SQL(param func(n int) string) string {
	var b strings.Builder
	for i, piece := range e.pieces {
		b.WriteString(piece)
		if i < len(e.Params) {
			b.WriteString(param(e.Params[i]))
		}
	}
	return b.String()
}

// ParseInsert parses the Text of a Lifted. Whatever it does not fully understand is an *Unsupported.
func ParseInsert(lifted []byte) (*Insert, error) {
	p := parser{cursor: newCursor(lifted, Dialect{StandardStrings: true, UTF8: true})}
	if !p.accept("insert") {
		return nil, ErrNotInsert
	}
	if len(lifted) > maxText {
		return nil, errTooLong
	}
	insert := p.insert()
	if p.tok.Kind != EOF {
		p.unexpected()
	}
	if p.err != nil {
		return nil, p.err
	}
	return insert, nil
}

// parser is a recursive descent. After a failure its cursor stands on EOF, which ends every loop.
type parser struct {
	cursor
	err   *Unsupported
	inRow bool // the grammar of VALUES applies, which is the stricter one
	depth int

	expr    *Expr // gathers what is found
	written int   // the end of the text that is already in expr.pieces
}

func (p *parser) fail(err *Unsupported) {
	if p.err == nil {
		p.err = err
	}
	p.skipToEnd()
}

func (p *parser) refuse(format string, args ...any) {
	p.fail(&Unsupported{fmt.Sprintf(format, args...)})
}

// unexpected refuses the token under the cursor, and names it unless it may be a value.
func (p *parser) unexpected() {
	switch {
	case p.isAny("select", "with", "table", "exists"):
		p.fail(errSubquery)
	case p.tok.Kind == Word || p.tok.Kind == Punct || p.tok.Kind == Operator:
		p.refuse("%s is not supported where the statement has it", strings.ToUpper(string(p.text())))
	default:
		p.fail(errSyntax)
	}
}

func (p *parser) expect(texts ...string) {
	for _, text := range texts {
		if !p.accept(text) {
			p.unexpected()
		}
	}
}

// list parses items that are separated by commas.
func (p *parser) list(item func()) {
	for item(); p.accept(","); {
		item()
	}
}

// label parses a name that may be any keyword.
func (p *parser) label() string {
	name, ok := p.lex.Ident(p.tok)
	if !ok {
		p.unexpected()
	}
	p.next()
	return name
}

func (p *parser) columnName() string {
	if !p.isColumnName() {
		p.unexpected()
	}
	return p.label()
}

func (p *parser) insert() *Insert {
	var in Insert
	p.expect("into")
	in.Table.Name = p.columnName()
	if p.accept(".") {
		in.Table = Name{in.Table.Name, p.label()}
	}
	if p.accept("as") {
		in.Alias = p.columnName()
	}
	if p.accept("(") {
		p.list(func() { in.Columns = append(in.Columns, p.columnName()) })
		p.expect(")")
	}
	if p.accept("overriding", "system", "value") {
		in.Overriding = "SYSTEM"
	} else if p.accept("overriding", "user", "value") {
		in.Overriding = "USER"
	}
	if in.Columns != nil || in.Overriding != "" || !p.accept("default", "values") {
		in.Values = p.row()
	}
	if in.Columns != nil && len(in.Columns) != len(in.Values) {
		p.refuse("the numbers of columns and values differ")
	}
	if hasRepeat(in.Columns) {
		p.refuse("a column is listed twice")
	}
	if p.accept("on", "conflict") {
		in.Conflict = p.conflict()
	}
	if p.accept("returning") {
		p.list(func() { in.Returning = append(in.Returning, p.gather(p.output)) })
	}
	return &in
}

func hasRepeat(names []string) bool {
	return len(slices.Compact(slices.Sorted(slices.Values(names)))) != len(names)
}

func (p *parser) row() (values []Expr) {
	p.expect("values", "(")
	p.inRow = true
	p.list(func() { values = append(values, p.gather(p.value)) })
	p.inRow = false
	p.expect(")")
	return values
}

// gather runs parse and returns the text that it passed, with what it found there.
func (p *parser) gather(parse func() form) Expr {
	var e Expr
	p.expr, p.written = &e, p.tok.Start
	f := parse()
	e.Plain, e.Nextval = f.plain, f.nextval
	e.pieces = append(e.pieces, string(p.lex.sql[p.written:max(p.written, p.prevEnd)]))
	return e
}

// value parses what may be given to a column.
func (p *parser) value() form {
	p.expr.Default = p.accept("default")
	if p.expr.Default {
		return form{}
	}
	return p.expression()
}

// output parses an item of RETURNING.
func (p *parser) output() form {
	ahead := p.peek()
	if p.isByte('*') || p.isColumnName() && ahead.accept(".", "*") {
		star := ColumnRef{Name: "*"}
		if p.isName() {
			star.Table = p.label()
			p.expect(".")
		}
		p.expect("*")
		p.expr.Columns = append(p.expr.Columns, star)
		return form{}
	}
	p.expression()
	if p.accept("as") || p.isName() && p.class() == anyUse {
		p.label()
	}
	return form{}
}

func (p *parser) conflict() *Conflict {
	var c Conflict
	c.Target = p.gather(func() form {
		if p.accept("on", "constraint") {
			c.Constraint = p.columnName()
		} else if p.accept("(") {
			c.Columns = p.indexTarget()
		}
		return form{}
	})
	if p.accept("do", "nothing") {
		return &c
	}
	p.expect("do", "update", "set")
	c.Update = true
	if c.Target.pieces[0] == "" {
		p.refuse("DO UPDATE has no conflict target")
	}
	p.list(func() { c.Set = append(c.Set, p.assignment()) })
	if p.accept("where") {
		where := p.gather(p.expression)
		c.Where = &where
	}
	return &c
}

// indexTarget parses the rest of a conflict target, and returns its columns if it has nothing else.
func (p *parser) indexTarget() (columns []string) {
	bare := true
	p.list(func() {
		if ahead := p.peek(); p.isColumnName() && !ahead.isAny("(", ".") {
			columns = append(columns, p.label())
			p.expr.Columns = append(p.expr.Columns, ColumnRef{Name: columns[len(columns)-1]})
			return
		}
		bare = false
		p.indexExpression()
	})
	p.expect(")")
	if p.accept("where") {
		bare = false
		p.expression()
	}
	if !bare {
		return nil
	}
	return columns
}

// indexExpression parses a call, or any expression in parentheses.
func (p *parser) indexExpression() {
	if p.accept("(") {
		p.expression()
		p.expect(")")
	} else if !p.conditional() {
		p.call(p.functionName())
	}
}

func (p *parser) assignment() Assignment {
	if p.isByte('(') {
		p.refuse("SET assigns several columns at once")
	}
	column := p.columnName()
	p.expect("=")
	return Assignment{column, p.gather(p.value)}
}
