package merge

import (
	"slices"
	"sync"
	"time"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/flush"
	"pgcarpool/internal/plan"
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
	// After quietTime without a flush, or soon after DDL, a flush takes care to waste no IDs.
	quietTime = 20 * time.Millisecond
	// A smaller batch does not repay the second round trip of a COPY.
	minCopyRows = 128
	noCopyLasts = 250 * time.Millisecond
	// brokenLasts is how long a shape whose statement fails goes without flushes.
	brokenLasts = time.Second
)

// flight takes one batch from a queue, and sees each of its rows to an outcome
// or back to the queue. It owns those rows, and one backend.
type flight struct {
	shape   *shape
	lease   lease
	guards  plan.Guards
	hurried bool
	failed  bool          // one of its flushes has
	usual   time.Duration // for a flight of this shape

	groups   [][]*row      // still to be flushed, last first
	answered []*row        // their outcome is set, and their clients are not yet woken
	later    []*row        // to be parked again
	pause    time.Duration // before the shape's next flush, if there are such rows

	entries []batch.Entry[*row]
	rows    []*row
	job     flush.Job
}

// flights keeps the buffers of past flights.
var flights = sync.Pool{New: func() any { return new(flight) }}

// fly runs the flight that the queue has reserved, given a backend or the reason for having none.
func (s *shape) fly(l lease, err error) {
	f := flights.Get().(*flight)
	defer flights.Put(f)

	f.shape, f.lease, f.later, f.pause = s, l, f.later[:0], 0
	began := f.board()
	switch {
	case err == nil:
		for f.groups = append(f.groups, f.rows); len(f.groups) > 0; {
			f.wake()
			rows := f.groups[len(f.groups)-1]
			f.groups = f.groups[:len(f.groups)-1]
			f.send(rows)
		}
		f.lease.release()
	case isFatal(err), s.table.stale.Load():
		// The login may still have a backend for pass-through. If not, its session says so.
		f.answer(f.rows, Replay)
	default:
		f.later, f.pause = append(f.later, f.rows...), 10*retryPause
	}
	// The next flush starts before this one's clients are woken.
	f.answer(s.finish(began, f.entries, f.later, f.pause), Gone)
	f.wake()
}

// board takes the batch, and returns when it did.
func (f *flight) board() (began time.Duration) {
	s := f.shape
	f.entries, began, f.usual = s.take(f.entries[:0])
	f.rows = f.rows[:0]
	for _, e := range f.entries {
		f.rows = append(f.rows, e.Row)
		s.engine.metrics.parkedTime.Observe((began - e.Arrived).Seconds())
		s.stats.parkedTime.Add(int64(began - e.Arrived))
	}
	f.guards, f.failed = s.activeGuards(began), false
	locked := s.lastLocked.load()
	f.hurried = !s.plan.Upsert && locked != 0 && began < locked+hurryLasts
	return began
}

// send flushes one group of rows, and acts on the outcome.
func (f *flight) send(rows []*row) {
	s, e := f.shape, f.shape.engine
	switch rows = slices.DeleteFunc(rows, f.dropOut); {
	case len(rows) == 0:
		return
	case s.table.stale.Load():
		f.answer(rows, replan)
		return
	case f.lease.Lost() || e.extend(f.lease) != nil:
		f.later = append(f.later, rows...)
		return
	}

	began := e.now()
	outcome := f.lease.Flush(f.prepare(rows, began))
	s.countFlush(outcome, len(rows), e.now()-began)
	switch outcome := outcome.(type) {
	case flush.Committed:
		s.table.record(began, nil)
		for i, r := range rows {
			if r.Fate == flush.TurnedAway {
				f.replay(rows[i:i+1], Replay)
			} else {
				f.answer(rows[i:i+1], Committed)
			}
		}
	case flush.RolledBack:
		s.table.record(began, outcome.Err)
		f.recover(rows, outcome)
	case flush.Uncertain:
		e.log.Warn("a flush has an uncertain outcome", "table", s.plan.Table.QualifiedName(), "rows", len(rows), "error", outcome.Err)
		f.answer(rows, Uncertain)
	}
}

// dropOut answers a row that should not be sent after all, and reports whether it did.
func (f *flight) dropOut(r *row) bool {
	switch {
	case r.abandoned.Load():
		f.answer([]*row{r}, Gone)
	case f.guards&plan.GuardValues != 0 && !r.plausible():
		f.replay([]*row{r}, Replay)
	default:
		return false
	}
	return true
}

