package merge

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"pgcarpool/internal/merge/batch"
	"pgcarpool/internal/merge/flush"
	"pgcarpool/internal/merge/plan"
	"pgcarpool/internal/pg/wire"
)

// flight takes one batch from a queue, and sees each of its rows to an outcome,
// back to a queue, or to the waiting room. Until then it owns them, and one backend.
type flight struct {
	engine  *Engine
	queue   *queue
	backend lease

	began     time.Duration
	usual     time.Duration // how long a flush of its queue takes
	usualWork time.Duration // and the server's part of that
	careful   bool          // its queue asks for a statement for each row
	serial    bool          // its queue's rows share hot keys
	hurried   bool          // it has met a blocked row, and others are likely
	faulted   bool          // a row has rolled back one of its flushes
	repeats   int           // of the most frequent key
	report    batch.Report

	groups   []batch.Group[*row] // still to be flushed, last first
	inFlight []*row              // that the server may be storing just now
	suspects []*row              // to run alone
	answered []*row              // their outcome is set, and their clients are not yet woken

	entries []batch.Entry[*row]
	rows    []*row
	job     flush.Job
}

// flights keeps the buffers of past flights.
var flights = sync.Pool{New: func() any { return new(flight) }}

// board gives the flight that the queue has reserved its backend, if there is one, and its batch.
func (q *queue) board(l lease) *flight {
	f := flights.Get().(*flight)
	f.engine, f.queue, f.backend, f.hurried, f.faulted, f.repeats = q.engine, q, l, false, false, 0
	f.takeBatch()
	return f
}

// fly runs a flight, and ends its lease. err is the reason for having none.
func (f *flight) fly(err error) {
	e, l := f.engine, f.backend
	ok := f.run(err)
	switch {
	case err != nil:
	case !ok:
		l.discard()
	case !l.Lost() && e.load.isDue(e.server, len(f.rows), e.now()):
		e.spawn(func() { e.readLoad(l) })
	default:
		l.release()
	}
	if ok {
		flights.Put(f)
	}
}

// run is all of a flight. It reports false after a panic, when its backend and buffers are in no known state.
func (f *flight) run(noBackend error) (ok bool) {
	panicked := f.engine.flushPanics.Run(func() {
		switch {
		case noBackend == nil:
			f.flushAll()
		case isFatal(noBackend): // the login may still have a backend for pass-through. If not, its session says so.
			f.answer(f.rows, Replay)
		default:
			f.putBack(f.rows, afterPause)
		}
	})
	// The next flush starts before this one's clients are woken.
	f.queue.finish(f)
	if panicked == nil {
		f.wake()
		panicked = f.engine.flushPanics.Run(f.runSuspects)
	}
	if panicked != nil {
		f.giveUp()
	}
	f.wake()
	clear(f.rows)
	clear(f.entries)
	clear(f.job.Rows[:cap(f.job.Rows)])
	f.backend = nil
	return panicked == nil
}

// giveUp gives the rows that a panic has left without an outcome a true one.
func (f *flight) giveUp() {
	for _, r := range f.rows {
		switch {
		case r.flight.Load() != f:
		case slices.Contains(f.inFlight, r):
			f.answer([]*row{r}, Uncertain)
		default:
			f.answer([]*row{r}, Replay)
		}
	}
}

// takeBatch fills f.rows from the queue.
func (f *flight) takeBatch() {
	f.queue.take(f)
	f.rows, f.report = f.rows[:0], batch.Report{Rows: len(f.entries)}
	var (
		last *shape
		run  int
	)
	for _, e := range f.entries {
		r := e.Row
		r.flight.Store(f)
		f.rows, r.batch = append(f.rows, r), len(f.entries)
		f.engine.metrics.parkedTime.Observe((f.began - e.Arrived).Seconds())
		r.parked += f.began - e.Arrived
		if r.shape != last && last != nil {
			last.count(run, f.began)
			run = 0
		}
		last, run = r.shape, run+1
	}
	if last != nil {
		last.count(run, f.began)
	}
}

// flushAll flushes the batch, and then each group that a recovery leaves.
func (f *flight) flushAll() {
	f.groups = append(f.groups[:0], batch.Group[*row]{Rows: slices.Clone(f.rows)})
	for len(f.groups) > 0 {
		f.wake()
		last := len(f.groups) - 1
		group := f.groups[last]
		f.groups[last], f.groups = batch.Group[*row]{}, f.groups[:last]
		switch group.Rows = slices.DeleteFunc(group.Rows, f.dropsOut); {
		case len(group.Rows) == 0:
		case f.backend.Lost():
			f.putBack(group.Rows, atOnce)
		default:
			f.flush(group)
		}
	}
}

