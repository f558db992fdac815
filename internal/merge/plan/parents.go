package plan

// addParents lists the slots that decide a plain insert's parents. A row with a conflict clause may not need its own.
func (b *builder) addParents() {
	for _, key := range b.Table.ForeignKeys {
		for _, name := range key.Columns {
			b.plan.ParentSlots = append(b.plan.ParentSlots, b.columns[name].slots...)
		}
	}
}
