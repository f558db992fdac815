package batch

import (
	"sync/atomic"
	"time"
)

// A flush holds its keys until it commits. So batches that all have the same hot keys run one at a time, on all nodes
// together, and use one of the server's cores. When that is not enough, their rows are divided by key into stripes.

// Stripe is the keys whose hashes end in the same bits. Stripe 0 has all, and its halves are 1 and 2; those of 1 are 3 and 4.
// All nodes hash alike. So however far each has divided, a flush waits only for those whose stripes hold its own, or are part of it.
type Stripe uint8

// Parent returns the stripe of which s is a half.
func (s Stripe) Parent() Stripe { return (s - 1) / 2 }

const (
	// Only the first dividable stripes have halves. Each stripe in use takes a backend.
	dividable = 7
	// So many rows gather in a stripe only if its flushes can hardly keep up. Fewer are not worth dividing.
	divideRows = 128
	// Two halves are joined when neither has had joinRows for stripeLasts.
	joinRows    = divideRows / 4
	stripeLasts = time.Second
)

// Stripes is how a node divides a table's rows. It is safe for concurrent use.
type Stripes struct{ dividedTill [dividable]atomic.Int64 }

// Of returns the stripe for the hash of a key.
func (t *Stripes) Of(key uint64, now time.Duration) (s Stripe) {
	for ; s < dividable && int64(now) < t.dividedTill[s].Load(); key >>= 1 {
		s = 2*s + 1 + Stripe(key&1)
	}
	return s
}

// Note takes the Crowd of a stripe's queue.
func (t *Stripes) Note(s Stripe, crowd int, now time.Duration) {
	till := int64(now + stripeLasts)
	if crowd >= divideRows && s < dividable {
		t.dividedTill[s].Store(till)
	}
	for crowd >= joinRows && s > 0 {
		s = s.Parent()
		t.dividedTill[s].Store(till)
	}
}

// Crowd returns the number of rows that are parked or in flight.
func (q *Queue[R]) Crowd() int { return q.Len() + q.flying }

// HotKeys finds the keys that keep coming back, however their rows are cut into batches.
type HotKeys struct {
	rows  int
	slots [256]struct {
		key          uint64
		last, before int // the numbers of its latest rows, counted from 1
	}
}

// Hot is how often a hot key comes within a crowd. Twice may be chance, or a client that sends its key again.
const Hot = 3

// Add takes the hash of the next row's key, and returns how often that has come in the last crowd rows, up to Hot.
func (h *HotKeys) Add(key uint64, crowd int) (times int) {
	h.rows++
	s := &h.slots[key>>56]
	if s.key != key {
		s.key, s.last, s.before = key, 0, 0
	}
	for _, row := range [Hot]int{s.before, s.last, h.rows} {
		if row > 0 && h.rows-row < crowd {
			times++
		}
	}
	s.last, s.before = h.rows, s.last
	return times
}