// dropsOut deals with a row that should not be flushed after all, and reports whether it did.
func (f *flight) dropsOut(r *row) bool {
	switch {
	case r.abandoned.Load():
		f.answer([]*row{r}, Gone)
	case r.shape.table.stale.Load():
		f.answer([]*row{r}, replan)
	case r.shape.table.nearEnd(f.began):
		f.answer([]*row{r}, Replay)
	case r.shape.table.blocks(r, f.began):
		f.wait([]*row{r})
	case r.suspect, !r.passesScreen():
		f.suspects = append(f.suspects, r)
	default:
		return false
	}
	return true
}

// flush sends one group, and acts on the outcome.
func (f *flight) flush(group batch.Group[*row]) {
	e, job, began := f.engine, &f.job, f.engine.now()
	*job = flush.Job{
		Rows: job.Rows[:0], Now: began, LockWait: f.lockWait(group.Rows, began),
		Careful: group.Care != batch.Bulk || f.careful, Near: group.Care != batch.Bare && e.load.isNear(len(group.Rows), f.usualWork),
	}
	for _, r := range group.Rows {
		job.Rows, job.Claims = append(job.Rows, &r.Row), job.Claims+len(r.Keys)
		job.Careful = job.Careful || began < r.shape.carefulTill.load()
		job.InTurn = job.InTurn || f.queue.key.part == firstStripe && began < r.shape.inTurnTill.load() && began >= r.shape.noTurnTill.load()
	}
	job.Claims = e.load.takeClaims(job.Claims)
	defer e.load.returnClaims(job.Claims)

	f.queue.waitsTill.store(began + 2*job.LockWait)
	f.inFlight = group.Rows
	result := f.backend.Flush(job)
	f.inFlight = nil
	for i, r := range job.Rows {
		if group.Rows[i] = r.Owner.(*row); result.Cause != batch.TableLocked {
			group.Rows[i].lockedOutAt, group.Rows[i].atTable = 0, false
		}
	}
	left := group.Rows[result.Sent:]
	group.Rows = group.Rows[:result.Sent]
	f.measure(group.Rows, &result, e.now()-began)
	f.excuse(group.Rows, &result, began)
	f.recover(batch.Recover(group, result.Outcome), &result)
	f.settle(left)
}

// excuse notes the time that rows have lost to a flush which one of them has rolled back, or which makes up for that.
// Those are the flight's own, but for one that is known to be at fault, and those that are parked behind it.
func (f *flight) excuse(sent []*row, result *flush.Result, began time.Duration) {
	atFault := result.End == batch.RolledBack &&
		(result.NoTurn || slices.Contains([]batch.Cause{batch.TooLong, batch.BadRow, batch.BlockedRow}, result.Cause))
	if f.faulted = f.faulted || atFault; !f.faulted {
		return
	}
	now, toLock := f.engine.now(), f.hurried
	if atFault {
		toLock = result.Cause == batch.BlockedRow || f.hurried && result.NoTurn
	}
	for _, r := range f.rows {
		if r.flight.Load() == f && (!result.Named || r != sent[result.First]) {
			r.lose(began, now, toLock)
		}
	}
	f.queue.excuse(began, now, toLock)
}

// recover does what the recovery of a flush says.
func (f *flight) recover(next batch.Recovery[*row], result *flush.Result) {
	f.settle(next.Done)
	if result.End == batch.RolledBack {
		var cause any = result.Err
		if e, refused := wire.Refusal(result.Err); refused {
			cause = e.Code // its message may quote a value
		}
		f.engine.log.Debug("a flush rolled back", "rows", result.Sent, "cause", cause, "careful", f.job.Careful, "remedied", result.Remedied)
	}
	if len(next.Uncertain) > 0 {
		f.engine.log.Warn("a flush has an uncertain outcome", "table", next.Uncertain[0].shape.Plan.Table.QualifiedName(),
			"rows", len(next.Uncertain), "error", result.Err)
		f.answer(next.Uncertain, Uncertain)
	}
	if wire.HasCode(result.Err, plan.CodeTooWide) { // only its session can stream its result
		for _, r := range next.Alone {
			r.shape.spend(aloneCost, f.engine.now())
		}
		next.Alone, next.Passed = nil, next.Alone
	}
	for _, r := range next.Alone {
		r.Guard = 0
	}
	f.suspects = append(f.suspects, next.Alone...)
	f.hurried = f.hurried || result.End == batch.RolledBack && result.Cause == batch.BlockedRow
	for _, r := range next.Blocked {
		if result.Named {
			r.noteWait(result.Err, f.engine.now())
			r.shape.table.parents.note(r, f.engine.now())
		}
		if now := f.engine.now(); !f.serial || r.shape.table.isBlocked(now) { // a hot key is likely another flush's
			r.shape.table.noteKey(r, true, now)
		}
	}
	f.wait(next.Blocked)
	f.answer(next.Passed, Replay)
	for _, r := range next.Later {
		r.stalled = result.TimedOut() && f.engine.now() >= r.waiter.limitAt
	}
	f.putBack(next.Later, atOnce)
	f.outwait(next.Locked, result.Err)
	f.recheck(next.Changed, result.Err)
	for _, group := range slices.Backward(next.Again) {
		f.groups = append(f.groups, group)
	}
}

