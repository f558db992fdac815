package merge

import (
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
)

// A flush keeps a lock on each table, partition and index that its rows reach, and the server's lock table is sized for a few dozen
// a connection. If it fills, anyone's statement fails. The node does not know a row's partition, so each counts as having its own,
// unless the partitions are periods and an earlier row has about the same time.

const (
	// manyLocks is the most that a table's partitions and their indexes may take without being counted.
	manyLocks = 512
	// leastRoom is half of a default server's lock table. A node may count on that whatever its share of the rows, unless an even share of half the server's is less.
	leastRoom = 50 * usualLocks
)

// lockCount has what the rows of one flush have been counted for.
type lockCount struct {
	last    *table
	tables  map[*table]struct{}
	rows    map[uint32]int // that may each have reached a partition of a table
	periods map[period]struct{}
	reach   int // the locks that its tables ask for ahead of their check
}

type period struct {
	table uint32
	time  uint64
}

func (c *lockCount) reset() {
	if c.tables == nil {
		c.tables, c.rows, c.periods = map[*table]struct{}{}, map[uint32]int{}, map[period]struct{}{}
	}
	clear(c.tables)
	clear(c.rows)
	clear(c.periods)
	c.last, c.reach = nil, 0
}

// add returns how many locks a row may add.
func (c *lockCount) add(r *row) (locks int) {
	if t := r.shape.table; t != c.last {
		if _, counted := c.tables[t]; !counted {
			c.tables[t], c.reach, locks = struct{}{}, c.reach+t.ReachLocks(), r.shape.Plan.Locks
		}
		c.last = t
	}
	for _, t := range r.shape.Plan.Spreads {
		if t.Partitions*t.Locks <= manyLocks || c.rows[t.OID] >= t.Partitions {
			continue
		}
		if t.Periods {
			p := period{t.OID, r.Cells[t.Slot].RoughTime()}
			if _, counted := c.periods[p]; counted {
				continue
			}
			c.periods[p] = struct{}{}
		}
		c.rows[t.OID]++
		locks += t.Locks
	}
	return locks
}

// fitToLockTable leaves those of a group's rows for later whose locks the node has no room for. A flush may have half of what is
// left, or a connection's usual part, and one row in any case. It can do without the locks of its reach, so those get only what is
// left of the node's true share. The caller must take the first result off load.tableLocks again.
func (f *flight) fitToLockTable(group *batch.Group[*row]) (taken int64, reach int) {
	l, count := &f.engine.load, &f.lockCount
	defer count.reset()
	count.reset()
	usual := l.usualLocks.Load()
	for i, r := range group.Rows {
		var locks int64
		r.anyRow(func(r *row) bool { locks += int64(count.add(r)); return false })
		if locks == 0 {
			continue
		}
		if i > 0 && taken+locks > max(usual, l.maxTableLocks.Load()-l.tableLocks.Load()) {
			rest := *group
			group.Rows, rest.Rows = slices.Clip(group.Rows[:i]), group.Rows[i:]
			f.groups = append(f.groups, rest)
			break
		}
		taken += locks
		l.tableLocks.Add(locks)
	}
	room := min(int64(min(count.reach, flush.MaxReachLocks)), max(0, usual-taken, (l.maxClaims.Load()-l.tableLocks.Load())/2))
	l.tableLocks.Add(room)
	return taken + room, int(room)
}
