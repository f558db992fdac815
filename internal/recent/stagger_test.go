package recent

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestStaggeredLoadsOverlapAndServeOnlyEarlierCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takes, gap = 80 * time.Millisecond, 10 * time.Millisecond
		var loads atomic.Int32
		c := Cache[int, time.Time]{MaxAge: time.Hour, Capacity: 1, Stagger: func() time.Duration { return gap }}
		c.Load = func(int) (time.Time, error) {
			began := time.Now()
			loads.Add(1)
			time.Sleep(takes)
			return began, nil
		}
		for range 200 {
			go func() {
				asked := time.Now()
				if began, _ := c.GetSince(t.Context(), 0, asked); began.Before(asked) || time.Since(asked) > takes+gap {
					t.Errorf("after %s it has a value from %s before its question", time.Since(asked), asked.Sub(began))
				}
			}()
			time.Sleep(time.Millisecond + 1)
		}
		if time.Sleep(time.Second); loads.Load() > 22 {
			t.Errorf("%d loads", loads.Load())
		}
	})
}
