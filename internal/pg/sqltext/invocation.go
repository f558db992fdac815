package sqltext

// Invocation is a statement that only calls a function: SELECT f(..), or SELECT * FROM f(..).
// Its Insert has the function as its Table, and the arguments as its Values.
type Invocation struct {
	From  bool
	Names []string // of the arguments; empty for one that goes by its place
}

// atInvocation reports whether a statement begins like one.
func (c cursor) atInvocation() bool {
	if !c.accept("select") {
		return false
	}
	if c.accept("*", "from"); !c.isName() {
		return false
	}
	if c.next(); c.accept(".") {
		c.next()
	}
	return c.isByte('(')
}

// Function returns the one that l calls, if it is an Invocation.
func (l *Lifted) Function() Name {
	p := parser{cursor: newCursor(l.Text, Dialect{StandardStrings: true, UTF8: true})}
	p.accept("select")
	p.accept("*", "from")
	return p.functionName()
}

// invocation lifts one. An argument's type picks the function, so no NULL here is a blank.
func (w *lifter) invocation() {
	w.copy()
	w.copyAll("*", "from")
	w.name()
	w.expect("(")
	for more := !w.isByte(')'); more; more = w.copyAll(",") {
		w.expression(false)
	}
	if w.expect(")"); w.copyAll("as") || w.isName() {
		w.copy()
	}
	if !w.atEnd() {
		w.fail(errSyntax)
	}
}

func (p *parser) invocation() *Insert {
	in := Insert{Verb: Calls, Call: &Invocation{From: p.accept("*", "from")}}
	p.clause, p.inRow = "the call", true
	in.Table = p.functionName()
	if p.expect("("); !p.isByte(')') {
		p.list(func() {
			name := ""
			if ahead := p.peek(); ahead.is("=>") {
				name = p.label()
				p.next()
			}
			in.Call.Names, in.Values = append(in.Call.Names, name), append(in.Values, p.gather(p.expression))
		})
	}
	if p.expect(")"); p.accept("as") || p.isName() && p.class() == anyUse {
		p.label()
	}
	return &in
}
