package merge

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The work falls on a row of some node. It is done if that passes through, and else a flush times out and it falls on the next.
func TestDeferredWorkIsDoneAfterFewTimeouts(t *testing.T) {
	const limit = 800 * time.Millisecond
	for _, nodes := range []int{1, 3, 16} {
		for _, defers := range []bool{true, false} {
			random, tables, now, timeouts := rand.New(rand.NewPCG(1, 0)), make([]upkeep, nodes), time.Hour, 0
			const rounds = 100
			for range rounds {
				now += 2 * timeoutsRecur
				for u := &tables[random.IntN(nodes)]; !u.makesWay(now); u = &tables[random.IntN(nodes)] {
					if now, timeouts = now+limit, timeouts+1; timeouts > rounds*2*nodes {
						t.Fatalf("%d nodes have had %d timeouts", nodes, timeouts)
					}
					u.noteTimeout(smallFlush, defers, limit, now)
				}
			}
		}
	}
}

func TestStallsAndLargeBatchesMakeNoRowPassThrough(t *testing.T) {
	const limit = 800 * time.Millisecond
	var stalled, large upkeep
	for i := range 20 {
		stalled.noteTimeout(1, true, limit, time.Hour+time.Duration(i)*time.Millisecond)
		large.noteTimeout(smallFlush+1, false, limit, time.Hour+time.Duration(i)*limit)
	}
	if stalled.makesWay(0) || large.makesWay(0) {
		t.Errorf("rows pass through after one stall: %v; after large batches: %v", stalled.makesWay(0), large.makesWay(0))
	}
}
