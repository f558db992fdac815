package merge

import (
	"cmp"
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Most rows of a hot key ask for no backend, and most behind a table's lock get none. They merge again once another has got past it.
// But transactions may queue for the lock for longer than a flush waits. Rows that fail although others get past take one place in that queue
// together, in a flush on a waiter's backend. Each of them needs that lock, so the wait holds up no free row.
// See journal/bugs/error-updates-of-a-hot-row-starve-behind-a-queue-of-transactions.md.

const (
	// Such a flush waits for at most longestInLine, since no cancel reaches it. A row with a timeout under shortestInLine stays out.
	shortestInLine, longestInLine = time.Second, 4 * time.Second
	// Without a backend after lineLease, its rows are retried like others.
	lineLease = time.Second
)

// linesUp reports whether a row should go in such a flush now. It does so if another has got past its lock lately, and since its own last time there.
func (c *Client) linesUp(p *pause, now time.Duration) bool {
	r, wait := &c.row, min(cmp.Or(c.request.StatementTimeout, longestInLine), longestInLine)
	needsTable := r.outcome == Blocked && r.obstacle == tableLock && r.unit == nil && !r.shape.Plan.Solo && c.request.LockTimeout == 0
	// One that could have a backend tries that first, since there it keeps its cancel.
	if p.asks && (!needsTable || r.releases == 0) || wait < shortestInLine || !c.engine.pauses.wasPassed(r.lock, max(r.linedAt, now-longestInLine)) {
		return false
	}
	r.linedAt, r.lineWait, r.linesForTable, r.released = now, wait, needsTable, false
	return true
}

func (r *row) routeToLine(key *queueKey) {
	if key.part, key.lane = inLine, r.lane; r.linesForTable {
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
	return q.engine.server.leaseToWait(ctx, q.scope, q.key.lane)
}

// fitToLine completes the job of such a flush. It takes no lock that others need, ahead of the one that it waits for.
func (f *flight) fitToLine(rows []*row) {
	job := &f.job
	job.LongWait, job.ForTable, job.Queues, job.ReachLocks = f.lineWait, f.queue.key.lock == 0, false, 0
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
