package plan

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
)

func TestOnlyTheKeysThatAnErrorMayMeanAreProbed(t *testing.T) {
	p := insert{row: "(flow, seq, note) VALUES ($1, $2, $3)", params: []uint32{text, integer, text}, alter: func(t *catalog.Table) {
		t.Keys = append(t.Keys, catalog.Key{Constraint: "noted", Columns: []string{"note"}, Plain: true, Exact: true})
	}}.plan(t)
	for name, want := range map[string][2]bool{"natural": {true, false}, "noted": {false, true}, "a partition's": {true, true}, "": {true, true}} {
		keys := p.KeysNamed(name)
		sql, reads := p.Probing(keys).ScreenSQL(GuardKeys)
		for what, got := range map[string][2]bool{
			"claims": {keys.Has(0), keys.Has(1)}, "reads": {reads[0], reads[2]}, "probes": {strings.Contains(sql, `"flow"`), strings.Contains(sql, `"note"`)},
		} {
			if got != want {
				t.Errorf("%q: its %s are %v", name, what, got)
			}
		}
	}
}
