package sqltext

import (
	"slices"
	"strconv"
)

// Verb is what a statement does to its table.
type Verb uint8

// The verbs.
const (
	Inserts Verb = iota
	Updates
	Deletes
	Calls // see Invocation
)

// Head returns the words that come before the table.
func (v Verb) Head() string {
	return [...]string{"INSERT INTO ", "UPDATE ", "DELETE FROM ", "SELECT "}[v]
}

var tags = [...][2]string{{"INSERT 0 0", "INSERT 0 1"}, {"UPDATE 0", "UPDATE 1"}, {"DELETE 0", "DELETE 1"}, {"SELECT 0", "SELECT 1"}}

// Tag returns the command tag. Only an INSERT has a count above 1.
func (v Verb) Tag(count int) string {
	if count > 1 {
		return "INSERT 0 " + strconv.Itoa(count)
	}
	return tags[v][count]
}

// Equality is a condition column = value that a whole WHERE implies.
type Equality struct {
	Column string
	Value  *Plain
}

// TargetOf returns the table of an UPDATE or DELETE, or else the one behind a statement's first INSERT INTO.
func TargetOf(sql []byte, d Dialect) (verb Verb, name Name) {
	c := newCursor(sql, d)
	if verb = c.acceptChange(); verb == Inserts {
		for c.tok.Kind != EOF && !c.accept("insert", "into") {
			c.next()
		}
	}
	c.accept("only")
	for more := true; more; more = c.accept(".") {
		name.Schema = name.Name
		name.Name, _ = c.lex.Ident(c.tok)
		c.next()
	}
	return verb, name
}

func (c *cursor) acceptChange() Verb {
	switch {
	case c.accept("update"):
		return Updates
	case c.accept("delete", "from"):
		return Deletes
	}
	return Inserts
}

// HintKey is the remedy for an UPDATE or DELETE that may find several rows.
const HintKey = "Change one row, with WHERE column = value for each column of a unique key."

var (
	errNoWhere = &Unsupported{"the statement has no WHERE", HintKey}
	errJoins   = &Unsupported{"the statement has FROM or USING", "Look the values up in the application, and send them."}
	errOnly    = &Unsupported{"the statement has ONLY", "Leave that word out."}
)

// change lifts an UPDATE or DELETE, up to its RETURNING.
func (w *lifter) change() {
	if !w.copyAll("update") {
		w.copy()
		w.expect("from")
	}
	if w.is("only") {
		w.fail(errOnly)
	}
	if w.name(); w.copyAll("as") || w.isName() && !w.isAny("set", "where", "using", "returning") {
		w.name()
	}
	for more := w.copyAll("set"); more; more = w.copyAll(",") {
		w.assignment()
	}
	switch {
	case w.isAny("from", "using"):
		w.fail(errJoins)
	case !w.copyAll("where"):
		w.fail(errNoWhere)
	}
	w.expression(false)
}

// change parses an UPDATE or DELETE.
func (p *parser) change() *Insert {
	in := Insert{Verb: p.acceptChange(), Conflict: &Conflict{Update: true}}
	p.clause = "the statement"
	in.Table = p.tableName()
	if p.accept("as") || p.isColumnName() && !p.is("set") {
		in.Alias = p.columnName()
	}
	if in.Verb == Updates {
		p.expect("set")
		p.clause = "SET"
		p.list(func() { in.Conflict.Set = append(in.Conflict.Set, p.assignment()) })
	}
	p.expect("where")
	p.clause = "WHERE"
	in.Conflict.Where = new(p.gather(func() *term {
		t := p.expression()
		if in.Equal = t.equalities(); t.computesOnColumn() {
			// Which rows such a part meets, and fails on, depends on the server's plan.
			p.refuse("Compare each column as it is: n >= $1, and not n - $1 >= 0.", "WHERE computes with a column")
		}
		return t
	}))
	in.Returning = p.returning()
	return &in
}

func (t *term) computesOnColumn() bool {
	return t.hasColumn && t.column == nil && (t.kind == computed || slices.ContainsFunc(t.operands, (*term).computesOnColumn))
}

func (t *term) equalities() (all []Equality) {
	for i, o := range t.operands {
		switch {
		case t.isAnd:
			all = append(all, o.equalities()...)
		case t.isEquality && o.column != nil && t.operands[1-i].plain != nil:
			all = append(all, Equality{o.column.Name, t.operands[1-i].plain})
		}
	}
	return all
}
