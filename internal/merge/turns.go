package merge

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
)

// The server keeps no order among those that wait for a row which keeps changing: at each commit all wake, and race down its
// versions. Among many nodes' flushes some then starve, time out and are cut smaller, and the race only gets longer.
// So once flushes of hot keys have waited for long, they queue for a turn instead, which goes in order.

// queues reports whether a flush of a shape should.
func (f *flight) queues(s *shape, now time.Duration) bool {
	return f.serial && now < s.table.lineTill.load() && now >= s.noTurnTill.load()
}

// beginsLine looks for a long wait in a flush, and reports whether the next will queue where this one has not.
func (f *flight) beginsLine(s *shape, result *flush.Result, now time.Duration) bool {
	if !f.serial || result.Worked <= minQueueingWait && !result.NoTurn && result.Cause != batch.TooLong {
		return false
	}
	if s.table.lineTill.store(now + turnsLast); !result.NoTurn { // whoever has kept the turn from it, the flushes go on
		s.noTurnTill.store(0)
	}
	return !f.job.Queues
}
