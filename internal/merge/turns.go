package merge

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// The server keeps no order among those that wait for a row which keeps changing: at each commit all wake, and race down its
// versions. Among many nodes' flushes some then starve, time out and are cut smaller, and the race only gets longer.
// So once flushes of hot keys have waited for long, they queue for a turn instead, which goes in order.

// queues reports whether a flush of a shape should.
func (f *flight) queues(s *shape, now time.Duration) bool {
	return f.queue.key.part != retries && now < s.table.lineTill.load() && now >= s.noTurnTill.load()
}

// beginsLine looks for a long wait in a flush, and reports whether the next will queue where this one has not.
func (f *flight) beginsLine(rows []*row, result *flush.Result, now time.Duration) bool {
	starved := f.hasStarved(rows, result, now)
	if !starved && (!f.serial || result.Worked <= minQueueingWait && !result.NoTurn && result.Cause != batch.TooLong) {
		return false
	}
	s := rows[0].shape
	if s.table.lineTill.store(now + turnsLast); !result.NoTurn { // whoever has kept the turn from it, the flushes go on
		s.noTurnTill.store(0)
	}
	begins := !f.job.Queues && f.queue.key.part != retries
	if s.table.keepApart(now); starved && begins {
		result.Cause = batch.NoFault
	} else if starved {
		result.Cause = batch.BlockedRow
	}
	// Rows that passed through would only join the race. But a timeout may as well be an index's clean-up, which no flush would finish.
	if hasCleanUp := result.Defers && s.Plan.Code == nil; (begins || starved) && !hasCleanUp {
		result.Outlasted = nil
	}
	return begins
}

// hasStarved reports whether a row's statement has most likely timed out in that race. No one wait need have been long, and the row is not bad.
func (f *flight) hasStarved(rows []*row, result *flush.Result, now time.Duration) bool {
	if result.End != batch.RolledBack || result.Cause != batch.BadRow || !result.Named || !wire.HasCode(result.Err, wire.CodeCancelled) || f.job.Timeout > 0 {
		return false
	}
	s := rows[result.First].blamed().shape
	return s.locksRows() && (s.Plan.Code == nil || s.table.isHot(now)) && now-f.job.Now >= f.engine.config.Limits.Statement
}

// staysInLine reports whether a flush that has missed its turn should queue once more. To go without would hold up the whole line.
func (f *flight) staysInLine(s *shape, result *flush.Result, now time.Duration) bool {
	if !result.NoTurn || !f.job.Queues {
		return false
	}
	again := s.missedTurn.Load()
	s.missedTurn.Store(!again)
	return !again && !s.table.isBlocked(now)
}
