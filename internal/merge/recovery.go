package merge

import (
	"errors"
	"slices"
	"time"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/flush"
	"pgcarpool/internal/plan"
)

const (
	// noCopyLasts is how long a shape whose COPY has failed goes without another.
	noCopyLasts = 250 * time.Millisecond
	// brokenLasts is how long a shape whose statement fails goes without flushes.
	brokenLasts = time.Second
)

// recoverFrom decides what becomes of rows whose flush certainly rolled back.
func (f *flight) recoverFrom(rows []*row, failed flush.RolledBack) {
	s, now := f.shape, f.shape.engine.now()
	f.failed = true
	if f.job.Copy != nil && failed.Cause != batch.Busy {
		s.noCopyTill.store(now + noCopyLasts)
	}
	if allowed := s.guards.allowed(failed.Remedy); allowed != failed.Remedy {
		// A banned guard remedies nothing, and counting on it would repeat this flush for ever.
		failed.Remedy = allowed
		failed.Remedied = allowed != 0 || f.job.Copy != nil
	}
	if failed.Remedy != 0 {
		f.guards |= failed.Remedy
		s.guards.turnOn(failed.Remedy, now)
	}
	if failed.Remedy&duplicateGuards != 0 {
		s.recall.distrust(now)
	}
	switch failed.Cause {
	case batch.BlockedRow:
		f.hurried = true
		s.hurriedTill.store(now + hurryLasts)
	case batch.Busy:
		if s.table.stale.Load() {
			f.answer(rows, replan)
			return
		}
		if errors.Is(failed.Err, flush.ErrRestless) {
			rows = f.setBack(rows)
		}
		rows = f.outwait(rows, failed.Err, now)
	case batch.Broken:
		if f.dropGuards(failed.Err) {
			f.groups = append(f.groups, rows)
			return
		}
		s.brokenTill.store(now + brokenLasts)
	}
	f.isolate(rows, failed.Failure)
}

// isolate sets a failure's suspects aside, and has the other rows sent again.
func (f *flight) isolate(rows []*row, failure batch.Failure) {
	recovery := batch.Isolate(rows, failure)
	f.replay(recovery.Alone, Replay)
	f.replay(recovery.Blocked, Blocked)
	f.later = append(f.later, recovery.Later...)
	for _, group := range slices.Backward(recovery.Again) {
		f.groups = append(f.groups, group)
	}
}

// outwait prepares for rows to wait until their table can be had, and returns
// those that will. A row whose client's lock timeout has passed gets its error alone.
// A huge one waits alone too, so as not to be sent over and over.
func (f *flight) outwait(rows []*row, cause error, now time.Duration) []*row {
	if !isLockTimeout(cause) {
		return rows
	}
	if f.hurried {
		// The short wait itself may be the cause.
		f.hurried = false
		f.shape.hurriedTill.store(0)
	} else {
		f.pause = retryPause
	}
	return slices.DeleteFunc(rows, func(r *row) bool {
		switch {
		case r.isHuge():
			f.replay([]*row{r}, Replay)
		case r.lockTimeout > 0 && now > r.arrived+r.lockTimeout:
			f.replay([]*row{r}, Blocked)
		default:
			return false
		}
		return true
	})
}

// dropGuards gives up the guards that may have broken the statement, and
// reports whether there were any.
func (f *flight) dropGuards(cause error) bool {
	p := f.shape.plan
	optional := f.guards &^ (p.Required | plan.InProxy)
	if optional == 0 || !flush.BlamesStatement(cause) {
		return false
	}
	f.shape.guards.ban(optional)
	f.guards &^= optional
	return true
}
