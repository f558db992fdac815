package plan

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// Ask lists the names and types that Build needs resolved.
func Ask(insert *sqltext.Insert, params []uint32, table *catalog.Table) *catalog.Ask {
	ask := &catalog.Ask{Types: slices.Clone(params), Casts: table.Casts, Table: table.OID}
	for _, c := range table.Columns {
		ask.Types = append(ask.Types, c.Type)
	}
	for _, e := range table.Expressions {
		ask.Calls, ask.Types = append(ask.Calls, e.Calls...), append(ask.Types, e.Casts...)
	}
	for _, t := range table.Fired(Events(insert)) {
		ask.Calls, ask.Types = slices.Concat(ask.Calls, t.When.Calls, []uint32{t.Function}), append(ask.Types, t.When.Casts...)
	}
	slices.Sort(ask.Calls)
	ask.Calls = slices.Compact(ask.Calls)
	for _, e := range slices.Concat(insert.Values, tail(insert), []sqltext.Expr{insert.Source, insert.With}) {
		ask.Add(e)
	}
	ask.Types = slices.Compact(slices.Sorted(slices.Values(ask.Types))) // so that a table's forms ask alike
	if insert.Call != nil {
		ask.Functions = append(ask.Functions, insert.Table)
	}
	if insert.Conflict != nil {
		ask.Constraint = insert.Conflict.Constraint
	}
	ask.Strings = slices.ContainsFunc(tail(insert), func(e sqltext.Expr) bool {
		return strings.Contains(e.SQL(func(int) string { return "" }), "'")
	})
	// A plan may spell a default out. The server then looks its labels and functions up by name, which it would not alone.
	for i, e := range table.Expressions {
		if e.Column == 0 {
			continue
		}
		ask.Strings = ask.Strings || slices.ContainsFunc(e.Casts, func(oid uint32) bool { return oid >= catalog.FirstUserOID })
		if _, clocks := sqltext.ReplaceClock(e.Text, rowTime); clocks > 0 {
			ask.Spelled = append(ask.Spelled, askedBy(&table.Expressions[i])...)
			if at := slices.IndexFunc(table.Columns, func(c catalog.Column) bool { return c.Number == e.Column }); at >= 0 && strings.Contains(e.Text, ".") {
				ask.Qualified = append(ask.Qualified, &table.Columns[at])
			}
		}
	}
	return ask
}

// tail returns the expressions that follow VALUES.
func tail(insert *sqltext.Insert) []sqltext.Expr {
	exprs := slices.Clone(insert.Returning)
	if c := insert.Conflict; c != nil {
		exprs = append(exprs, c.Target)
		for _, a := range c.Set {
			exprs = append(exprs, a.Value)
		}
		if c.Where != nil {
			exprs = append(exprs, *c.Where)
		}
	}
	return exprs
}
