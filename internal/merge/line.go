package merge

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Most rows of a hot key ask for no backend, and most behind a table's lock get none. They merge again once another has got past it.
// But transactions may queue for the lock for longer than a flush waits. Rows that fail although others get past take one place in that queue
// together, in a flush on a waiter's backend. Each of them needs that lock, so the wait holds up no free row.
// See journal/bugs/error-updates-of-a-hot-row-starve-behind-a-queue-of-transactions.md.

const (
	// Such a flush waits for at most longestInLine, since a cancel takes effect only when it has done so. A row with a timeout under shortestInLine stays out.
	shortestInLine, longestInLine = time.Second, 4 * time.Second
	// Without a backend after lineLease, its rows are retried like others.
	lineLease = time.Second
)

// mayWaitInLine returns for how long, or zero. Only the server can keep a lock_timeout.
func (r *Request) mayWaitInLine() time.Duration {
	wait := min(cmp.Or(r.StatementTimeout, longestInLine), longestInLine)
	if wait < shortestInLine || r.LockTimeout > 0 {
		return 0
	}
	return wait
}

// follows reports whether a row may leave the wait for its lock to others.
func (r *row) follows() bool { return r.hot && r.needsOnlyItsLock() }

// needsItsTable reports whether a blocked row has waited for that, although another had got past.
func (r *row) needsItsTable() bool {
	return r.outcome == Blocked && r.obstacle == tableLock && r.releases > 0 && r.unit == nil && !r.shape.Plan.Solo
}

// mayWaitElsewhere reports whether a row could meet another lock ahead of its key's, which the rest of a line need not.
func (r *row) mayWaitElsewhere() bool {
	p := r.shape.Plan
	return p.InUnit.Waits && (p.Conflict != plan.DoUpdate || p.Code != nil && !p.Keyed())
}

// lineUp has a row go in such a flush next, if another has got past its lock lately, and since its own last time there. It reports whether it will.
func (e *Engine) lineUp(r *row, now time.Duration) bool {
	if r.lineWait == 0 || r.obstacle != tableLock && r.anyRow((*row).mayWaitElsewhere) || !e.pauses.wasPassed(r.lock, max(r.linedAt, now-longestInLine)) {
		return false
	}
	r.linedAt, r.linesUp, r.linesForTable, r.released = now, true, r.obstacle == tableLock, false
	return true
}

func (r *row) routeToLine(key *queueKey) {
	if key.part = inLine; r.linesForTable {
		key.shape = r.shape // another may need other tables
	} else {
		key.lock = r.lock
	}
}

// lease waits for the backend of a flight.
func (q *queue) lease() (lease, error) {
	if q.key.part != inLine {
		return q.engine.server.lease(q.engine.ctx, q.scope)
	}
	ctx, cancel := context.WithTimeout(q.engine.ctx, lineLease)
	defer cancel()
	return q.engine.server.leaseToWait(ctx, q.scope, laneKey{database: q.scope.login.Database, oid: q.key.table}.hash(q.engine.spellings.seed))
}

// fitToLine completes the job of such a flush. It takes no lock that others need, ahead of the one that it waits for.
func (f *flight) fitToLine(rows []*row) {
	job := &f.job
	job.LongWait, job.ForTable, job.Queues, job.ReachLocks = f.lineWait, f.queue.key.lock == 0, false, 0
	job.Withdrawn = func() bool { return slices.ContainsFunc(rows, func(r *row) bool { return r.abandoned.Load() }) }
	if !job.ForTable {
		job.Lookout, job.SharedKeys, job.HotKeys = nil, false, true
		job.Careful = job.Careful || rows[0].anyRow(func(r *row) bool { return r.shape.Plan.Code != nil })
	}
}

// endLine follows it. Its time says nothing of the server or its tables, and if it has waited in vain, so would each of its rows.
func (f *flight) endLine(rows []*row, result *flush.Result, took time.Duration) {
	f.engine.metrics.countFlush(f.withUnits(rows), result, took)
	inVain := isLockTimeout(result.Err) || wire.HasCode(result.Err, wire.CodeCancelled)
	if f.lineWait = 0; result.End == batch.RolledBack && inVain {
		result.Failure = batch.Failure{Cause: batch.NoFault}
	}
}
