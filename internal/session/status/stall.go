package status

import (
	"sync/atomic"
	"time"
)

// Stall follows the writes to a client that holds a backend. The kernel ends one only when much of its buffer is free, which
// takes a slow reader long.
type Stall struct {
	writes atomic.Uint32 // odd during one

	// As the last sweep saw them.
	write       uint32
	undelivered int
	since       time.Time
}

// Toggle comes before such a write, and again after it.
func (st *Stall) Toggle() { st.writes.Add(1) }

// Lasted returns for how long the client has taken nothing of a write.
func (st *Stall) Lasted(now time.Time, undelivered func() int) time.Duration {
	write := st.writes.Load()
	if write%2 == 0 {
		return 0
	}
	if left := undelivered(); write != st.write || left != st.undelivered {
		st.write, st.undelivered, st.since = write, left, now
	}
	return now.Sub(st.since)
}
