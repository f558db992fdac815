package recent

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// counting returns a cache whose loads take a second and return their own number, or fail while failing is set.
func counting() (c *Cache[int, int64], loads *atomic.Int64, failing *atomic.Bool) {
	loads, failing = new(atomic.Int64), new(atomic.Bool)
	return &Cache[int, int64]{MaxAge: 10 * time.Second, Capacity: 4, Load: func(int) (int64, error) {
		n, failed := loads.Add(1), failing.Load()
		time.Sleep(time.Second)
		if failed {
			return 0, errors.New("refused")
		}
		return n, nil
	}}, loads, failing
}

// get checks a value, where 0 stands for an error, and how long it took.
func get(t *testing.T, c *Cache[int, int64], want int64, wait time.Duration) {
	t.Helper()
	began := time.Now()
	if got, err := c.Get(t.Context(), 0); got != want || (err != nil) != (want == 0) || time.Since(began) != wait {
		t.Errorf("got %d, %v after %s; want %d after %s", got, err, time.Since(began), want, wait)
	}
}

func TestLoadsAreSharedRefreshedAheadAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _, _ := counting()
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() { get(t, c, 1, time.Second) })
		}
		callers.Wait()
		time.Sleep(4 * time.Second)
		get(t, c, 1, 0)
		time.Sleep(2 * time.Second)
		get(t, c, 2, 0)
		time.Sleep(8 * time.Second) // ten after the second load began
		get(t, c, 3, time.Second)
	})
}

func TestErrorComesOnlyFromALoadThatBeganLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _, failing := counting()
		failing.Store(true)
		go get(t, c, 0, time.Second)
		time.Sleep(time.Second / 2)
		failing.Store(false)
		get(t, c, 2, time.Second/2+retryGap+time.Second)
	})
}

func TestFailedRefreshDropsTheValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _, failing := counting()
		get(t, c, 1, time.Second)
		failing.Store(true)
		time.Sleep(4 * time.Second)
		get(t, c, 1, 0)
		time.Sleep(2 * time.Second)
		get(t, c, 0, time.Second)
	})
}

func TestCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _, _ := counting()
		for key := range 20 {
			if _, err := c.Get(t.Context(), key); err != nil || len(c.entries) > c.Capacity {
				t.Fatalf("%d entries, %v", len(c.entries), err)
			}
		}
	})
}
