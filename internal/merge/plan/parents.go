package plan

import (
	"fmt"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
)

// addParents lists the slots that decide a plain insert's parents. A row with a conflict clause may not need its own.
func (b *builder) addParents() {
	for _, key := range b.Table.ForeignKeys {
		for _, name := range key.Columns {
			b.plan.ParentSlots = append(b.plan.ParentSlots, b.columns[name].slots...)
		}
	}
}

// unlessKnown lets a row skip the test that its parent exists.
func (b *builder) unlessKnown(key catalog.ForeignKey, exists string) string {
	const bits = 31
	p := &b.plan
	slots, decided := b.slotsOf(key.Columns)
	if !decided || len(slots) == 0 || len(p.Parents) == bits {
		return exists
	}
	p.Parents = append(p.Parents, slots)
	return fmt.Sprintf("(pg_catalog.int4and(u.known, %d)::pg_catalog.bool OR %s)", 1<<(len(p.Parents)-1), exists)
}
