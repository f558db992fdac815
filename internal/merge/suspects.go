package merge

import (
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
		wait := f.lockWait(row, now)
		verdict := f.backend.RunAlone(&r.Row, wait, now)
		f.inFlight = nil
		switch outcome, waits := f.engine.judge(r, verdict, wait); {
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

// judge returns the outcome of a row that has run alone, unless it must go on waiting for a lock. lockWait is how long it could wait for each.
func (e *Engine) judge(r *row, v flush.Verdict, lockWait time.Duration) (outcome Outcome, waits bool) {
	now := e.now()
	r.ranAlone = true
	if r.noteWait(v.Err, now-lockWait); isLockTimeout(v.Err) {
		r.atTable = v.AtTable
	}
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
