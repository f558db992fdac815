package merge

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

// Units park in queues of their own, since their flushes need another order and other guards.

// unitTurnsLast is how long units take turns after a wait that may have been a deadlock of their flushes.
const unitTurnsLast = 500 * time.Millisecond

// routeUnit is route for the first row of a unit.
func (r *row) routeUnit(now time.Duration) queueKey {
	key := queueKey{scope: r.scope, table: r.shape.Plan.Table.OID, units: true}
	if r.shape.Plan.Code.Apart() {
		key.shape = r.shape
	}
	switch {
	case now < r.shape.unitTurnsTill.load():
		key.part = firstStripe
	case r.linesUp:
		r.routeToLine(&key)
	case r.isRetry():
		key.part = retries
	case r.anyRow(func(r *row) bool { return r.shape.Plan.CachesFew }):
		key.part = oneCache
	case !r.anyRow(func(r *row) bool { return r.shape.table.isApart(now) || r.shape.table.isHot(now) }):
		key.table = 0
	}
	return key
}

// anyRow reports whether a test holds for r, or for another row of its unit.
func (r *row) anyRow(test func(*row) bool) bool {
	if r.unit == nil {
		return test(r)
	}
	return slices.ContainsFunc(r.unit.list, func(m *member) bool { return test(m.row) })
}

// locker returns the first row of r's unit that locks others, or else r.
func (r *row) locker() *row {
	if r.unit != nil {
		for _, m := range r.unit.list {
			if m.row.shape.locksRows() {
				return m.row
			}
		}
	}
	return r
}

// blamed returns the row for whose sake r's last flush has failed, if it has.
func (r *row) blamed() *row {
	if r.unit == nil {
		return r
	}
	return r.unit.Blamed.Owner.(*row)
}

// withUnits returns all the rows that some stand for.
func (f *flight) withUnits(rows []*row) []*row {
	if !f.queue.key.units {
		return rows
	}
	all := make([]*row, 0, 4*len(rows))
	for _, r := range rows {
		for _, m := range r.unit.list {
			m.row.parked, all = r.parked, append(all, m.row)
		}
	}
	return all
}

// fitToUnits completes the job for a group of units.
func (f *flight) fitToUnits(group batch.Group[*row]) {
	job, rows, guarded := &f.job, 0, false
	job.Units, job.InTurn = true, f.queue.key.part == firstStripe
	for _, first := range group.Rows {
		job.InTurn = job.InTurn && job.Now >= first.shape.noTurnTill.load()
		for _, m := range first.unit.list {
			rows++
			guarded = guarded || m.row.shape.Guards.On()&plan.Conditional != 0
		}
	}
	job.Near = group.Care != batch.Bare && (guarded || f.engine.load.isNear(rows, f.usualWork))
}

// mayHaveDeadlocked reports whether a unit has waited in vain for what another flush may hold out of order. Its like then take turns.
func (f *flight) mayHaveDeadlocked(first *row, result *flush.Result, now time.Duration) bool {
	if result.Cause != batch.BlockedRow || !first.unit.SharesKeys() || f.queue.key.part == retries {
		return false
	}
	if first.shape.unitTurnsTill.store(now + unitTurnsLast); f.queue.key.part != firstStripe {
		result.Cause = batch.NoFault
	}
	return true
}
