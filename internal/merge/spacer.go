package merge

import (
	"sync"
	"time"
)

// Inserts that have waited for backends get them together. If their key has a rounded time, they would then be each other's
// duplicates. So they start nearly as far apart as they came, which lets a backlog shrink, and a few milliseconds at most.
const (
	spacedShare = 0.75
	maxSpace    = 4 * time.Millisecond
)

// spacer has the times of the last such insert into a table.
type spacer struct {
	mu              sync.Mutex
	arrived, starts time.Duration
}

// next returns when an insert may start.
func (s *spacer) next(arrived, now time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	space := min(time.Duration(spacedShare*float64((arrived-s.arrived).Abs())), maxSpace)
	s.arrived, s.starts = arrived, max(now, s.starts+space)
	return s.starts
}

// KeepDistance waits until a statement that passes through may start. Its session must have a backend.
func (c *Client) KeepDistance() {
	if s := c.spacer; s != nil {
		now := c.engine.now()
		c.spacer = nil
		time.Sleep(s.next(c.row.arrived, now) - now)
	}
}
