package merge

import (
	"time"

	"pgcarpool/internal/pool"
)

// A large row costs the server far more than a statement does, and an array would make it copy the values
// again. So such rows go as their clients' own statements, in mixed batches. They have a line and backends
// of their own, where no small row waits behind them, and gather only while those backends are all busy.
const (
	largeRow = 16 << 10
	// If it cannot mix, a row of up to maxArrayRow goes with the small ones, and a larger one is replayed.
	maxArrayRow = 64 << 10

	largeBatchBytes = 512 << 10
	// Large rows queue to extend their table, so each may wait for longer than lockWait. See mixedRows.
	largeBatchRows = 8
	largeLockWait  = 100 * time.Millisecond

	// Once one has been too slow for a flush's statement_timeout, a form's large rows are replayed for slowLasts.
	slowLasts = time.Minute
)

// isLarge judges a request before it is read, so its text counts with its values.
func (r *Request) isLarge() bool {
	size := len(r.SQL)
	for _, v := range r.bind().Params {
		size += len(v)
	}
	return size > largeRow
}

func (m *mixer) initLarge() {
	policy := m.engine.policy()
	policy.Eager, policy.MaxFlights = true, m.engine.pool.Limit(pool.Large)
	policy.MaxRows, policy.MaxBytes = largeBatchRows, largeBatchBytes
	m.large.init(m.engine, m.scope, m, policy)
	m.large.class = pool.Large
}

// lineFor returns the line in which a row that has just arrived should park.
func (m *mixer) lineFor(r *row) *line {
	if r.large {
		return &m.large
	}
	return &m.line
}

// takes reports whether a row is not too large for the shape's flushes.
func (s *shape) takes(r *row) bool {
	if s.own == nil {
		return r.bytes <= maxArrayRow
	}
	return !r.large || r.arrived > s.slowTill.load()
}
