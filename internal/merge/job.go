package merge

import (
	"time"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/flush"
)

const (
	// lockWait is how long a flush waits for a lock. It is long enough for
	// another flush to end, or for the table to be extended.
	lockWait = 25 * time.Millisecond
	// Upserts queue behind other nodes' flushes for hot keys. So they wait for
	// upsertFlights times the usual flight, within limits.
	upsertFlights     = 4
	minUpsertLockWait = 100 * time.Millisecond
	maxUpsertLockWait = 400 * time.Millisecond
	// Once a row has been found blocked, others are likely to be. For hurryLasts
	// flushes hardly wait, so that batch mates do not pay for each one.
	hurriedLockWait = 2 * time.Millisecond
	hurryLasts      = time.Second
	// After quietTime without a flush, or within recentDDL of DDL, the table may well
	// have changed. A flush then checks it first, so as to waste no IDs.
	quietTime = 20 * time.Millisecond
	recentDDL = time.Second
	// A smaller batch does not repay the second round trip of a COPY.
	minCopyRows = 24
	// A shape has hot keys for hotKeysLast after a batch has held one key hotKeyRepeats times.
	hotKeyRepeats = 3
	hotKeysLast   = time.Second
)

// jobFor returns the job for rows, which it may reorder.
func (f *flight) jobFor(rows []*row, now time.Duration) *flush.Job {
	s := f.shape
	ends, flushRows := f.job.Ends[:0], f.job.Rows[:0]
	if s.plan.Keyed {
		ends = batch.Rounds(rows, func(a, b *row) int { return compareKeys(a, b, s.plan.Key) })
	} else {
		ends = append(ends, len(rows))
	}
	for _, r := range rows {
		flushRows = append(flushRows, &r.Row)
	}
	statements := s.statementsFor(f.guards)
	f.job = flush.Job{
		Table: s.table.Table, Plan: s.plan, Guards: f.guards, Statement: statements.insert,
		Formats: s.formats, LockWait: f.lockWait(), Rows: flushRows, Ends: ends,
		CheckFirst: now > s.table.verified.load()+quietTime || now < s.engine.schemaChanged.load()+recentDDL,
	}
	if statements.copy != nil && f.suitsCopy(&f.job, now) {
		f.job.Copy = statements.copy
	}
	if len(ends) >= hotKeyRepeats && !f.isLarge() {
		s.noteHotKeys(f, now)
	}
	return &f.job
}

// suitsCopy reports whether job is large, unlikely to fail, and made of values that a COPY can carry.
func (f *flight) suitsCopy(job *flush.Job, now time.Duration) bool {
	if len(job.Rows) < minCopyRows || f.failed || job.LockWait != 0 || now <= f.shape.noCopyTill.load() {
		return false
	}
	for _, r := range job.Rows {
		if !r.Copyable(job.Plan) {
			return false
		}
	}
	return true
}

// lockWait returns the next flush's wait for a lock, or zero for the backend's setting.
func (f *flight) lockWait() time.Duration {
	queueing := min(upsertFlights*f.usual, maxUpsertLockWait)
	switch upsert := f.shape.plan.Upsert; {
	case f.isLarge(): // its flushes queue to extend the table
		return max(queueing, minUpsertLockWait)
	case upsert && f.hurried:
		return max(queueing, hurriedLockWait)
	case upsert:
		return max(queueing, minUpsertLockWait)
	case f.hurried:
		return hurriedLockWait
	}
	return 0
}
