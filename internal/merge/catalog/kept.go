package catalog

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// Kept is something for which a backend keeps plans of code: a function, or a relation's triggers. A trigger's function has
// other plans for each trigger. So two statements can meet each other's plans only if they have a Kept in common.
type Kept struct {
	OID      uint32
	Function bool
}

// noteKept fills in t.Kept and t.Setup, for the verdicts on its statement's functions.
func (n *Names) noteKept(t *Table, verdicts []*plain.Verdict) {
	kept, setups := map[Kept]bool{}, map[string]bool{}
	for _, v := range verdicts {
		for f := range v.Definitions() {
			if f.Result != triggerOID {
				kept[Kept{f.OID, true}] = true
			}
			if f.Definer != "" || len(f.Settings) > 0 {
				setups[fmt.Sprintf("%q%q", f.Definer, f.Settings)] = true
			}
		}
	}
	for _, table := range append(slices.Collect(maps.Values(n.Reached)), t) {
		for i := 0; len(table.Triggers) > 0 && i < len(table.Members); i++ {
			kept[Kept{OID: table.Members[i]}] = true
		}
	}
	t.Kept, t.Setup = slices.Collect(maps.Keys(kept)), fmt.Sprint(slices.Sorted(maps.Keys(setups)))
}
