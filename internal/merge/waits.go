package merge

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
)

// waitsPerNode spaces a node's counts, so that any number of nodes with little to do make twenty a second together.
const waitsPerNode = 50 * time.Millisecond

// waitSampler decides which readings of the load count the server's wait events. That costs the server about 3 µs for each
// of its connections, and the rest of a reading as much as ten of them. See journal/polls.md.
//
// While flushes do not fight, the last count serves on. A fight slows the node's own flushes, which brings the next count forward.
type waitSampler struct {
	last   batch.Waits
	at     time.Duration // 0 before the first count
	worked time.Duration // by the server on the node's flushes, from then until the last reading
}

// isDue takes the server's work since the last reading.
func (s *waitSampler) isDue(now, worked time.Duration, nodes int, quota *batch.Quota) bool {
	calm := s.at > 0 && !s.last.Fight() && quota.Flushes() == 0 && !quota.Lately()
	return !calm || s.worked+worked >= loadWork || now-s.at >= time.Duration(nodes)*waitsPerNode
}

// take returns the waits that a reading stands for.
func (s *waitSampler) take(now, worked time.Duration, waits batch.Waits, counted bool) batch.Waits {
	if s.worked += worked; counted {
		*s = waitSampler{last: waits, at: now}
	}
	return s.last
}
