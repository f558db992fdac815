package sqltext

// Lookup is FROM table WHERE .. with an AND of simple tests. It finds at most one row if Equal has a whole unique key.
type Lookup struct {
	Table   Name
	Alias   string           // or the table's name
	Equal   map[string]Plain // the columns that equal a parameter
	Columns []ColumnRef      // all that it names
	Values  []Plain
}

// atLookup reports whether FROM, one table and WHERE come next.
func (c cursor) atLookup() bool {
	if !c.accept("from") {
		return false
	}
	for range len([]string{"schema", ".", "table", "as", "alias"}) {
		if !c.isName() && !c.isByte('.') {
			return false
		}
		if c.next(); c.is("where") {
			return true
		}
	}
	return false
}

func (w *lifter) lookup() {
	for w.tok.Kind != EOF && !w.is("where") {
		w.copy()
	}
	w.copy()
	w.expression(false)
}

// atSubquery reports whether a query for one column of a Lookup comes next.
func (p *parser) atSubquery() bool {
	c := p.cursor
	if !c.accept("(", "select") || !c.isName() {
		return false
	}
	if c.next(); c.accept(".") {
		c.next()
	}
	return c.atLookup() || p.atNamed(c)
}

// hasSource reports whether the select list at the cursor is followed by a Lookup.
func (p *parser) hasSource() bool {
	c := p.cursor
	for depth := 0; c.tok.Kind != EOF && (depth > 0 || !c.isAny("on", "returning")); c.next() {
		switch {
		case c.isByte('('):
			depth++
		case c.isByte(')'):
			depth--
		case depth == 0 && (c.atLookup() || p.atNamed(c)):
			return true
		}
	}
	return false
}

func (p *parser) subquery() *term {
	start := p.tok.Start
	p.expect("(", "select")
	var l Lookup
	p.lookupColumn(&l)
	p.lookup(l)
	return p.enclosed(start, &term{hasColumn: true})
}

// lookup parses one, and adds it to the expression.
func (p *parser) lookup(l Lookup) *term {
	if p.atNamed(p.cursor) {
		return p.namedSources(l.Columns)
	}
	l.Equal = map[string]Plain{}
	p.expect("from")
	if l.Table.Name = p.columnName(); p.accept(".") {
		l.Table = Name{l.Table.Name, p.label()}
	}
	if l.Alias = l.Table.Name; p.accept("as") || !p.is("where") {
		l.Alias = p.columnName()
	}
	for p.expect("where"); p.lookupTest(&l) && p.accept("and"); {
	}
	if p.accept("limit") {
		p.lookupValue(&l)
	}
	if !p.atQueryEnd() {
		p.fail(errLookup)
	}
	p.expr.Lookups = append(p.expr.Lookups, l)
	return &term{}
}

func (p *parser) atQueryEnd() bool { return p.tok.Kind == EOF || p.isAny(")", "on", "returning") }

var errLookup = &Unsupported{"a query in the statement does not find its row by a key", "Test columns only against parameters, and join the tests with AND."}

func (p *parser) lookupTest(l *Lookup) (ok bool) {
	negated := p.accept("not")
	switch column := p.lookupColumn(l); {
	case negated, p.accept("is", "null"), p.accept("is", "not", "null"):
	case p.isComparison():
		equals := p.is("=")
		p.acceptOperator()
		if p.lookupValue(l); equals && p.err == nil {
			l.Equal[column] = l.Values[len(l.Values)-1]
		}
	}
	return p.err == nil
}

func (p *parser) lookupColumn(l *Lookup) string {
	if !p.isColumnName() {
		p.fail(errLookup)
	}
	ref := ColumnRef{Name: p.label()}
	if p.accept(".") {
		ref = ColumnRef{Table: ref.Name, Name: p.label()}
	}
	l.Columns = append(l.Columns, ref)
	return ref.Name
}

func (p *parser) lookupValue(l *Lookup) {
	if p.tok.Kind != Param {
		p.fail(errLookup)
	} else if t := p.operand(); t.plain != nil {
		l.Values = append(l.Values, *t.plain)
	}
}
