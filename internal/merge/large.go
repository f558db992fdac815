package merge

import (
	"time"

	"pgcarpool/internal/pool"
)

// Storing a large row takes the server longer than a flush's fixed cost, and much of that time it waits to extend
// the table or to write. So such rows need many backends more than they need company. They park in a line of
// their own, where no small row waits behind them, and gather only while all of its backends are busy.
const (
	largeRow        = 16 << 10
	largeBatchBytes = 512 << 10

	// A huge row is not screened, and goes in no mixed batch. If it is replayed, it has a lane of its own.
	hugeRow = 64 << 10
	// Once a large row has outlasted a flush's statement_timeout, its shape's huge rows are replayed for slowLasts.
	slowLasts = time.Minute
)

func (s *shape) initLarge() {
	policy := s.engine.policy()
	policy.Eager, policy.MaxBytes, policy.MaxFlights = true, largeBatchBytes, s.engine.pool.Limit(pool.Large)
	s.large.init(s.engine, s.scope, s, policy)
	s.large.class = pool.Large
}

func (f *flight) isLarge() bool { return f.line.class == pool.Large }

func (r *row) isHuge() bool { return r.bytes > hugeRow }

// hasRoomFor reports whether a row that has just arrived is not too large for the shape's flushes.
func (s *shape) hasRoomFor(r *row) bool {
	return !r.isHuge() || s.own == nil && r.arrived > s.slowTill.load()
}
