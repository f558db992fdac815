package merge

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
)

// A flush keeps a lock on each partition and index that its rows reach, and the server's lock table is sized for a few dozen
// a connection. If it fills, anyone's statement fails. The node does not know a row's partition, so each counts as having its own.

const (
	// manyLocks is the most that a table's partitions and their indexes may take without being counted.
	manyLocks = 512
	// leastRoom is half of a default server's lock table.
	leastRoom = 50 * usualLocks
)

// partitionLocks returns how many locks a row, or its unit, may add to a flush that has so many rows of each table. It counts the row there.
func (r *row) partitionLocks(rows map[uint32]int) (locks int) {
	r.anyRow(func(r *row) bool {
		for _, t := range r.shape.Plan.Spreads {
			if t.Partitions*t.Locks > manyLocks && rows[t.OID] < t.Partitions {
				rows[t.OID]++
				locks += t.Locks
			}
		}
		return false
	})
	return locks
}

// fitToLockTable leaves those of a group's rows for later whose locks the node has no room for. A flush may have half of what is
// left, or a connection's usual part, and one row in any case. The caller must take the result off load.partitionLocks again.
func (f *flight) fitToLockTable(group *batch.Group[*row]) (taken int64) {
	l, rows := &f.engine.load, map[uint32]int{}
	for i, r := range group.Rows {
		locks := int64(r.partitionLocks(rows))
		if locks == 0 {
			continue
		}
		if i > 0 && taken+locks > max(usualLocks, max(leastRoom, l.maxClaims.Load())-l.partitionLocks.Load()) {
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