// maxContests is how often a row lets another flush have its key. That flush's node may be paused.
const maxContests = 3

// settle acts on the Fate of rows.
func (f *flight) settle(rows []*row) {
	var contested []*row
	for i, r := range rows {
		switch {
		case r.Fate == flush.Stored, r.Fate == flush.Skipped:
			f.answer(rows[i:i+1], Committed)
		case r.Fate == flush.Contested && r.contests < maxContests:
			r.contests++
			contested = append(contested, r)
		default:
			f.suspects = append(f.suspects, r)
		}
	}
	f.putBack(contested, withNextRows)
}

// outwait parks rows until their table can be had, or their clients' lock timeouts pass. cause is the flush's error.
func (f *flight) outwait(rows []*row, cause error) {
	now, line := f.engine.now(), &f.engine.line
	rows = slices.DeleteFunc(rows, func(r *row) bool {
		r.shape.table.setApart(now)
		r.lockedOutAt, r.atTable = cmp.Or(r.lockedOutAt, f.began), true
		switch timeout, refused := wire.Refusal(cause); {
		case refused && timeout.Code == wire.CodeLockTimeout && f.began >= line.timesOut(r): // the reply may be old
			r.refuseAtTable(timeout)
			f.answer([]*row{r}, Refused)
		case r.bytes > hugeRow: // it waits alone, so as not to be sent over and over
			f.answer([]*row{r}, Replay)
		default:
			return false
		}
		return true
	})
	if len(rows) == 0 {
		return
	}
	f.putBack(slices.DeleteFunc(f.useTicket(rows), func(r *row) bool {
		// If no ticket will show that its time is up, the server must.
		alone := r.lockTimeout > 0 && now > r.lockedOutAt+max(r.lockTimeout, ticketAfter) && line.timesOut(r) == batch.Never
		if alone {
			f.answer([]*row{r}, Replay)
		}
		return alone
	}), afterLock)
}

// recheck deals with rows whose table's check has failed. Those that should not be sent again then drop out.
func (f *flight) recheck(rows []*row, cause error) {
	rows = slices.DeleteFunc(rows, func(r *row) bool {
		r.shape.table.record(cause, f.engine.now())
		alone := errors.Is(cause, flush.ErrChanging) && r.setBack()
		if alone {
			f.answer([]*row{r}, Replay)
		}
		return alone
	})
	if len(rows) > 0 {
		f.groups = append(f.groups, batch.Group[*row]{Rows: rows})
	}
}

const (
	// Flushes queue behind each other, for keys and to extend the table. So they wait for queueingFlights
	// times the usual flush, and at least minQueueingWait if their keys are hot or their rows large.
	queueingFlights = 4
	minQueueingWait = 100 * time.Millisecond
	maxQueueingWait = 400 * time.Millisecond
	// While rows of a table are blocked, its flushes hardly wait, so that batch mates do not pay much for each.
	hurriedLockWait = 2 * time.Millisecond
)

// A lock that is held for heldFlights times the usual flush is an application's.
const heldFlights = 8

