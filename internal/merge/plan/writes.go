package plan

import (
	"cmp"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A flush runs its rows' functions one after another, so each sees what it would if they had committed in that order.
// A function may append, and update a row by its key. For what it may read, see lookup.go.

// vetWrites checks what a function does with tables.
func (b *builder) vetWrites(work *plain.Work) error {
	code := b.plan.Code
	for _, t := range work.Tables {
		switch facts := b.Names.Reached[t.OID]; {
		case t.Deletes:
			return refuse("Delete in a statement of its own.", "%s deletes from %s", t.From, t.Name)
		case t.Reads && !b.SharesCall:
			return refuse(hintLookup, "%s reads %s", t.From, t.Name)
		case !t.Inserts && !t.Updates && (len(t.Lookups) == 0 || b.SharesCall):
		case facts == nil:
			return refuse("Use fewer.", "its functions may use more than %d tables", catalog.MaxReached)
		case len(t.Lookups) > 0 && !b.SharesCall:
			if err := b.vetRead(t.From, facts, t.Lookups); err != nil {
				return err
			} else if t.Inserts || t.Updates {
				code.Written = append(code.Written, t.OID)
			}
		default:
			if err := cmp.Or(b.vetWritten(t, facts), b.vetUpdated(work, t, facts)); err != nil {
				return err
			}
			code.Written = append(code.Written, t.OID)
		}
		if (t.Reads || t.Updates) && b.Table.OneSnapshot {
			return errOneSnapshot(t.From, t.Name)
		}
	}
	code.Skips = code.Skips || work.Has(plain.Conflicts)
	return nil
}

func errOneSnapshot(who, table string) error {
	return refuse("Set default_transaction_isolation to read committed for the clients that write.",
		"%s reads or updates %s, and transactions are REPEATABLE READ", who, table)
}

// vetWritten holds a table that a function writes to the rules for the statement's own. The proof has followed its expressions and triggers.
func (b *builder) vetWritten(t *plain.Table, facts *catalog.Table) error {
	if len(facts.Obstacles) > 0 {
		return Obstacles(facts.Obstacles)[0]
	}
	events := catalog.OnInsert
	if t.Updates {
		events |= catalog.OnUpdate | catalog.OnDelete
	}
	for _, trigger := range facts.Fired(events) {
		if trigger.Constraint {
			return errConstraintTrigger(facts, trigger)
		}
	}
	return nil
}

// vetUpdated admits counters: updates of one row each, which leave its keys alone.
func (b *builder) vetUpdated(work *plain.Work, t *plain.Table, facts *catalog.Table) error {
	if !t.Updates {
		return nil
	}
	const hint = "Write it as UPDATE .. WHERE key = NEW.column, or as an upsert, and leave the key alone."
	if code := b.plan.Code; code.Turn == 0 || t.OID < code.Turn {
		code.Turn = t.OID
	}
	switch {
	case facts.HasChildren:
		return refuse("Use partitions in place of inheritance.", "%s updates %s, from which other tables inherit", t.From, t.Name)
	case facts.Deferred:
		return refuse("Make the foreign key INITIALLY IMMEDIATE.", "%s updates %s, which has a deferred constraint", t.From, t.Name)
	case b.SharesCall:
		return nil
	case work.Has(plain.BlindUpdates):
		return refuse(hint, "%s updates rows other than by their key", work.Where[plain.BlindUpdates])
	}
	for _, change := range t.Changes {
		referenced := func(name string) bool { return facts.Column(name) != nil && facts.Column(name).Referenced }
		if !change.Upsert && !findsOneRow(change, facts) || slices.ContainsFunc(change.Sets, referenced) {
			return refuse(hint, "%s updates %s other than by its key", t.From, t.Name)
		}
	}
	return nil
}

func findsOneRow(change plain.Change, facts *catalog.Table) bool {
	free := func(name string) bool {
		return !slices.ContainsFunc(change.Equal, func(e plain.Equality) bool { return e.Column == name && facts.Column(e.Variable) == nil })
	}
	return slices.ContainsFunc(facts.Keys, func(k catalog.Key) bool { return k.Plain && !slices.ContainsFunc(k.Columns, free) })
}

// addTurnSlots finds the columns that are part of every key by which a trigger updates. A wrong one costs only waits.
func (b *builder) addTurnSlots() {
	var changes []plain.Change
	for _, work := range b.works {
		for _, t := range work.Tables {
			changes = append(changes, t.Changes...)
		}
	}
	for _, c := range b.row {
		lacks := func(change plain.Change) bool {
			return !slices.ContainsFunc(change.Equal, func(e plain.Equality) bool { return e.Field == c.Name })
		}
		if c.direct && len(changes) > 0 && !slices.ContainsFunc(changes, lacks) {
			b.plan.Code.TurnSlots = append(b.plan.Code.TurnSlots, c.slots...)
		}
	}
}

// notePartitions sets CustomPlans if a function or look-up may search a partitioned table. A generic plan would lock every partition.
func (b *builder) notePartitions() {
	for _, t := range b.Names.Reached {
		searched := t.Partitioned && (b.SharesCall || slices.Contains(b.plan.Code.Read, t.OID) || b.isUpdatedByCode(t))
		if searched || slices.ContainsFunc(t.ForeignKeys, func(k catalog.ForeignKey) bool { return k.ParentPartitions > 0 }) {
			b.plan.Code.CustomPlans = true
		}
	}
}
