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

// Insert is a single-row write. An UPDATE or DELETE has no Values, and its SET and WHERE are in Conflict.
type Insert struct {
	Verb       Verb
	Table      Name
	Alias      string
	Columns    []string // nil if there is no list
	Overriding string   // "", "SYSTEM" or "USER"
	Values     []Expr   // empty for DEFAULT VALUES
	// Select says that Values are the list of a SELECT that has no other clause. The server gives them
	// their types as it does in VALUES, but may compute them in their own order, and before any default.
	Select    bool
	Source    Expr // its FROM and WHERE, if it has a Lookup after all
	With      Expr // what follows that word, up to INSERT
	Conflict  *Conflict
	Returning []Expr // each one's text is without its label
	Call      *Invocation
	Equal     []Equality // of an UPDATE or DELETE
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
	IsCall    bool     // it is only a call of the first of Funcs, under any casts
	Sequences []string // the argument of every nextval
	// Funcs lists calls, nextval included. SQL's own forms appear in pg_catalog as now (CURRENT_TIMESTAMP and
	// the like), current_user, session_user, current_schema, current_database, timezone and extract.
	Funcs     []Name
	Operators []string   // with the = that IN, NULLIF, IS DISTINCT FROM and CASE x WHEN imply
	Types     []TypeName // of casts and typed literals, but for the regclass of a nextval
	Converts  []TypeName // those of them that are cast to from anything but a parameter
	Columns   []ColumnRef
	Sourced   []ColumnRef // the columns of the Source, which are not among those
	Lookups   []Lookup    // of its subqueries; their columns are in neither list
	UsesWith  bool        // it takes columns from a Lookup of the WITH
	Column    *ColumnRef  // set if the expression is only a column or a star, in any parentheses

	// Constants are the parts that the planner of a lone statement may compute, and fail in, although execution
	// would not reach them. Each has a parameter and no column. They are the operands of lazy constructs, and
	// outside the inserted row also every largest such part. An outer one comes before those inside it.
	Constants []Constant
	// Lazy says that execution may leave a part out: there is a COALESCE, CASE, AND, OR, IN, or a row such as (a, b).
	Lazy bool
	// Branches says that the expression may give the value of a COALESCE or CASE, and Junction that of an AND, OR or IN.
	Branches, Junction bool
	// HasRow says that it has a row such as (a, b).
	HasRow bool
	// Collapses says that the planner may compute more than Constants. For some parameters it can drop
	// a part's columns, and then compute with what is left, as in COALESCE($1, t.n) * 2.
	Collapses bool

	pieces []string // the text around Params
}

// Constant is a part of an expression. Its own Constants are not set, and its text may need parentheses.
type Constant struct {
	Expr
	// Result says that the part can become the whole expression's value: it is the whole, or a result
	// of a COALESCE, CASE, NULLIF, GREATEST or LEAST that can.
	Result bool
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
type ColumnRef struct{ Schema, Table, Name string }

// LooksUp reports whether e reads another table.
func (e Expr) LooksUp() bool { return len(e.Lookups) > 0 || e.UsesWith }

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
	parse := p.insert
	switch {
	case p.atInvocation() && p.accept("select"):
		parse = p.invocation
	case p.isAny("update", "delete"):
		parse = p.change
	case p.accept("with"):
		parse = p.insertWith
	case !p.accept("insert"):
		return nil, ErrNotInsert
	}
	if len(lifted) > maxText {
		return nil, errTooLong
	}
	insert := parse()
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
	err     *Unsupported
	clause  string // where the cursor is, in words for users
	inRow   bool   // the grammar of the inserted row applies, which is the stricter one
	sourced bool   // and that row may have columns of its Source
	depth   int
	named   map[string][]string // the columns of each query of the WITH

	expr    *Expr // gathers what is found
	written int   // the end of the text that is already in expr.pieces
}

func (p *parser) fail(err *Unsupported) {
	if p.err == nil {
		p.err = err
	}
	p.skipToEnd()
}

func (p *parser) refuse(hint, format string, args ...any) {
	p.fail(&Unsupported{fmt.Sprintf(format, args...), hint})
}

