package merge

import (
	"errors"
	"time"

	"pgcarpool/internal/batch"
	"pgcarpool/internal/flush"
	"pgcarpool/internal/pool"
	"pgcarpool/internal/wire"
)

// Storing a large row takes the server longer than a flush's fixed cost, and much of that time it waits to extend
// the table or to write. So such rows need many backends more than they need company. They park in a line of
// their own, where no small row waits behind them, and gather only while all of its backends are busy.
const (
	largeRow        = 16 << 10
	largeBatchBytes = 512 << 10

	// A huge row is not screened, and goes in no mixed batch. If it is replayed, it has a lane of its own.
	hugeRow = 64 << 10
	// The line for large rows closes for this long after it has proved unsuitable.
	largeClosedFor = 10 * time.Second
)

func (s *shape) initLarge() {
	policy := s.engine.policy()
	policy.Eager, policy.MaxBytes, policy.MaxFlights = true, largeBatchBytes, s.engine.pool.Limit(pool.Large)
	s.large.init(s.engine, s.scope, s, policy)
	s.large.class = pool.Large
}

func (f *flight) isLarge() bool { return f.line.class == pool.Large }

func (r *row) isHuge() bool { return r.bytes > hugeRow }

// goesLarge reports whether a row that has just arrived should park in the line for large rows. If it
// should not, a huge row is replayed, and any other goes with the small ones.
func (s *shape) goesLarge(r *row) bool {
	return r.bytes > largeRow && s.own == nil && r.arrived > max(s.largeClosedTill.load(), s.hotKeysTill.load())
}

// judgeLarge closes the line for large rows if a flush shows that they share hot keys, for which its many
// flushes would only queue, or that one row can outlast a flush's statement_timeout.
func (s *shape) judgeLarge(job *flush.Job, outcome flush.Outcome) {
	unsuitable := len(job.Ends) > 1
	failed, _ := outcome.(flush.RolledBack)
	if e, ok := errors.AsType[*wire.Error](failed.Err); ok {
		contended := s.plan.Upsert && failed.Cause == batch.BlockedRow && e.Where != "" // not the wait to extend the table
		unsuitable = unsuitable || contended || e.Code == wire.CodeCancelled && len(job.Rows) == 1
	}
	if unsuitable {
		s.largeClosedTill.store(s.engine.now() + largeClosedFor)
	}
}
