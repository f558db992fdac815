package plan

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// buildConflict writes the client's ON CONFLICT clause, and finds the keys.
func (b *builder) buildConflict() {
	p, conflict := &b.plan, b.Insert.Conflict
	if conflict == nil {
		b.addTableKeys()
		b.addParents()
		return
	}
	if len(conflict.Target.Params) > 0 {
		b.note(refuse("Write the constant there.", "the conflict target has a parameter"))
		return
	}
	key := b.conflictKey()
	if len(key) == 0 {
		b.addTableKeys()
	} else if slots, ok := b.slotsOf(key); ok {
		p.Keys = [][]int{slots}
	}
	p.LooseKeys = slices.ContainsFunc(b.row, func(c *column) bool {
		inAnyKey := slices.ContainsFunc(b.Table.Keys, func(k catalog.Key) bool { return slices.Contains(k.Columns, c.Name) })
		return (slices.Contains(key, c.Name) || len(key) == 0 && inAnyKey) && (!b.equalIsSame(c) || !c.direct && !c.fresh && len(c.slots) > 0 || c.Generated)
	})
	p.arbiter = "ON CONFLICT " + conflict.Target.SQL(nil)
	if !conflict.Update {
		// Rows of concurrent flushes have the same time more often than rows that run alone.
		p.SkipIsAnswer = !slices.ContainsFunc(b.Table.Keys, func(k catalog.Key) bool { return b.timed(k.Columns) })
		p.Conflict, p.conflict = DoNothing, p.arbiter+" DO NOTHING"
		return
	}
	b.vetAssigned(key)
	if conflict.Columns != nil || conflict.Constraint != "" { // or else key has the columns of a condition too
		b.noteExactKey(key, b.assignedColumns())
	}
	if b.timed(key) {
		b.note(refuse("Send the time as a parameter.", "the conflict key depends on the row's time, which another client's row may have too"))
	}
	p.Conflict, p.conflict = DoUpdate, p.arbiter+" DO UPDATE SET "+b.updateAction()
	b.markComputedTimes()
	p.SkipIsAnswer = b.skipIsAnswer()
}

func (b *builder) assignedColumns() (names []string) {
	for _, a := range b.Insert.Conflict.Set {
		names = append(names, a.Column)
	}
	return names
}

// skipIsAnswer gives SkipIsAnswer for a statement that updates.
func (b *builder) skipIsAnswer() bool {
	where := b.Insert.Conflict.Where
	return where == nil || !b.sharesTime && !b.plan.OncePerKey || !b.comparesTimes(*where)
}

// comparesTimes reports whether a condition could decline a row because another has had the same time.
func (b *builder) comparesTimes(where sqltext.Expr) bool {
	_, readsClock := b.withRowTime(where.SQL(slotSQL))
	return readsClock || b.callsShared(funcNames(where)) || slices.ContainsFunc(where.Columns, func(ref sqltext.ColumnRef) bool {
		assigned := func(a sqltext.Assignment) bool {
			_, timed := b.withRowTime(a.Value.SQL(slotSQL))
			fromTimed := func(from sqltext.ColumnRef) bool { return b.columns[from.Name] == nil || b.timed([]string{from.Name}) }
			return a.Column == ref.Name && (timed || b.callsShared(funcNames(a.Value)) || a.Value.Default || slices.ContainsFunc(a.Value.Columns, fromTimed))
		}
		c := b.columns[ref.Name] // nil for xmin and the like
		return c == nil || c.Generated || c.timed || slices.ContainsFunc(b.Insert.Conflict.Set, assigned)
	})
}

// addTableKeys lists each plain key that is not new for every row.
func (b *builder) addTableKeys() {
	for _, key := range b.Table.Keys {
		slots, ok := b.slotsOf(b.inTableOrder(key.Columns))
		if ok && key.Plain && !slices.ContainsFunc(b.plan.Keys, func(k []int) bool { return slices.Equal(k, slots) }) {
			b.plan.Keys = append(b.plan.Keys, slots)
		}
	}
}

// conflictKey returns the columns that the conflict target reads.
func (b *builder) conflictKey() []string {
	conflict := b.Insert.Conflict
	key := slices.Clone(conflict.Columns)
	for _, ref := range conflict.Target.Columns {
		key = append(key, ref.Name)
	}
	for _, k := range b.Table.Keys {
		if conflict.Constraint != "" && k.Constraint == conflict.Constraint {
			key = append(key, k.Columns...)
		}
	}
	return b.inTableOrder(key)
}

// inTableOrder sorts columns, so that every statement gives the same key the same hash.
func (b *builder) inTableOrder(names []string) (ordered []string) {
	for _, c := range b.row {
		if slices.Contains(names, c.Name) {
			ordered = append(ordered, c.Name)
		}
	}
	return ordered
}

// slotsOf returns the slots that decide the columns' values, or false if something else does too.
func (b *builder) slotsOf(names []string) (slots []int, ok bool) {
	for _, name := range names {
		c := b.columns[name]
		if c.fresh || c.timed || c.Generated {
			return nil, false
		}
		slots = append(slots, c.slots...)
	}
	return slots, true
}

// orderKey sets KeyOrder.
func (b *builder) orderKey() {
	p := &b.plan
	if len(p.Keys) == 0 {
		return
	}
	p.KeyOrder = p.Keys[0]
	for _, key := range b.Table.Keys {
		if slots, ok := b.slotsOf(b.inTableOrder(key.Columns)); ok && slices.Equal(slots, p.Keys[0]) {
			p.KeyOrder, _ = b.slotsOf(key.Columns)
			return
		}
	}
}

func (b *builder) searchedSlots() (slots []int) {
	if b.plan.OwnOnly {
		return nil
	}
	add := func(c *column) {
		if c.direct && !slices.Contains(slots, c.slots[0]) {
			slots = append(slots, c.slots[0])
		}
	}
	for _, number := range b.Table.Indexed {
		if i := slices.IndexFunc(b.row, func(c *column) bool { return c.Number == number }); i >= 0 {
			add(b.row[i])
		}
	}
	for _, key := range b.Table.ForeignKeys {
		add(b.columns[key.Columns[0]])
	}
	return slots
}

// arbitrates reports whether a row that repeats a key is the business of the statement's conflict clause, if it has one.
func (b *builder) arbitrates(key catalog.Key) bool {
	if b.Insert.Conflict == nil {
		return true
	}
	target := b.conflictKey()
	return len(target) == 0 || slices.Equal(target, b.inTableOrder(key.Columns))
}
