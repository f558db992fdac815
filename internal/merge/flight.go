package merge

import (
	"slices"
	"sync"
	"time"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/flush"
	"pgcarpool/internal/plan"
)

// flight takes one batch from a queue, and sees each of its rows to an outcome
// or back to the queue. It owns those rows, and one backend.
type flight struct {
	line    *line
	shape   *shape // if the line is one shape's
	lease   lease
	guards  plan.Guards
	hurried bool          // its flushes hardly wait for locks
	failed  bool          // one of its flushes has rolled back
	usual   time.Duration // how long a flight of this shape takes

	groups   [][]*row      // still to be flushed, last first
	answered []*row        // their outcome is set, and their clients are not yet woken
	later    []*row        // to be parked again
	pause    time.Duration // before the shape's next flush, if there are such rows

	entries []batch.Entry[*row]
	rows    []*row
	job     flush.Job
	mixed   flush.Mixed
}

// flights keeps the buffers of past flights.
var flights = sync.Pool{New: func() any { return new(flight) }}

// fly runs the flight that the queue has reserved, given a backend or the reason for having none.
func (s *line) fly(l lease, err error) {
	f := flights.Get().(*flight)
	defer flights.Put(f)

	f.line, f.shape, f.lease = s, nil, l
	f.later, f.pause = f.later[:0], 0
	began := f.takeBatch()
	switch {
	case err == nil:
		f.sendAll()
		f.lease.release()
		s.engine.noteFlushed(s.scope, len(f.rows))
	case isFatal(err), f.shape != nil && f.shape.table.stale.Load():
		// The login may still have a backend for pass-through. If not, its session says so.
		f.answer(f.rows, Replay)
	default:
		f.later, f.pause = append(f.later, f.rows...), maxRetryPause
	}
	// The next flush starts before this one's clients are woken.
	abandoned := s.finish(began, f.entries, f.later, f.pause)
	f.answer(abandoned, Gone)
	f.wake()
}

// takeBatch fills f.rows from the queue, and returns when it did.
func (f *flight) takeBatch() (began time.Duration) {
	s := f.line
	f.entries, began, f.usual = s.take(f.entries[:0])
	f.rows = f.rows[:0]
	for _, e := range f.entries {
		f.rows, e.Row.batch = append(f.rows, e.Row), len(f.entries)
		s.engine.metrics.parkedTime.Observe((began - e.Arrived).Seconds())
		e.Row.shape.stats.parkedTime.Add(int64(began - e.Arrived))
	}
	f.failed, f.guards = false, 0
	s.sender.depart(f, began)
	return began
}

func (s *shape) depart(f *flight, now time.Duration) {
	f.shape, f.guards = s, s.recall.standIn(s.guards.active(now), f.rows, now)
	f.hurried = !s.plan.Upsert && now < s.hurriedTill.load()
}

// sendAll flushes the batch, and then each group that a recovery leaves.
func (f *flight) sendAll() {
	f.groups = append(f.groups, f.rows)
	for len(f.groups) > 0 {
		f.wake()
		last := len(f.groups) - 1
		rows := slices.DeleteFunc(f.groups[last], f.dropOut)
		f.groups = f.groups[:last]
		switch {
		case len(rows) == 0:
		case f.lease.Lost() || f.line.engine.extend(f.lease) != nil:
			f.later = append(f.later, rows...)
		default:
			f.line.sender.send(f, rows)
		}
	}
}

func (s *shape) send(f *flight, rows []*row) {
	e := s.engine
	began := e.now()
	outcome := f.lease.Flush(f.jobFor(rows, began))
	s.countFlush(outcome, len(rows), e.now()-began)
	if f.isLarge() {
		s.judgeLarge(&f.job, outcome)
	}
	switch outcome := outcome.(type) {
	case flush.Committed:
		s.table.record(began, nil)
		s.recall.learn(&f.job, began)
		f.answerCommitted(rows)
	case flush.RolledBack:
		s.table.record(began, outcome.Err)
		f.recoverFrom(rows, outcome)
	case flush.Uncertain:
		e.log.Warn("a flush has an uncertain outcome", "table", s.plan.Table.QualifiedName(), "rows", len(rows), "error", outcome.Err)
		for i, r := range rows {
			if f.job.Copy != nil && r.Fate == flush.TurnedAway { // the prelude kept it out of the COPY
				f.replay(rows[i:i+1], Replay)
			} else {
				f.answer(rows[i:i+1], Uncertain)
			}
		}
	}
}

func (f *flight) answerCommitted(rows []*row) {
	for i, r := range rows {
		if r.Fate == flush.TurnedAway {
			f.replay(rows[i:i+1], Replay)
		} else {
			f.answer(rows[i:i+1], Committed)
		}
	}
}

// dropOut answers a row that should not be sent after all, and reports whether it did.
func (f *flight) dropOut(r *row) bool {
	switch {
	case r.abandoned.Load():
		f.answer([]*row{r}, Gone)
	case r.shape.table.stale.Load():
		f.answer([]*row{r}, replan)
	case f.guards&plan.GuardValues != 0 && !r.plausible(), f.guards&plan.GuardRecent != 0 && r.shape.recall.repeats(&r.Row):
		f.replay([]*row{r}, Replay)
	default:
		return false
	}
	return true
}

// replay answers rows that must run alone. The outcome is Replay or Blocked.
func (f *flight) replay(rows []*row, outcome Outcome) {
	for _, r := range rows {
		if !r.parseOnly {
			r.shape.guards.noteBadRow(f.line.engine.now())
			r.shape.stats.replayed.Add(1)
		}
	}
	f.answer(rows, outcome)
}

// answer sets the outcome of rows. They remain the flight's until wake.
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
