package merge

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
)

// Some work falls on whichever statement comes next, and begins anew if that is cancelled: the clean-up of a GIN index, a trigger's
// pruning, a backend's first plan. Flushes would cancel it for ever. So where their timeouts recur, the table's rows pass through for a while.

const (
	// timeoutsRecur is how long one is remembered. Among many nodes each meets only some of them.
	timeoutsRecur = time.Minute
	// Rows pass through for between so many times the flushes' timeout. The least outlasts the flushes that are under way.
	leastWay, mostWay = 2, 32
	// smallFlush is the most rows that a timeout cannot be blamed on.
	smallFlush = 8
)

// upkeep follows a table's timeouts.
type upkeep struct {
	timedOutAt instant // or zero
	inRow      instant // the same, unless a flush has committed since
	way        instant // how long its rows last passed through
	wayTill    instant
}

// makesWay reports whether the table's rows should pass through.
func (u *upkeep) makesWay(now time.Duration) bool { return now < u.wayTill.load() }

// noteTimeout takes a flush that has outlasted its limit. A table that defers no work has only its stalls and its large batches, unless small ones fail in a row.
func (u *upkeep) noteTimeout(rows int, defers bool, limit, now time.Duration) {
	at := &u.timedOutAt
	if !defers {
		at = &u.inRow
	}
	last := at.load()
	if !defers && rows > smallFlush || u.makesWay(now) || last != 0 && now < last+limit/2 { // the last may have had the same stall
		return
	}
	if at.store(now); last == 0 || now > last+timeoutsRecur {
		return
	}
	way := leastWay * limit
	if now < u.wayTill.load()+leastWay*limit { // the last time was not enough
		way = min(max(2*u.way.load(), way), mostWay*limit)
	}
	u.way.store(way)
	u.wayTill.store(now + way)
}

// noteUpkeep takes the end of a flush. A table whose flushes time out has them to itself.
func (f *flight) noteUpkeep(rows []*row, result *flush.Result, now time.Duration) {
	if u := &rows[0].shape.table.upkeep; result.End == batch.Committed && u.inRow.load() != 0 {
		u.inRow.store(0)
	}
	if result.Outlasted == nil {
		return
	}
	for _, r := range f.withUnits(rows) {
		if r.shape.Shape == result.Outlasted {
			r.shape.table.noteTimeout(len(rows), result.Defers, f.engine.config.Limits.Statement, now)
			return
		}
	}
}
