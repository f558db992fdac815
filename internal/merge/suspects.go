package merge

import (
	"cmp"
	"errors"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// A flight's suspects run alone on its backend, behind its commit. That is quick while they fail. Those that succeed each
// wait for the disk, so once maxInnocent more have succeeded than failed, the others are left to their sessions, which run side by side.
const maxInnocent = 4

// runSuspects runs the rows that the flight has set aside.
func (f *flight) runSuspects() {
	defer func() { clear(f.suspects); f.suspects = f.suspects[:0] }()
	slices.SortStableFunc(f.suspects, func(a, b *row) int { return cmp.Compare(a.Fate, b.Fate) }) // the Contested last, since they may wait
	innocent := 0
	for i, r := range f.suspects {
		row, now := f.suspects[i:i+1], f.engine.now()
		if r.shape.spend(aloneCost, now); innocent >= maxInnocent || f.backend.Lost() || r.abandoned.Load() || r.unit != nil || !r.RunsAlone() {
			f.answer(row, Replay)
			continue
		}
		r.accuser, f.inFlight = r.Guard, row
		wait, full := f.lockWait(row, now)
		verdict := f.backend.RunAlone(&r.Row, wait, now)
		f.inFlight = nil
		switch outcome := f.engine.judge(r, verdict); outcome {
		case Blocked:
			f.hurried, f.waitedInFull = true, f.waitedInFull || full
			f.block(row)
		case Committed:
			innocent++
			f.answer(row, outcome)
		default:
			innocent = max(0, innocent-1)
			f.answer(row, outcome)
		}
		f.wake()
	}
}

// judge returns the outcome of a row that has run alone.
func (e *Engine) judge(r *row, v flush.Verdict) Outcome {
	now := e.now()
	r.ranAlone = true
	switch {
	case v.End == batch.Uncertain:
		e.log.Warn("a row that ran alone has an uncertain outcome", "table", r.shape.Plan.Table.QualifiedName(), "error", v.Err)
		return Uncertain
	case v.End == batch.Committed:
		r.shape.Guards.Judge(r.accuser, false, now)
		return Committed
	case errors.Is(v.Err, flush.ErrStale), errors.Is(v.Err, flush.ErrRecheck), errors.Is(v.Err, flush.ErrChanging), errors.Is(v.Err, flush.ErrNearEnd):
		r.shape.table.record(v.Err, now)
		return replan
	case isLockTimeout(v.Err), wire.HasCode(v.Err, wire.CodeDeadlock):
		return Blocked
	case wire.HasCode(v.Err, wire.CodeCancelled): // by the flush's timeout, which is not its client's
		return Replay
	}
	if _, refused := wire.Refusal(v.Err); refused {
		r.shape.Guards.Judge(r.accuser, true, now)
	}
	if v.Refusal == nil {
		return Replay
	}
	r.refusal, r.unbound = v.Refusal, v.Unbound
	return Refused
}
