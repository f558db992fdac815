package merge

import (
	"cmp"
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Most rows of a hot key ask for no backend, and merge again once another has got past its lock. But transactions may queue for it
// for longer than a flush waits. Rows that have so failed again take one place in that queue together, in a flush on a waiter's backend.
// Each of them needs that lock, so the wait holds up no free row. See journal/bugs/error-updates-of-a-hot-row-starve-behind-a-queue-of-transactions.md.

const (
	// Such a flush waits for at most longestInLine, since no cancel reaches it. A row with a timeout under shortestInLine stays out.
	shortestInLine, longestInLine = time.Second, 4 * time.Second
	// Without a backend after lineLease, its rows are retried like others.
	lineLease = 500 * time.Millisecond
)

// linesUp reports whether a follower should go in such a flush now. It does so once for each row that has got past its lock.
func (c *Client) linesUp(now time.Duration) bool {
	r, wait := &c.row, min(cmp.Or(c.request.StatementTimeout, longestInLine), longestInLine)
	if r.releases == 0 || wait < shortestInLine || !c.engine.pauses.wasPassed(r.lock, r.linedAt) {
		return false
	}
	r.linedAt, r.lineWait, r.released, r.early = now, wait, false, false
	return true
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
	job.FirstWait, job.Lookout, job.ReachLocks, job.Queues, job.SharedKeys, job.HotKeys = f.lineWait, nil, 0, false, false, true
	job.Careful = job.Careful || rows[0].anyRow(func(r *row) bool { return r.shape.Plan.Code != nil })
}

// endLine follows it. Its time says nothing of the server or its tables, and if it has waited in vain, so would each of its rows.
func (f *flight) endLine(rows []*row, result *flush.Result, took time.Duration) {
	f.engine.metrics.countFlush(f.withUnits(rows), result, took)
	inVain := isLockTimeout(result.Err) || wire.HasCode(result.Err, wire.CodeCancelled)
	if f.lineWait = 0; result.End == batch.RolledBack && inVain {
		result.Failure = batch.Failure{Cause: batch.NoFault}
	}
}
