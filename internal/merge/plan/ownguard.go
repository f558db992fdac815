package plan

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A bad row with a statement of its own wastes the work of all those ahead of it. So updates and calls have guards too,
// for the values that they are likely to store. Those run over arrays, before the first row.

// ScreensFirst reports whether each row needs a statement of its own, although guards can read it from arrays.
func (p *Plan) ScreensFirst() bool {
	return p.OwnOnly && (p.Keyed() || p.Code != nil) && p.Guards&Conditional != 0
}

// guardsOn returns a builder for the guards of a row of t, in which only some columns are known.
func (b *builder) guardsOn(t *catalog.Table, known map[string]*column) *builder {
	g := &builder{Input: b.Input, columns: map[string]*column{}, plan: Plan{Table: t, Slots: b.plan.Slots}, binding: b.binding}
	g.Table, g.Bounds = t, ""
	for i := range t.Columns {
		c := &column{Column: &t.Columns[i], base: baseType{Type: new(catalog.Type)}, fresh: true}
		if from := known[c.Name]; from != nil && b.Names.Types[c.Type] != nil {
			c.base, c.sql, c.slots, c.direct, c.listed, c.fresh = b.baseOf(c.Type, c.Modifier), from.sql, from.slots, from.direct, true, false
			b.binding.Sources[c.slots[0]].Required = c.NotNull || c.base.notNull
		}
		g.row, g.columns[c.Name] = append(g.row, c), c
	}
	return g
}

// buildKeyedGuards tests the parameters that SET assigns as they are.
func (b *builder) buildKeyedGuards() {
	known := map[string]*column{}
	for name, slot := range b.assignedSlots {
		if !b.columns[name].changed {
			known[name] = &column{sql: slotSQL(slot), slots: []int{slot}, direct: true}
		}
	}
	facts := *b.Table
	facts.Keys = nil // a row may be given the key that it has
	b.adoptGuards(b.guardsOn(&facts, known))
}

// buildCallGuards tests the arguments that the function's first insert stores as they are.
func (b *builder) buildCallGuards() {
	i := slices.IndexFunc(b.Names.Functions, func(f catalog.Function) bool { return f.Asked == b.Insert.Table.Name })
	if len(b.refusals) > 0 || b.Names.Functions[i].Work.Stores == nil {
		return
	}
	work, facts := b.Names.Functions[i].Work, catalog.Table{}
	for _, t := range work.Tables {
		if t.Inserts && t.Name == work.Stores.Table {
			facts = *b.Names.Reached[t.OID]
		}
	}
	known := map[string]*column{}
	for name, argument := range work.Stores.Columns {
		for at, given := range b.Insert.Call.Names {
			c, meant := facts.Column(name), given == "" && at == argument.Place || given != "" && given == argument.Name
			if meant && b.Insert.Values[at].Plain != nil && c != nil && c.Type < catalog.FirstUserOID {
				known[name] = b.row[at]
			}
		}
	}
	if work.Has(plain.Conflicts) {
		facts.Keys = nil
	}
	if slices.ContainsFunc(facts.Expressions, func(e catalog.Expression) bool { return strings.HasPrefix(e.Place, "constraint ") && mayAct(e, work) }) {
		facts.Checks = nil
	}
	g := b.guardsOn(&facts, known)
	g.addTableKeys()
	b.plan.Keys = g.plan.Keys
	b.adoptGuards(g)
}

// mayAct reports whether an expression that a function reaches may do more than compute. A guard would do that again.
func mayAct(e catalog.Expression, work *plain.Work) bool {
	unproved := func(oid uint32) bool {
		return oid >= catalog.FirstUserOID || oid == catalog.NextvalOID ||
			slices.ContainsFunc(work.Calls, func(c plain.Call) bool { return c.OID == oid && catalog.Called(c).Effect() != catalog.Pure })
	}
	return e.Unknown != "" || e.RowOperator || slices.ContainsFunc(e.Calls, unproved) ||
		slices.ContainsFunc(e.Casts, func(oid uint32) bool { return oid >= catalog.FirstUserOID })
}

func (b *builder) adoptGuards(g *builder) {
	if len(b.refusals) == 0 {
		g.buildGuards()
		b.plan.Guards, b.plan.conditions, b.plan.Trial = g.plan.Guards&^GuardUnique, g.plan.conditions, g.plan.Trial
		b.plan.Parents = g.plan.Parents
	}
}
