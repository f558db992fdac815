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
	timerSlack  = 1200 * time.Microsecond // any sleep may be so late, which must not add up
)

// spacer has the times of the last such insert into a table.
type spacer struct {
	mu               sync.Mutex // held for the whole wait, so that one which ends late puts off the next
	arrived, started time.Duration
}

// wait returns when an insert may start.
func (s *spacer) wait(arrived time.Duration, now func() time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	space := min(time.Duration(spacedShare*float64((arrived-s.arrived).Abs())), maxSpace)
	due := s.started + space
	time.Sleep(due - now())
	s.arrived, s.started = arrived, max(due, now()-timerSlack)
}

// KeepDistance waits until a statement that passes through may start. Its session must have a backend.
func (c *Client) KeepDistance() {
	if s := c.spacer; s != nil {
		c.spacer = nil
		s.wait(c.row.arrived, c.engine.now)
	}
}
