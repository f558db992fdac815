package plain

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// Assignment is a place at which a trigger gives a column of its row a value.
type Assignment struct {
	To     string   // or AllColumns
	From   []string // the row's columns that the value may be made of
	Calls  []string // the names of the functions that it may be made by, and of those that they call
	Partly bool     // it may be made of only some of those
	Opaque bool     // it may also be made of anything else

	local     bool // To is a variable
	variables []string
}

// maxAssignments bounds the work of completeAssignments.
const maxAssignments = 256

// noteAssignment takes a target, and its source.
func (p *program) noteAssignment(a Assignment, c cursor) {
	if p.detail == nil || p.detail.row == nil {
		return
	}
	a.Opaque, a.Partly = a.Opaque || c.is("?"), a.Partly || mayLeaveOut(p.fallbackOf(a, c))
	for !c.done() {
		name := variableAt(&c)
		switch parts := c.takeName(); {
		case parts == nil:
			c.advance()
		case c.is("("):
			include(&a.Calls, parts[len(parts)-1])
		case len(parts) > 1 && p.isRow(name):
			include(&a.From, parts[1])
		case p.isRow(name):
			a.Opaque = a.Opaque || a.To != AllColumns
		case len(parts) > 1 && slices.Contains(p.vars.labels, name):
			a.Opaque = true
		case p.vars.find(name) != nil:
			include(&a.variables, name)
		}
	}
	if p.assignments = append(p.assignments, a); len(p.assignments) > maxAssignments {
		p.assignments = []Assignment{{To: AllColumns, Opaque: true}}
	}
}

// fallbackOf returns x for coalesce(NEW.column, x), which only fills that column if it is NULL. Otherwise it returns the whole source.
func (p *program) fallbackOf(a Assignment, source cursor) cursor {
	c := source
	if a.local || !c.take("coalesce") {
		return source
	}
	inside, _ := c.takeBrackets("(", ")")
	if items, _ := inside.split(","); c.done() && len(items) == 2 {
		if parts := items[0].takeName(); items[0].done() && len(parts) == 2 && p.isRow(parts[0]) && parts[1] == a.To {
			return items[1]
		}
	}
	return source
}

// mayLeaveOut reports whether an expression chooses among its parts, or cuts them.
func mayLeaveOut(c cursor) bool {
	return c.hasAny(choosers...) || c.hasAny("case", "where", "%", "/", "&", ">>", "mod", "div", "left", "right", "substr", "substring", "split_part")
}

// noteAlias takes two names of one variable.
func (p *program) noteAlias(one, other string) {
	if p.detail != nil && p.detail.row != nil {
		p.assignments = append(p.assignments,
			Assignment{To: one, local: true, variables: []string{other}}, Assignment{To: other, local: true, variables: []string{one}})
	}
}

// noteCallees takes some code of the function that is being followed.
func (w *walk) noteCallees(f *facts) {
	k := w.work
	if k.within == nil || k.within == someCaller {
		return
	}
	callees := k.callees[k.within.Name]
	note := func(key catalog.Key) {
		if o := w.objects[key]; o != nil {
			for _, callee := range o.functions {
				include(&callees, callee.Name)
			}
		}
	}
	for _, c := range f.calls {
		note(c.key)
	}
	for _, key := range f.keys {
		if f.refs[key].has(invoke | field) {
			note(key)
		}
	}
	k.callees[k.within.Name] = callees
}

// completeAssignments leaves those to columns, with all that their variables may hold and that their functions call.
func (k *Work) completeAssignments() {
	all := k.Assignments
	k.Assignments = nil
	for _, a := range all {
		if a.local {
			continue
		}
		a.From, a.Calls, a.variables = slices.Clone(a.From), slices.Clone(a.Calls), slices.Clone(a.variables)
		for next := 0; next < len(a.variables); next++ { //nolint:intrange // the list grows
			for _, held := range all {
				if held.local && held.To == a.variables[next] {
					include(&a.From, held.From...)
					include(&a.Calls, held.Calls...)
					include(&a.variables, held.variables...)
					a.Partly, a.Opaque = true, a.Opaque || held.Opaque
				}
			}
		}
		helps := func(name string) bool { return k.callees[name] != nil }
		if slices.ContainsFunc(a.Calls, helps) && slices.ContainsFunc(a.From, func(name string) bool { return name != a.To }) {
			a.Partly = true // a helper may choose by what it is given
		}
		for next := 0; next < len(a.Calls); next++ { //nolint:intrange // the list grows
			include(&a.Calls, k.callees[a.Calls[next]]...)
		}
		k.Assignments = append(k.Assignments, a)
	}
}
