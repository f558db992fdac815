package plan

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// An UPDATE or DELETE by a unique key is planned as an upsert that inserts nothing. Each client has a statement of
// its own, since one that joined them would apply only one of a row's changes.

// Keyed reports whether p is the plan of one.
func (p *Plan) Keyed() bool { return p.Verb == sqltext.Updates || p.Verb == sqltext.Deletes }

// buildKeyed writes such a statement.
func (b *builder) buildKeyed() {
	p, verb := &b.plan, b.Insert.Verb
	for i := range b.Table.Columns {
		b.addColumn(i)
	}
	b.vetKeyed()
	p.Verb, p.Conflict, p.OwnOnly, p.Guards, p.target = verb, DoUpdate, true, GuardValues, b.targetSQL()
	if p.conflict = strings.TrimSpace(b.updateAction()); verb == sqltext.Updates {
		p.conflict = "SET " + p.conflict
	}
	b.markComputedTimes()
	p.SkipIsAnswer = b.skipIsAnswer()

	key := b.uniqueKey()
	if key == nil {
		b.note(refuse(sqltext.HintKey+" Give each value its column's type.", "WHERE does not name one row by a unique key"))
		return
	}
	p.Keys = [][]int{nil}
	for _, name := range key {
		if slices.Contains(b.assignedColumns(), name) {
			b.note(refuse("Leave that column out of SET.", "the statement changes column %s, by which it finds its row", name))
		}
		slot, err := b.keySlot(b.columns[name])
		b.note(err)
		b.columns[name].slots, p.Keys[0] = []int{slot}, append(p.Keys[0], slot)
	}
	b.vetAssigned(key)
	b.noteExactKey(key, b.assignedColumns())
}

func (b *builder) vetKeyed() {
	t, deletes := b.Table, b.Insert.Verb == sqltext.Deletes
	unless := func(obstacle bool, hint, reason string) {
		if obstacle {
			b.note(refuse(hint, "%s", reason))
		}
	}
	unless(t.OneSnapshot, "Set default_transaction_isolation to read committed for the clients that write.", "transactions are REPEATABLE READ")
	unless(t.HasChildren, "Use partitions in place of inheritance.", "other tables inherit from the table")
	unless(t.Deferred, "Make the foreign key INITIALLY IMMEDIATE.", "the table has a deferred constraint")
	unless(deletes && t.RowSecurity, "Mark the row with an UPDATE, and delete such rows in bulk.", "it deletes under row security")
	unless(deletes && slices.ContainsFunc(t.Columns, func(c catalog.Column) bool { return c.Referenced }),
		"Mark the row with an UPDATE, and delete such rows in bulk.", "it deletes from a table to which a foreign key points")
	for _, e := range tail(b.Insert) {
		unless(slices.ContainsFunc(e.Columns, func(ref sqltext.ColumnRef) bool { return ref.Name != "*" && slices.Contains(otherColumns, ref.Name) }),
			"Keep the row's version in a column of your own.", "the statement reads a system column")
	}
}

// uniqueKey returns the columns of a key that WHERE gives in full, or nil.
func (b *builder) uniqueKey() []string {
	open := func(name string) bool { return b.columns[name].Generated || b.keyValue(b.columns[name]) == nil }
	for _, k := range b.Table.Keys {
		if k.Plain && !slices.ContainsFunc(k.Columns, open) {
			return b.inTableOrder(k.Columns)
		}
	}
	return nil
}

// keyValue returns what WHERE holds c equal to, if they are compared as c's index compares.
func (b *builder) keyValue(c *column) *sqltext.Plain {
	for _, e := range b.Insert.Equal {
		typ := b.Params[e.Value.Param-1]
		for _, cast := range e.Value.Casts {
			typ = b.Names.TypeNames[cast.SQL]
		}
		if e.Column == c.Name && b.comparesAsIndex(c.Column, typ) {
			return e.Value
		}
	}
	return nil
}

// keySlot returns the slot by which rows are sorted. No statement reads a direct one: it gives a key the same hash however it is spelled.
func (b *builder) keySlot(c *column) (slot int, err error) {
	given := b.keyValue(c)
	if b.equalIsSame(c) {
		if slot, c.direct, err = b.directSlot(c, sqltext.Expr{Plain: given}); err != nil {
			return 0, err
		}
	}
	if !c.direct {
		b.plan.LooseKeys = true
		return b.ownTypeSlot(given.Param)
	}
	codec := &b.binding.Sources[slot].Codec
	codec.Modifier, codec.NotNull = -1, false // such a value only finds no row
	return slot, nil
}

// WitnessSQL returns the query that must follow each UPDATE, DELETE or INSERT .. FROM, if any. The statement itself may compute nothing
// if it finds no row. It takes the same parameters, of which only the slots marked in reads matter.
func (p *Plan) WitnessSQL() (sql string, reads []bool) {
	if !p.Keyed() && p.lookup == "" || len(p.witnesses) == 0 {
		return "", nil
	}
	sql, reads = "SELECT WHERE "+witnessed(p.witnesses), make([]bool, len(p.Slots))
	markSlots(sql, reads)
	return sql, reads
}
