package plain

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
)

// Assignment is a place at which a trigger gives a column of its row a value.
type Assignment struct {
	To    string
	From  []string // the row's columns that the value names
	Calls []string // the names of the functions that it calls, and of those that they call
	Vague bool     // it may also be made of anything else, or of only some of those
}

// noteAssignment takes a source, which is shared if it has values for other targets too.
func (p *program) noteAssignment(to string, c cursor, shared bool) {
	a := Assignment{To: to, Vague: shared || c.done() || c.hasAny("?", "case", "where")}
	for !c.done() {
		name := variableAt(&c)
		switch parts := c.takeName(); {
		case parts == nil:
			c.advance()
		case c.is("("):
			include(&a.Calls, parts[len(parts)-1])
		case len(parts) > 1 && p.isRow(name):
			include(&a.From, parts[1])
		case p.vars.find(name) != nil, slices.Contains(p.vars.labels, name):
			a.Vague = true
		}
	}
	p.assignments = append(p.assignments, a)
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

// completeAssignments adds what their functions call.
func (k *Work) completeAssignments() {
	k.Assignments = slices.Clone(k.Assignments)
	for i := range k.Assignments {
		calls := slices.Clone(k.Assignments[i].Calls)
		for next := 0; next < len(calls); next++ {
			include(&calls, k.callees[calls[next]]...)
		}
		k.Assignments[i].Calls = calls
	}
}
