package merge

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
)

// A flush keeps a lock on each partition and index that its rows reach, and the server's lock table is sized for a few dozen
// a connection. If it fills, anyone's statement fails. The node does not know a row's partition, so each counts as having its own.

// manyLocks is the most that a table's partitions and their indexes may take without being counted.
const manyLocks = 512

// partitionLocks returns how many locks a row, or its unit, may add to a flush.
func (r *row) partitionLocks() (locks int) {
	r.anyRow(func(r *row) bool {
		if t := r.shape.Plan.Table; t.Scatters && len(t.Members)*(1+len(t.Indexed)) > manyLocks {
			locks += 1 + len(t.Indexed)
		}
		return false
	})
	return locks
}

// fitToLockTable leaves those of a group's rows for later whose locks the node has no room for. A flush may have half of what is
// left, or a connection's usual part, and one row in any case. The caller must take the result off load.partitionLocks again.
func (f *flight) fitToLockTable(group *batch.Group[*row]) (taken int64) {
	l := &f.engine.load
	for i, r := range group.Rows {
		locks := int64(r.partitionLocks())
		if locks == 0 {
			continue
		}
		if i > 0 && taken+locks > max(usualLocks, l.maxClaims.Load()-l.partitionLocks.Load()) {
			rest := *group
			group.Rows, rest.Rows = slices.Clip(group.Rows[:i]), group.Rows[i:]
			f.groups = append(f.groups, rest)
			break
		}
		taken += locks
		l.partitionLocks.Add(locks)
	}
	return taken
}
