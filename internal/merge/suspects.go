package merge

import (
	"cmp"
	"errors"
	"time"

	"pgcarpool/internal/merge/batch"
	"pgcarpool/internal/merge/flush"
	"pgcarpool/internal/pg/wire"
)

// A flight's suspects run alone on its backend, behind its commit. That is quick while they fail. Those that succeed each
// wait for the disk, so once maxInnocent more have succeeded than failed, the others are left to their sessions, which run side by side.
const maxInnocent = 4

// runSuspects runs the rows that the flight has set aside.
func (f *flight) runSuspects() {
	defer func() { clear(f.suspects); f.suspects = f.suspects[:0] }()
	innocent := 0
	for i, r := range f.suspects {
		row, now := f.suspects[i:i+1], f.engine.now()
		if r.shape.spend(aloneCost, now); innocent >= maxInnocent || f.backend.Lost() || r.abandoned.Load() {
			f.answer(row, Replay)
			continue
		}
		r.accuser, f.inFlight = r.Guard, row
		verdict := f.backend.RunAlone(&r.Row, f.lockWait(row, now), now)
		f.inFlight = nil
		switch outcome, waits := f.engine.judge(r, verdict); {
		case waits:
			f.wait(row)
		case outcome == Committed:
			innocent++
			f.answer(row, outcome)
		default:
			innocent = max(0, innocent-1)
			f.answer(row, outcome)
		}
		f.wake()
	}
}

// judge returns the outcome of a row that has run alone, unless it must go on waiting for a lock.
func (e *Engine) judge(r *row, v flush.Verdict) (outcome Outcome, waits bool) {
	now := e.now()
	r.ranAlone = true
	switch {
	case v.End == batch.Uncertain:
		e.log.Warn("a row that ran alone has an uncertain outcome", "table", r.shape.Plan.Table.QualifiedName(), "error", v.Err)
		return Uncertain, false
	case v.End == batch.Committed:
		r.shape.Guards.Judge(r.accuser, false, now)
		return Committed, false
	case errors.Is(v.Err, flush.ErrStale), errors.Is(v.Err, flush.ErrRecheck), errors.Is(v.Err, flush.ErrChanging), errors.Is(v.Err, flush.ErrNearEnd):
		r.shape.table.record(v.Err, now)
		return replan, false
	case wire.HasCode(v.Err, wire.CodeLockTimeout) && now < r.lockDeadline():
		r.noteContext(v.Err)
		return 0, true
	case wire.HasCode(v.Err, wire.CodeCancelled) && !r.abandoned.Load() && now < r.deadline: // not for its client's reasons
		return Replay, false
	}
	if _, refused := wire.Refusal(v.Err); refused && !v.Waited {
		r.shape.Guards.Judge(r.accuser, true, now)
	}
	if v.Refusal == nil {
		return Replay, false
	}
	r.refusal, r.unbound = v.Refusal, v.Unbound
	return Refused, false
}

// noteBlocked records that the row has been waiting for a lock since the given time, if not longer.
func (r *row) noteBlocked(since time.Duration) { r.blockedAt = cmp.Or(r.blockedAt, since) }

// noteContext takes the error of a wait for a lock that a statement with only this row has given up.
func (r *row) noteContext(err error) {
	if e, refused := wire.Refusal(err); refused && e.Code == wire.CodeLockTimeout {
		r.blockedIn = e.Where
	}
}

// stopped returns the result of a row that stops waiting. A timeout or a cancel says where, as the server's would.
func (r *row) stopped(why *Result) Result {
	result := *why
	if why.Err != nil && why.Err.Code == wire.CodeCancelled && r.blockedIn != "" {
		e := *why.Err
		e.Where, result.Err = r.blockedIn, &e
	}
	return result
}

// lockDeadline returns when the client's own lock_timeout passes.
func (r *row) lockDeadline() time.Duration {
	if r.lockTimeout == 0 || r.blockedAt == 0 {
		return batch.Never
	}
	return r.blockedAt + r.lockTimeout
}
