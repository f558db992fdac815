package schema

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/plain"
)

func TestOneLookUpServesTheLine(t *testing.T) {
	const sessions = 500
	for rides, want := range map[bool]int32{true: sessions / 25, false: sessions} {
		synctest.Test(t, func(t *testing.T) {
			var (
				line           turns
				read           sync.Map
				reading, taken atomic.Int32
				all            sync.WaitGroup
			)
			for n := range plain.Moment(sessions) {
				all.Go(func() {
					if others, end := line.take(plain.Want{Since: n}, rides); end != nil {
						if taken.Add(1); reading.Add(1) > maxTurns {
							t.Error("too many read at once")
						}
						time.Sleep(time.Millisecond)
						for _, w := range append(others, plain.Want{Since: n}) {
							read.Store(w.Since, true)
						}
						reading.Add(-1)
						end()
					}
					if _, ok := read.Load(n); !ok {
						t.Errorf("session %d went on, and nobody had read for it", n)
					}
				})
			}
			if all.Wait(); taken.Load() > want || line.busy != 0 {
				t.Errorf("%d turns, want %d at most; %d have not ended", taken.Load(), want, line.busy)
			}
		})
	}
}

func TestNobodyWaitsForAStuckLookUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line turns
		var all sync.WaitGroup
		var alone atomic.Int32
		_, end := line.take(plain.Want{}, true)
		for range 3 { // the first of them takes the others along, and is stuck
			all.Go(func() {
				began := time.Now()
				if others, end := line.take(plain.Want{}, true); len(others) > 0 {
					time.Sleep(time.Hour)
					end()
				} else if end != nil && time.Since(began) <= 2*patience {
					alone.Add(1)
				}
			})
		}
		synctest.Wait()
		end()
		if all.Wait(); alone.Load() != 2 {
			t.Errorf("%d went on alone, want 2", alone.Load())
		}
	})
}
