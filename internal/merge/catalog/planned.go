package catalog

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A foreign key's test is a query on its parent, and an update or a guard is one on the table itself. The planner simplifies the
// indexes, partition keys, checks and statistics of what a query reads, and so runs functions that no row does.

// PlannedAsk lists what such expressions use, or returns nil if that is all built in.
func (t *Table) PlannedAsk() *Ask {
	if len(t.Planned) == 0 {
		return nil
	}
	ask := &Ask{Casts: t.Casts}
	for _, e := range t.Planned {
		ask.Calls, ask.Types = append(ask.Calls, e.Calls...), append(ask.Types, e.Casts...)
	}
	ask.Calls, ask.Types = slices.Compact(slices.Sorted(slices.Values(ask.Calls))), slices.Compact(slices.Sorted(slices.Values(ask.Types)))
	return ask
}

// ProvePlanned is for the answer to PlannedAsk. It gives t an obstacle unless all that the planner may run only computes, which is so while the condition holds.
func (n *Names) ProvePlanned(s Server, t *Table, d sqltext.Dialect) (condition string, err error) {
	simplified := slices.Clone(t.Planned)
	for _, oid := range slices.Sorted(maps.Keys(n.Types)) {
		simplified = append(simplified, n.Types[oid].Rules...)
	}
	if i := slices.IndexFunc(simplified, func(e Expression) bool { return e.Styled }); i >= 0 {
		t.Obstacles = append(slices.Clip(t.Obstacles), "the planner may compute a constant under one client's settings when it reads "+simplified[i].Place)
	}
	run := &Names{}
	var places []string
	for _, f := range n.Functions {
		if i := slices.IndexFunc(simplified, f.runsIn); i >= 0 && f.Stored {
			run.Functions, places = append(run.Functions, f), append(places, simplified[i].Place)
		}
	}
	if condition, err = run.Prove(s, &Ask{}, new(*t), 0, d); err != nil {
		return "", err
	}
	for i, f := range run.Functions {
		if !f.onlyComputes() {
			t.Obstacles = append(slices.Clip(t.Obstacles), fmt.Sprintf("the planner may run function %s when it reads %s", f.Name, places[i]))
		}
	}
	return condition, nil
}

// runsIn reports whether simplifying e may run code of f's that is not built in.
func (f Function) runsIn(e Expression) bool {
	switch {
	case f.BuiltIn || !slices.Contains(e.Calls, f.OID):
		return false
	case f.Inlined || f.ComputesDefault:
		return true
	case f.Native:
		return f.Volatility == Immutable && slices.Contains(e.Folded, f.OID)
	}
	return f.Volatility == Immutable && slices.Contains(e.Foldable, f.OID)
}

func (f Function) onlyComputes() bool {
	k := f.Work
	if k == nil || k.Refusal.Why != "" || f.ComputesDefault {
		return false
	}
	keeps := k.Kinds.Has(plain.KeepsTypes) || k.Has(plain.Folds) || k.Has(plain.HoldsStyle) && !f.Inlined // and no flush would tell the backend's next user
	return !keeps && !k.Leaves() && !k.Has(plain.Executes) && len(k.Locals) == 0 && len(k.Relations) == 0 && !f.Acts()
}
