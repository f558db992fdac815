package schema

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyUnlikeLookUpsRunSideBySide(t *testing.T) {
	for subjects, want := range map[int]int32{1: 1, 500: 1 + furtherTurns} {
		synctest.Test(t, func(t *testing.T) {
			var (
				known    sync.Map
				reading  atomic.Int32
				mu       sync.Mutex
				most     int32
				sessions sync.WaitGroup
			)
			turns := newTurns()
			for i := range 500 {
				sessions.Go(func() {
					end := turns.take()
					_, isKnown := known.Load(i % subjects)
					if !isKnown {
						reading.Add(1)
						time.Sleep(time.Millisecond)
						mu.Lock()
						most = max(most, reading.Add(-1)+1)
						mu.Unlock()
						time.Sleep(time.Millisecond)
						known.Store(i%subjects, true)
					}
					end(!isKnown)
				})
			}
			sessions.Wait()
			if most != want {
				t.Errorf("with %d subjects, %d read at once", subjects, most)
			}
		})
	}
}
