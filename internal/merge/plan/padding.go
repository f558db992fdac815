package plan

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
)

// Many libraries leave a column out of an insert where they have no value for it, so one table gets dozens of lists of columns.
// A plan can pad its list: it gives such a column a slot, which each row fills with the constant that the default would give.
// Plans that are padded alike are equal, and their rows share a statement. See journal/one-statement-a-table.md.

// Columns is a set of a table's columns, by their numbers. It has room for the first 64.
type Columns uint64

// NoParam is the Param of a slot that pads. Each row carries its Default.
const NoParam = -1

func (c *column) bit() Columns { return 1 << (c.Number - 1) }

// pad gives a column that the statement leaves to its default a slot, if Input.Padded asks for that and it can have one.
func (b *builder) pad(c *column) (padded bool, err error) {
	if !b.mayPad(c) {
		return false, nil
	}
	codec := value.Codec{From: c.base.OID, To: b.valueType(c.base.Type), Modifier: c.base.modifier, NotNull: c.NotNull || c.base.notNull, UTF8: b.UTF8}
	cell := b.constantDefault(c, codec)
	if cell == nil {
		return false, nil
	} else if b.Padded&c.bit() == 0 {
		b.binding.Omitted |= c.bit()
		return false, nil
	}
	slot, err := b.addSlot(c.base.Type, Source{Param: NoParam, Codec: codec, Default: cell})
	c.listed, c.direct, c.slots, c.sql = true, true, []int{slot}, slotSQL(slot)
	return true, err
}

func (b *builder) mayPad(c *column) bool {
	if conflict := b.Insert.Conflict; conflict != nil {
		if conflict.Update || slices.ContainsFunc(b.Table.Keys, func(k catalog.Key) bool { return slices.Contains(k.Columns, c.Name) }) {
			return false
		}
	}
	restricted := b.innermost(c.base.Type).OID == pgtype.IntervalOID && c.base.modifier >= 0 // it reads a text in its own way
	return c.Insertable && !b.Table.ColumnGrants && !b.Insert.Select && !c.Generated && c.Identity == "" && !restricted && b.travels(c.base.Type)
}
