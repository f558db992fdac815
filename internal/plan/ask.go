package plan

import (
	"slices"
	"strings"

	"pgcarpool/internal/catalog"
	"pgcarpool/internal/sqltext"
)

// Ask lists the names and types that Build needs resolved.
func Ask(insert *sqltext.Insert, params []uint32, table *catalog.Table) *catalog.Ask {
	ask := &catalog.Ask{Types: slices.Clone(params)}
	for _, c := range table.Columns {
		ask.Types = append(ask.Types, c.Type)
	}
	for _, e := range table.Expressions {
		ask.Calls, ask.Types = append(ask.Calls, e.Calls...), append(ask.Types, e.Casts...)
	}
	slices.Sort(ask.Calls)
	ask.Calls = slices.Compact(ask.Calls)
	for _, e := range slices.Concat(insert.Values, tail(insert)) {
		ask.Functions = append(ask.Functions, e.Funcs...)
		ask.Operators = append(ask.Operators, e.Operators...)
		ask.Sequences = append(ask.Sequences, e.Sequences...)
		ask.TypeNames = append(ask.TypeNames, typeNames(e)...)
	}
	ask.Strings = slices.ContainsFunc(tail(insert), func(e sqltext.Expr) bool {
		return strings.Contains(e.SQL(func(int) string { return "" }), "'")
	})
	return ask
}

// typeNames lists the types that e may cast to. A cast can be written as a call.
func typeNames(e sqltext.Expr) (names []string) {
	for _, f := range e.Funcs {
		names = append(names, f.String())
	}
	for _, t := range e.Types {
		names = append(names, t.SQL)
	}
	return names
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
