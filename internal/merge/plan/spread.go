package plan

import "github.com/pgcarpool/pgcarpool/internal/merge/catalog"

// Spread is a table of which each row may reach another partition.
type Spread struct {
	OID        uint32
	Partitions int
	Locks      int // that one of those takes, with its indexes
	// Periods says that they are ranges of the time in Slot.
	Periods bool
	Slot    int
}

// noteLocks covers the statement's own table, all that it or its functions look up or write, and their parents.
func (b *builder) noteLocks() {
	p := &b.plan
	note := func(t *catalog.Table) {
		if p.Locks += 1 + t.MostIndexes; t.Partitioned {
			p.Locks++
		}
		for _, k := range t.ForeignKeys {
			if p.Locks += 1 + k.ParentIndexes; k.ParentPartitions > 0 {
				p.Spreads = append(p.Spreads, Spread{OID: k.Parent, Partitions: k.ParentPartitions, Locks: 1 + k.ParentIndexes})
			}
		}
		for _, c := range t.Columns {
			p.Locks += len(c.Sequences)
		}
		if t.Scatters {
			p.Spreads = append(p.Spreads, Spread{OID: t.OID, Partitions: len(t.Members), Locks: 1 + t.MostIndexes})
		}
	}
	note(b.Table)
	for oid, t := range b.Names.Reached {
		if oid != b.Table.OID {
			note(t)
		}
	}
	for _, c := range b.row {
		if t := b.Table; !t.Scatters && c.Number == t.PartitionColumn && len(c.slots) > 0 {
			p.Spreads = append(p.Spreads, Spread{OID: t.OID, Partitions: len(t.Members), Locks: 1 + t.MostIndexes, Periods: true, Slot: c.slots[0]})
		}
	}
}
