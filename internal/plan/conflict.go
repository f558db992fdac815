package plan

import (
	"slices"

	"pgcarpool/internal/catalog"
	"pgcarpool/internal/sqltext"
)

// buildConflict writes the client's ON CONFLICT clause for the batch.
func (b *builder) buildConflict() error {
	conflict := b.Insert.Conflict
	if conflict == nil {
		return nil
	}
	if len(conflict.Target.Params) > 0 {
		return refuse("Write the constant there.", "the conflict target has a parameter")
	}
	clause := "ON CONFLICT " + conflict.Target.SQL(nil)
	if !conflict.Update {
		// Rows that alone would differ in now() can collide in a batch.
		b.plan.SkipIsAnswer = !slices.ContainsFunc(b.Table.Keys, func(k catalog.Key) bool { return b.shared(k.Columns) })
		b.plan.conflict = clause + " DO NOTHING"
		return nil
	}
	if len(b.Table.UpdateObstacles) > 0 {
		return refuse("Plain inserts and DO NOTHING can merge on this table.", "%s", b.Table.UpdateObstacles[0])
	}
	b.plan.Upsert, b.plan.SkipIsAnswer = true, conflict.Where == nil || !b.readsSharedTime(*conflict.Where)
	if err := b.buildKey(b.conflictKey()); err != nil {
		return err
	}
	action, err := b.updateAction()
	b.plan.conflict = clause + " DO UPDATE SET " + action
	return err
}

// shared reports whether any of the columns may be equal for all rows of a
// batch only because they are in one transaction.
func (b *builder) shared(names []string) bool {
	for _, c := range b.row {
		// A generated column may depend on any other.
		dependsOnC := func(name string) bool { return name == c.Name || b.columns[name].Generated }
		if c.effect == catalog.Shared && slices.ContainsFunc(names, dependsOnC) {
			return true
		}
	}
	return false
}

// readsSharedTime reports whether an upsert's condition could decline a row only because a batch mate has the same now().
func (b *builder) readsSharedTime(where sqltext.Expr) bool {
	call := func(f sqltext.Name) bool {
		effect, _ := b.effect(f.Name)
		return effect == catalog.Shared
	}
	column := func(ref sqltext.ColumnRef) bool { return b.columns[ref.Name] == nil || b.shared([]string{ref.Name}) } // nil for xmin and *
	return slices.ContainsFunc(where.Funcs, call) || slices.ContainsFunc(where.Columns, column)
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
	// The table's order, so that every statement sorts the same keys alike.
	var ordered []string
	for _, c := range b.Table.Columns {
		if slices.Contains(key, c.Name) {
			ordered = append(ordered, c.Name)
		}
	}
	return ordered
}

// buildKey lists the slots of an upsert's key.
func (b *builder) buildKey(key []string) error {
	if b.shared(key) {
		return refuse("Send the time as a parameter.", "the conflict key depends on the transaction's time, which a batch shares")
	}
	b.plan.Key, b.plan.Keyed = b.slotsOf(key)
	return nil
}

// slotsOf returns the slots that decide the columns' values, or false if one is drawn or generated.
func (b *builder) slotsOf(names []string) (slots []int, ok bool) {
	for _, name := range names {
		c := b.columns[name]
		if c.effect == catalog.Fresh || c.Generated {
			return nil, false
		}
		slots = append(slots, c.slots...)
	}
	return slots, true
}
