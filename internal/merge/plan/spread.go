package plan

import "github.com/pgcarpool/pgcarpool/internal/merge/catalog"

// Spread is a table of which each row may reach another partition.
type Spread struct {
	OID        uint32
	Partitions int
	Locks      int // that one of those takes, with its indexes
}

// noteSpreads covers the statement's own table, and all that it or its functions look up or write.
func (b *builder) noteSpreads() {
	note := func(t *catalog.Table) {
		if t.Scatters {
			b.plan.Spreads = append(b.plan.Spreads, Spread{t.OID, len(t.Members), 1 + t.MostIndexes})
		}
	}
	note(b.Table)
	for oid, t := range b.Names.Reached {
		if oid != b.Table.OID {
			note(t)
		}
	}
}
