package flush

import (
	"slices"
	"time"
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

// Doubted checks tables together, and returns those that need Verify. The facts of the others hold now. It fails only if b is lost.
func (b *Backend) Doubted(tables []*Table, now time.Duration) (doubted []*Table, err error) {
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
		b.lookFailed(looked, failure.err)
		fallthrough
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