// lockWait returns how long a flush of rows may wait for each lock.
func (f *flight) lockWait(rows []*row, now time.Duration) time.Duration {
	var last *shape
	blocked := false
	for _, r := range rows {
		if r.shape != last {
			last, blocked = r.shape, blocked || r.shape.table.isBlocked(now)
		}
	}
	// On a crowded server flushes also queue to extend the table, and giving up there would only add to the crowd.
	crowding := max(1, f.engine.load.server.Load().Crowding)
	stretched := func(wait time.Duration) time.Duration { return time.Duration(float64(wait) * crowding) }
	switch queueing := min(queueingFlights*f.usual, maxQueueingWait); {
	case f.serial && (blocked || f.hurried):
		return max(queueing, hurriedLockWait)
	case blocked:
		return stretched(hurriedLockWait)
	case f.hurried:
		return max(min(f.usual, maxQueueingWait), stretched(hurriedLockWait))
	case f.serial || f.queue.key.part == largeRows:
		return max(queueing, minQueueingWait, f.engine.config.Limits.LockWait)
	default:
		return max(queueing, stretched(f.engine.config.Limits.LockWait))
	}
}

const (
	codeKeyRepeated = "21000"
	turnsLast       = 10 * time.Second
	// The flush that keeps others from their turn may be a paused node's.
	noTurnLasts = 2 * time.Second
)

// metLooseKeys reports whether a flush has failed on keys whose equality the proxy cannot see. Such rows then go to
// one stripe, whose flushes take turns and so cannot deadlock each other, and at first as statements of their own.
func (f *flight) metLooseKeys(s *shape, result *flush.Result, now time.Duration) bool {
	if wire.HasCode(result.Err, codeKeyRepeated) {
		s.looseKeys.Store(true)
	} else if result.Cause != batch.BlockedRow || !s.looseKeys.Load() && !s.Plan.LooseKeys {
		return false
	}
	s.carefulTill.store(now + hotKeysLast/2)
	s.inTurnTill.store(now + turnsLast)
	if f.queue.key.part != firstStripe { // flights that recovered side by side would go on deadlocking
		result.Cause = batch.NoFault
	}
	return true
}

// measure tells the metrics, the queue and the tables about a flush.
func (f *flight) measure(rows []*row, result *flush.Result, took time.Duration) {
	now, report := f.engine.now(), &f.report
	f.engine.metrics.countFlush(rows, result, took)
	if len(rows) == 0 {
		return
	}
	switch {
	case result.End == batch.Committed:
		report.Sent, report.Took, report.Worked = len(rows), took, result.Worked
	case result.End == batch.Uncertain:
	case result.NoTurn:
		for _, r := range rows {
			r.shape.noTurnTill.store(now + noTurnLasts)
		}
	case result.Cause == batch.TooLong:
		report.Sent, report.Took, report.TooLong = len(rows), took, true
	case result.Cause != batch.BadRow && result.Cause != batch.BlockedRow:
	case f.metLooseKeys(rows[result.First].shape, result, now):
	case result.Remedied:
	case result.Cause == batch.BlockedRow && !rows[result.First].shape.table.isBlocked(now): // smaller batches are no cure for a crowd
	case result.Named:
		report.Named++
	default:
		report.Unguarded = true
	}
	if f.queue.key.table == 0 && (result.Worked > f.engine.config.Limits.SlowFlush || report.TooLong) {
		for _, r := range rows {
			r.shape.table.setApart(now)
		}
	}
	if f.repeats = max(f.repeats, result.Repeats); result.Repeats >= hotKeyRepeats && f.queue.key.table != 0 {
		size := len(f.rows)
		if f.queue.key.part >= firstStripe {
			size *= stripeCount
		}
		if size >= minStripedRows {
			rows[len(rows)-1].shape.table.stripedTill.store(now + hotKeysLast)
		}
	}
}

// putBack lets go of rows, which park again.
func (f *flight) putBack(rows []*row, how again) {
	for _, r := range rows {
		r.flight.Store(nil)
	}
	f.engine.putBack(rows, how)
}

// wait hands rows over to the waiting room.
func (f *flight) wait(rows []*row) {
	for _, r := range rows {
		r.flight.Store(nil)
		r.heldFor = max(firstTurn, heldFlights*f.usual, time.Duration(float64(firstTurn)*f.engine.load.server.Load().Crowding))
		f.engine.waitingRoom.admit(r)
	}
}

// answer sets the outcome of rows, whose clients get them back at wake.
func (f *flight) answer(rows []*row, outcome Outcome) {
	for _, r := range rows {
		r.outcome = outcome
		r.flight.Store(nil)
	}
	f.answered = append(f.answered, rows...)
}

func (f *flight) wake() {
	for _, r := range f.answered {
		r.giveBack()
	}
	clear(f.answered)
	f.answered = f.answered[:0]
}