// unexpected refuses the token under the cursor, and names it unless it may be a value.
func (p *parser) unexpected() {
	switch {
	case p.isAny("select", "with", "table", "exists"):
		p.fail(errSubquery)
	case p.isByte('['):
		p.refuse(hintCompute, "%s has a subscript", p.clause)
	case p.isByte('.'):
		p.refuse("Name a whole column, and no database.", "%s names a field of a column, or has a name of too many parts", p.clause)
	case p.tok.Kind == Word:
		p.refuse(hintSyntax, "%s uses %s, which merged writes do not support there", p.clause, strings.ToUpper(string(p.text())))
	case p.tok.Kind == Punct || p.tok.Kind == Operator:
		p.refuse(hintSyntax, "%s uses the sign %q, which merged writes do not support there", p.clause, p.text())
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
	p.clause = "the statement"
	p.expect("into")
	in.Table = p.tableName()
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
		in.Select = p.is("select")
		p.sourced = in.Select && p.hasSource()
		if in.Values = p.row(); p.sourced {
			var l Lookup
			for _, e := range in.Values {
				l.Columns = append(l.Columns, e.Sourced...)
			}
			in.Source = p.gather(func() *term { return p.lookup(l) })
		}
	}
	if in.Columns != nil && len(in.Columns) != len(in.Values) {
		p.refuse("Give each listed column one value.", "the numbers of columns and values differ")
	}
	if hasRepeat(in.Columns) {
		p.refuse("List it once.", "a column is listed twice")
	}
	if p.accept("on", "conflict") {
		in.Conflict = p.conflict()
	}
	in.Returning = p.returning()
	return &in
}

func (p *parser) tableName() Name {
	first := p.columnName()
	if p.accept(".") {
		return Name{first, p.label()}
	}
	return Name{Name: first}
}

func (p *parser) returning() (items []Expr) {
	if p.accept("returning") {
		p.clause = "RETURNING"
		p.list(func() { items = append(items, p.output()) })
	}
	return items
}

func hasRepeat(names []string) bool {
	return len(slices.Compact(slices.Sorted(slices.Values(names)))) != len(names)
}

func (p *parser) row() (values []Expr) {
	p.inRow = true
	if p.accept("select") {
		p.clause = "SELECT"
		p.list(func() { values = append(values, p.labelled()) })
	} else {
		p.expect("values", "(")
		p.clause = "VALUES"
		p.list(func() { values = append(values, p.gather(p.value)) })
		p.expect(")")
	}
	p.clause, p.inRow = "the statement", false
	return values
}

// read runs parse and returns the text that it passed, with what it found there.
func (p *parser) read(parse func() *term) (Expr, *term) {
	var e Expr
	p.expr, p.written = &e, p.tok.Start
	t := parse()
	e.Plain, e.Nextval, e.Column, e.IsCall = t.plain, t.nextval, t.column, t.isCall
	e.Branches, e.Junction = t.gives(coalesce) || t.gives(choice), t.gives(junction)
	e.pieces = append(e.pieces, string(p.lex.sql[p.written:max(p.written, p.prevEnd)]))
	return e, t
}

// gather is read for a whole expression.
func (p *parser) gather(parse func() *term) Expr {
	e, t := p.read(parse)
	if p.err == nil {
		e.Constants = p.findConstants(nil, t, !p.inRow || p.sourced, true)
	}
	return e
}

// value parses what may be given to a column.
func (p *parser) value() *term {
	p.expr.Default = p.accept("default")
	if p.expr.Default {
		return &term{}
	}
	return p.expression()
}

// output parses an item of RETURNING.
func (p *parser) output() Expr {
	ahead := p.cursor
	for ahead.isName() {
		if ahead.next(); !ahead.accept(".") {
			return p.labelled()
		}
	}
	if !ahead.isByte('*') {
		return p.labelled()
	}
	return p.gather(func() *term { return p.column(true) })
}

// labelled parses an expression, and passes any label after it.
func (p *parser) labelled() Expr {
	e := p.gather(p.expression)
	if p.accept("as") || p.isName() && p.class() == anyUse {
		p.label()
	}
	return e
}

func (p *parser) conflict() *Conflict {
	var c Conflict
	p.clause = "the conflict target"
	c.Target = p.gather(func() *term {
		if p.accept("on", "constraint") {
			c.Constraint = p.columnName()
		} else if p.accept("(") {
			c.Columns = p.indexTarget()
		}
		return &term{}
	})
	p.clause = "ON CONFLICT"
	if p.accept("do", "nothing") {
		return &c
	}
	p.expect("do", "update", "set")
	c.Update, p.clause = true, "DO UPDATE"
	if c.Target.pieces[0] == "" {
		p.refuse("Name the key's columns after ON CONFLICT.", "DO UPDATE has no conflict target")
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
	switch {
	case p.accept("("):
		p.expression()
		p.expect(")")
	case p.isAny("coalesce", "greatest", "least", "nullif"):
		p.primary()
	default:
		p.call()
	}
}

func (p *parser) assignment() Assignment {
	if p.isByte('(') {
		p.refuse("Assign them one by one.", "SET assigns several columns at once")
	}
	column := p.columnName()
	p.expect("=")
	return Assignment{column, p.gather(p.value)}
}
