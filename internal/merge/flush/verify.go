package flush

import (
	"cmp"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Verify returns ErrStale unless t's facts hold now.
func (b *Backend) Verify(t *Table, now time.Duration) error {
	doubted, err := b.Doubted([]*Table{t}, now)
	if err != nil || len(doubted) == 0 {
		return err
	}
	if there := b.prepared[&t.check]; there != nil {
		there.stamp = nil
	}
	if failure := b.stamp(doubted, now); failure != nil {
		return failure.err
	}
	return nil
}

// changedAmong returns those of some tables whose facts are not shown to hold.
func (b *Backend) changedAmong(tables []*Table, now time.Duration) (changed []*Table) {
	doubted, _ := b.Doubted(tables, now) // it fails only if b is lost
	for _, t := range doubted {
		if !b.lost && b.Verify(t, now) != nil {
			changed = append(changed, t)
		}
	}
	for _, t := range tables {
		if !b.lost && !slices.Contains(doubted, t) {
			b.checked(t)
		}
	}
	return changed
}

// Confirm is Verify for a description. It waits, as long as a flush would, for the locks that a client's Parse would take.
func (b *Backend) Confirm(t *Table, now time.Duration) error {
	p := &b.program
	p.begin()
	p.awaitLocks(t)
	failure := p.runHarmless()
	if failure == nil {
		return b.Verify(t, now)
	} else if b.lost || wire.HasCode(failure.err, wire.CodeLockTimeout) {
		return failure.err
	}
	return cmp.Or(b.Verify(t, now), failure.err)
}

// awaitLocks comes first in a transaction, whose later statements then see all that the locks' last holders have done.
func (p *program) awaitLocks(tables ...*Table) {
	if slices.ContainsFunc(tables, func(t *Table) bool { return t.facts.OneSnapshot }) {
		p.call(&readCommitted)
	}
	for _, t := range tables {
		if t.locksSQL != "" {
			p.parseOnly(t.locksSQL)
		}
	}
}

// Unconfirmed is Doubted for descriptions. It returns the tables that need Confirm.
func (b *Backend) Unconfirmed(tables []*Table, now time.Duration) ([]*Table, error) {
	return b.doubted(tables, tables, now)
}

// Doubted checks tables together, and returns those that need Verify. The facts of the others hold now. It fails only if b is lost.
func (b *Backend) Doubted(tables []*Table, now time.Duration) ([]*Table, error) {
	return b.doubted(tables, nil, now)
}

func (b *Backend) doubted(tables, locked []*Table, now time.Duration) (doubted []*Table, err error) {
	isStamped := func(t *Table) bool {
		there := b.use(&t.check) // so that it is not the next to be evicted
		return there != nil && there.stamp != nil
	}
	looked, others := b.divide(tables)
	if looked == nil && !slices.ContainsFunc(others, isStamped) {
		return tables, nil
	}
	p, stamps := &b.program, make([][]byte, len(others))
	p.begin()
	p.awaitLocks(locked...)
	p.lookAtTables(&b.looks.behind, looked)
	for i, t := range others {
		if isStamped(t) {
			p.checkDatabase(t)
			p.query(&t.check, keepValue(step{}, &stamps[i]), nil)
		}
	}
	switch failure := p.runHarmless(); {
	case failure == nil:
	case b.lost:
		return nil, failure.err
	case failure.step.role == forTables:
		suspects := b.lookFailed(looked, failure)
		rest := slices.DeleteFunc(slices.Clone(tables), func(t *Table) bool { return slices.Contains(suspects, t) })
		if b.lost || len(suspects) == len(looked) {
			return tables, nil
		}
		doubted, err = b.doubted(rest, slices.DeleteFunc(slices.Clone(locked), func(t *Table) bool { return slices.Contains(suspects, t) }), now)
		return slices.DeleteFunc(slices.Clone(tables), func(t *Table) bool { return slices.Contains(rest, t) && !slices.Contains(doubted, t) }), err
	default:
		return tables, nil
	}
	for _, t := range looked {
		p.noteHeld(t, now)
	}
	for i, t := range others {
		if stamps[i] != nil && slices.Equal(stamps[i], b.prepared[&t.check].stamp) {
			p.noteHeld(t, now)
		} else {
			doubted = append(doubted, t)
		}
	}
	return doubted, nil
}
