package plan

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
)

const hintResult = "Write the constant's result in its place."

// vetKept refuses what a backend keeps until it closes, however it has changed. Only sessions follow that.
func (b *builder) vetKept() {
	for _, e := range b.rules() {
		if e.KeepsStyle() || e.Styled && strings.Contains(e.Place, " of domain ") {
			b.note(refuse(hintResult, "%s computes a constant that may depend on a setting, and a backend keeps it for all clients", e.Place))
		}
	}
	for _, f := range b.Names.Functions {
		if f.Extension == "postgis" && f.Name == "st_transform" {
			b.note(refuse("Transform the value beforehand.", "it calls ST_Transform, whose projections a backend keeps"))
		}
		keeps := func(e catalog.Expression) bool {
			return (f.Inlined || f.ComputesDefault) && slices.Contains(decimal(e.Calls), f.Asked) || f.Volatility == catalog.Immutable && slices.Contains(decimal(e.Folded), f.Asked)
		}
		for _, e := range b.Table.Expressions {
			if f.Coded && keeps(e) && (strings.HasPrefix(e.Place, "index ") || e.Place == "the partition key") {
				b.note(refuse("Write the function in PL/pgSQL, or its expression in its place.", "%s calls function %s, whose body a backend keeps", e.Place, f.Name))
			}
		}
		keepsOrDrops := func(e catalog.Expression) bool {
			return keeps(e) || e.Null && slices.Contains(decimal(e.Calls), f.Asked)
		}
		for _, t := range b.Names.Types {
			if f.Coded && slices.ContainsFunc(t.Rules, keepsOrDrops) {
				b.note(refuse("Write the function's expression in its place.", "a domain's check calls function %s, whose body a backend keeps", f.Name))
				break
			}
		}
	}
}
