package merge

import (
	"hash/crc32"
	"time"

	"pgcarpool/internal/batch"
)

// A flush holds its keys until it commits. So upserts whose batches all have the same hot keys run one at
// a time, on all nodes together, and use one of the server's cores. When that is not enough, a shape's rows are
// therefore divided by key among several lines. Every node divides them alike, and a flush waits only for
// those of its own stripe.
const (
	stripeCount = 4
	// Batches grow to this size only if flushes can hardly keep up. Smaller ones are not worth dividing.
	minStripedRows = 128
)

// newStripes returns the lines for a shape's hot keys, or none if it can have no such keys.
func newStripes(s *shape) []line {
	if !s.plan.Keyed {
		return nil
	}
	policy := s.engine.policy()
	policy.MaxFlights = max(1, policy.MaxFlights/stripeCount)
	stripes := make([]line, stripeCount)
	for i := range stripes {
		stripes[i].init(s.engine, s.scope, s, policy)
		stripes[i].hotKeysTill.store(batch.Never)
	}
	return stripes
}

// noteHotKeys records that a flight's batch repeats its keys.
func (s *shape) noteHotKeys(f *flight, now time.Duration) {
	s.hotKeysTill.store(now + hotKeysLast)
	rows := len(f.rows)
	if f.line != &s.line {
		rows *= stripeCount
	}
	if rows >= minStripedRows {
		s.stripedTill.store(now + hotKeysLast)
	}
}

// lineFor returns the line in which a row that has just arrived should park.
func (s *shape) lineFor(r *row) *line {
	if s.goesLarge(r) {
		return &s.large
	}
	if r.arrived >= s.stripedTill.load() {
		return &s.line
	}
	var hash uint32
	for _, slot := range s.plan.Key {
		hash = crc32.Update(hash, crc32.IEEETable, r.Cells[slot].Bytes)
	}
	return &s.stripes[hash%stripeCount]
}