// prepare returns the job for rows, which it may reorder.
func (f *flight) prepare(rows []*row, now time.Duration) *flush.Job {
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
	forms := s.statementsFor(f.guards)
	f.job = flush.Job{
		Table: s.table.Table, Plan: s.plan, Guards: f.guards, Statement: forms.insert,
		Formats: s.formats, LockWait: f.lockWait(), Rows: flushRows, Ends: ends,
		CheckFirst: now > s.table.verified.load()+quietTime || now < s.engine.schemaChanged.load()+time.Second,
	}
	if forms.bulk != nil && len(rows) >= minCopyRows && !f.failed && now > s.noCopyTill.load() && f.job.LockWait == 0 &&
		!slices.ContainsFunc(flushRows, func(r *flush.Row) bool { return !r.Copyable(s.plan) }) {
		f.job.Copy = forms.bulk
	}
	if len(ends) >= hotRepeats {
		s.hotTill.store(now + hotLasts)
	}
	return &f.job
}

// lockWait returns the next flush's wait for a lock, or zero for the backend's setting.
func (f *flight) lockWait() time.Duration {
	queueing := min(upsertFlights*f.usual, maxUpsertLockWait)
	switch upsert := f.shape.plan.Upsert; {
	case upsert && f.hurried:
		return max(queueing, hurriedLockWait)
	case upsert:
		return max(queueing, minUpsertLockWait)
	case f.hurried:
		return hurriedLockWait
	}
	return 0
}

// recover decides what becomes of rows whose flush certainly rolled back.
func (f *flight) recover(rows []*row, failed flush.RolledBack) {
	s, now := f.shape, f.shape.engine.now()
	if f.failed = true; f.job.Copy != nil && failed.Cause != batch.Busy {
		s.noCopyTill.store(now + noCopyLasts)
	}
	if failed.Remedy != 0 {
		f.guards |= failed.Remedy
		s.lastBad.store(now)
		s.lastRemedy.store(now)
		s.guards.Or(uint32(failed.Remedy))
	}
	switch failed.Cause {
	case batch.BlockedRow:
		f.hurried = true
		s.lastLocked.store(now)
	case batch.Busy:
		if s.table.stale.Load() {
			f.answer(rows, replan)
			return
		}
		rows = f.outwait(rows, failed.Err, now)
	case batch.Broken:
		if f.dropGuards(failed.Err) {
			f.groups = append(f.groups, rows)
			return
		}
		s.brokenTill.store(now + brokenLasts)
	}

	recovery := batch.Isolate(rows, failed.Failure)
	f.replay(recovery.Alone, Replay)
	f.replay(recovery.Blocked, Blocked)
	f.later = append(f.later, recovery.Later...)
	for _, group := range slices.Backward(recovery.Again) {
		f.groups = append(f.groups, group)
	}
}

// outwait prepares for rows to wait until their table can be had, and returns
// those that will. A row whose client's lock timeout has passed gets its error alone.
func (f *flight) outwait(rows []*row, cause error, now time.Duration) []*row {
	if !isLockTimeout(cause) {
		return rows
	}
	if f.hurried {
		// The short wait itself may be the cause.
		f.hurried = false
		f.shape.lastLocked.store(0)
	} else {
		f.pause = retryPause
	}
	return slices.DeleteFunc(rows, func(r *row) bool {
		expired := r.lockTimeout > 0 && now > r.arrived+r.lockTimeout
		if expired {
			f.replay([]*row{r}, Blocked)
		}
		return expired
	})
}

// dropGuards gives up the guards that may have broken the statement, and
// reports whether there were any.
func (f *flight) dropGuards(cause error) bool {
	p := f.shape.plan
	optional := f.guards &^ (p.Required | plan.GuardValues)
	if optional == 0 || !flush.BlamesStatement(cause) {
		return false
	}
	f.shape.badGuards.Or(uint32(optional))
	f.guards &^= optional
	return true
}

func (f *flight) replay(rows []*row, outcome Outcome) {
	if len(rows) > 0 {
		f.shape.lastBad.store(f.shape.engine.now())
		f.shape.stats.replayed.Add(int64(len(rows)))
		f.answer(rows, outcome)
	}
}

func (f *flight) answer(rows []*row, outcome Outcome) {
	for _, r := range rows {
		r.outcome = outcome
	}
	f.answered = append(f.answered, rows...)
}

// wake gives the answered rows back to their clients.
func (f *flight) wake() {
	for _, r := range f.answered {
		r.returned.Store(true)
		r.bell.ring()
	}
	f.answered = f.answered[:0]
}
