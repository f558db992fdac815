package status

import (
	"testing"
	"time"
)

func TestStallCountsFromTheLastProgress(t *testing.T) {
	var st Stall
	for minute, step := range []struct {
		writes      uint32
		undelivered int
		minutes     time.Duration
	}{{0, 0, 0}, {1, 900, 0}, {1, 900, 1}, {1, 800, 0}, {1, 800, 1}, {1, 800, 2}, {3, 800, 0}, {4, 800, 0}, {4, 800, 0}} {
		st.writes.Store(step.writes)
		if got := st.Lasted(time.Unix(int64(60*minute), 0), func() int { return step.undelivered }); got/time.Minute != step.minutes {
			t.Errorf("at minute %d the stall has lasted %v", minute, got)
		}
	}
}
