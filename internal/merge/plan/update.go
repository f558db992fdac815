package plan

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// defaultCollation is the OID of the database's own collation.
const defaultCollation = 100

// updateAction writes what follows DO UPDATE SET.
func (b *builder) updateAction() string {
	var items []string
	for _, a := range b.Insert.Conflict.Set {
		c := b.columns[a.Column]
		if c == nil {
			b.note(refuse("Name the table's columns.", "%s is not a column", a.Column))
			continue
		}
		if c.Referenced && !b.leavesUnchanged(c, a.Value) {
			b.note(refuse("Leave that column out of SET.", "the upsert changes column %s, to which a foreign key points", c.Name))
		}
		sql, err := b.assignment(c, a.Value)
		b.note(err)
		c.set, b.plan.assigned = sql, append(b.plan.assigned, listed{name: sqltext.QuoteIdent(a.Column), sql: sql})
		items = append(items, sqltext.QuoteIdent(a.Column)+" = "+sql)
	}
	action := strings.Join(items, ", ")
	if where := b.Insert.Conflict.Where; where != nil {
		sql, _, err := b.tailExpression(*where, nil)
		b.note(err)
		action += " WHERE " + sql
	}
	return action
}

// assignment writes the value that SET gives a column.
func (b *builder) assignment(c *column, e sqltext.Expr) (string, error) {
	if e.Default {
		return b.defaultAssignment(c)
	}
	// EXCLUDED is the row as its triggers have left it.
	if own := c.given; e.Plain != nil && c.direct && len(b.triggers()) == 0 && own.Plain.Param == e.Plain.Param &&
		slices.Equal(b.castTypes(own.Plain.Casts), b.castTypes(e.Plain.Casts)) {
		return "EXCLUDED." + sqltext.QuoteIdent(c.Name), nil
	}
	if slot, ok, err := b.directSlot(c, e); ok || err != nil {
		if err != nil {
			return "", err
		}
		b.readInTail(slot)
		c.twin, b.assignedSlots[c.Name] = slot, slot
		b.binding.Sources[slot].Codec.NotNull = false // that is tested only if there is a conflict
		if !b.holdsAny(c, c.base.OID) {
			b.witnessAssignment(c, slotSQL(slot))
		}
		return slotSQL(slot), nil
	}
	if e.Junction && c.base.modifier >= 0 { // the word false may not fit
		return "", errCollapses
	}
	sql, timed, err := b.tailExpression(e, c)
	coarse := b.callsClock(c, funcNames(e)) // alone it is read under the row's lock, so a reader may round it
	timed = timed || coarse
	for _, ref := range e.Columns {
		if from := b.excluded(&ref); from != nil && from.timed {
			timed, coarse = true, coarse || from.coarse
		}
	}
	b.plan.OncePerKey, c.setToTime = b.plan.OncePerKey || coarse || timed && b.coarseTime(c, sql, &e), timed
	return sql, err
}

func (b *builder) defaultAssignment(c *column) (string, error) {
	def := b.Table.Default(c.Column)
	switch {
	case c.Identity != "":
		return "", refuse("Draw the value in VALUES.", "the upsert draws a new value for column %s", c.Name)
	case def == nil:
		return "DEFAULT", nil
	}
	if err := b.vetStored(def, 0); err != nil {
		return "", err
	}
	sql, spelled, err := b.defaultSQL(def)
	c.setToTime = b.readsClock(def) || b.callsClock(c, askedBy(def))
	b.plan.OncePerKey = b.plan.OncePerKey || b.callsClock(c, askedBy(def)) || c.setToTime && b.coarseTime(c, sql, nil)
	if !spelled {
		sql = "DEFAULT"
	}
	return sql, err
}

// tailExpression is expression for what follows VALUES.
func (b *builder) tailExpression(e sqltext.Expr, target *column) (sql string, timed bool, err error) {
	var slots []int
	sql, timed, err = b.expression(e, target, &slots)
	for _, slot := range slots {
		b.readInTail(slot)
	}
	return sql, timed, err
}

func (b *builder) readInTail(slot int) { b.plan.Slots[slot].lazy = true }

// leavesUnchanged recognises the upsert that sets a key column to itself.
func (b *builder) leavesUnchanged(c *column, e sqltext.Expr) bool {
	return slices.Contains(b.Insert.Conflict.Columns, c.Name) && e.Column != nil && e.Column.Name == c.Name &&
		(e.Column.Table != "excluded" || b.equalIsSame(c))
}

// sameIfEqual lists types whose equal values have the same bytes, unlike 1.0 and 1.00, or citext.
var sameIfEqual = []uint32{pgtype.UUIDOID, pgtype.TextOID, pgtype.VarcharOID, pgtype.ByteaOID, pgtype.DateOID, pgtype.TimestampOID, timestamptzOID}

// equalIsSame reports whether a key finds two of c's values equal only if a foreign key's action sees no change between them.
func (b *builder) equalIsSame(c *column) bool {
	ownEquality := func(k catalog.Key) bool { return !k.Plain && slices.Contains(k.Columns, c.Name) }
	return c.hasOneSpelling() && !slices.ContainsFunc(b.Table.Keys, ownEquality)
}

func (c *column) hasOneSpelling() bool {
	return (value.IsInteger(c.base.OID) || slices.Contains(sameIfEqual, c.base.OID)) && (c.Collation == 0 || c.Collation == defaultCollation)
}
