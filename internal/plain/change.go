package plain

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// Change is an UPDATE of one table, or an upsert.
type Change struct {
	Upsert bool
	Equal  []Equality // of its WHERE, which is an AND; or of its conflict target, as far as is known
	Tests  bool       // that has more than those
	Sets   []string

	table catalog.Key
}

// Equality is a test of a column against a value that is the same for all rows, unless Variable is a column too.
type Equality struct {
	Column, Variable string
	Field            string // of the trigger's row, if it is the value
}

// noteChange takes a statement, if it updates. One that is not understood, or is inside another, leaves BlindUpdates.
func (s *scanner) noteChange(c cursor) {
	if s.detail == nil || !c.has("update") {
		return
	}
	change := Change{Upsert: c.take("insert", "into")}
	known := change.Upsert || c.take("update")
	c.take("only")
	name := c.takeName()
	head := c.takeUntil("set")
	own := variableAt(&head)
	if change.Upsert {
		change.Equal = s.conflictKey(head)
		known = !head.takeUntil("do").has("update")
	} else if head.take("as"); !head.done() {
		own = variableAt(&head)
	} else if name != nil {
		own = name[len(name)-1]
	}
	known = known && name != nil && c.take("set") && !c.has("update")
	items, _ := c.takeOperand("from", "where", "returning").split(",")
	for _, item := range items {
		known, change.Sets = known && item.atName(), append(change.Sets, variableAt(&item))
	}
	if !known || c.is("from") || !change.Upsert && !head.next().done() || slices.ContainsFunc(append(change.Sets, name...), hasHole) {
		s.traits |= BlindUpdates
		return
	}
	if change.table = keyOf(name); c.take("where") && !change.Upsert {
		where := c.takeOperand("returning")
		tests, _ := where.split("and")
		change.Equal = s.equalities(where, own)
		change.Tests = len(tests) > len(change.Equal)
	}
	s.changes = append(s.changes, change)
}

// conflictKey reads [AS alias] (columns) VALUES (..) ON CONFLICT (columns).
func (s *scanner) conflictKey(c cursor) (found []Equality) {
	columns, values := c.takeRow()
	c.take("on", "conflict")
	for _, key := range c.takeList() {
		at := slices.IndexFunc(columns, func(column cursor) bool { return variableAt(&column) == variableAt(&key) })
		if at < 0 || at >= len(values) {
			continue
		}
		if name := values[at].takeName(); len(name) == 2 && s.isRow(name[0]) && values[at].done() {
			found = append(found, Equality{Column: variableAt(&key), Field: name[1]})
		}
	}
	return found
}

// noteLookups takes each FROM table WHERE .. in a query, and returns where the tables' names begin.
func (s *scanner) noteLookups(c cursor) (starts []int) {
	for ; !c.done(); c.advance() {
		ahead := c
		if !ahead.take("from") {
			continue
		}
		start := ahead.tok.Start
		name := ahead.takeName()
		if name == nil || slices.ContainsFunc(name, hasHole) {
			continue
		}
		own := name[len(name)-1]
		if ahead.take("as"); ahead.atName() && !ahead.is("where") {
			own = variableAt(&ahead)
			ahead.advance()
		}
		if ahead.take("where") {
			where := ahead.takeOperand("order", "limit", "group", "having", "window", "union", "intersect", "except", "for", "on", "returning")
			starts, s.lookups = append(starts, start), append(s.lookups, Change{table: keyOf(name), Equal: s.equalities(where, own)})
		}
	}
	return starts
}

// equalities reads a condition on the table that is called own.
func (s *scanner) equalities(where cursor, own string) (found []Equality) {
	rest := where
	if rest.takeOperand("or", "between"); !rest.done() {
		return nil
	}
	tests, _ := where.split("and")
	for _, c := range tests {
		column := c.takeName()
		if len(column) == 2 && column[0] == own {
			column = column[1:]
		} else if len(column) != 1 || s.vars.find(column[0]) != nil {
			continue
		}
		if !c.take("=") {
			continue
		}
		e, constant := Equality{Column: column[0]}, isLiteral(c.tok) || c.tok.Kind == sqltext.Param
		switch value := c.takeName(); {
		case constant:
			c.advance()
		case len(value) == 1 && s.vars.find(value[0]) != nil:
			e.Variable = value[0]
		case len(value) != 2 || !s.isRow(value[0]) || value[0] == own:
			continue
		default:
			e.Field = value[1]
		}
		if c.done() {
			found = append(found, e)
		}
	}
	return found
}
