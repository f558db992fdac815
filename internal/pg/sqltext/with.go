package sqltext

import "slices"

// A WITH may give names to some Lookups. Each has at most one row, and so has a FROM that lists only those.

// with lifts a WITH, up to its INSERT.
func (w *lifter) with() {
	for more := w.copyAll("with"); more; more = w.copyAll(",") {
		w.copy()
		if !w.copyAll("as", "(", "select") && !w.copyAll("as", "materialized", "(", "select") && !w.copyAll("as", "not", "materialized", "(", "select") {
			w.fail(errWith)
		}
		for !w.is("from") && (w.isName() || w.isAny(".", ",")) {
			w.copy()
		}
		if !w.atLookup() {
			w.fail(errWith)
		}
		if w.lookup(); !w.copyAll(")") {
			w.fail(errWith)
		}
	}
	if !w.is("insert") {
		w.fail(errWith)
	}
}

// namedSources copies a FROM that may list those of a WITH.
func (w *lifter) namedSources() {
	for more := w.copyAll("from"); more; more = w.copyAll(",") {
		w.name()
	}
}

// with parses what follows WITH, up to the INSERT.
func (p *parser) with() *term {
	p.clause, p.named = "WITH", map[string][]string{}
	p.list(func() {
		var l Lookup
		var outputs []string
		name := p.columnName()
		p.expect("as")
		_ = p.accept("materialized") || p.accept("not", "materialized")
		p.expect("(", "select")
		p.list(func() {
			output := p.lookupColumn(&l)
			if p.accept("as") {
				output = p.label()
			}
			outputs = append(outputs, output)
		})
		p.lookup(l)
		p.expect(")")
		p.named[name] = outputs
	})
	return &term{}
}

func (p *parser) insertWith() *Insert {
	with := p.gather(p.with)
	p.expect("insert")
	in := p.insert()
	in.With = with
	return in
}

// atNamed reports whether FROM and a name from the WITH come next at c.
func (p *parser) atNamed(c cursor) bool {
	if !c.accept("from") {
		return false
	}
	name, _ := c.lex.Ident(c.tok)
	c.next()
	return p.named[name] != nil && !c.isByte('.')
}

// namedSources parses such a FROM, whose query uses some columns. Any other name could be a function of a whole row.
func (p *parser) namedSources(used []ColumnRef) *term {
	p.expect("from")
	p.list(func() {
		name := p.columnName()
		if p.named[name] == nil {
			p.fail(errNamed)
		}
		used = slices.DeleteFunc(slices.Clone(used), func(ref ColumnRef) bool {
			return ref.Schema == "" && (ref.Table == "" || ref.Table == name) && slices.Contains(p.named[name], ref.Name)
		})
	})
	if len(used) > 0 || !p.atQueryEnd() {
		p.fail(errNamed)
	}
	p.expr.UsesWith = true
	return &term{}
}

var errNamed = &Unsupported{"a query does more with a WITH than to take its columns", "List only the names from WITH behind FROM, and put each test inside WITH."}
