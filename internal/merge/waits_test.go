package merge

import (
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
)

// countsOfAll returns how often a fleet counts the waits in a second, if the server spends so much of each on its flushes.
func countsOfAll(nodes int, work time.Duration, waits batch.Waits) int {
	const span = 100 * time.Second
	var s waitSampler
	var counts int
	worked := work / time.Duration(nodes) / (time.Second / loadInterval)
	for now := loadInterval; now <= span; now += loadInterval {
		due := s.isDue(now, worked, nodes, &batch.Quota{})
		if s.take(now, worked, waits, due); due {
			counts++
		}
	}
	return counts * nodes / int(span/time.Second)
}

func TestCountsOfWaitsDoNotGrowWithTheNodes(t *testing.T) {
	for _, nodes := range []int{10, 50, 200} {
		if n := countsOfAll(nodes, time.Second, batch.Waits{Running: 2}); n > 22 {
			t.Errorf("%d calm nodes count %d times a second", nodes, n)
		}
		if n := countsOfAll(nodes, time.Second, batch.Waits{Running: 2, Contending: 9}); n != 5*nodes {
			t.Errorf("%d nodes whose flushes fight count %d times a second, want at each reading", nodes, n)
		}
		if n := countsOfAll(nodes, time.Duration(nodes)*time.Second, batch.Waits{Running: 2}); n != 5*nodes {
			t.Errorf("%d nodes whose flushes are slow count %d times a second, want at each reading", nodes, n)
		}
	}
}
