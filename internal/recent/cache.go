// Package recent caches answers that must be both cheap and fresh, such as
// whether a role may log in.
package recent

import (
	"context"
	"sync"
	"time"
)

// retryGap spaces the loads of a key that keeps failing.
const retryGap = 100 * time.Millisecond

// Cache runs one load at a time for each key, however many callers ask.
//
// A value is served until MaxAge after its load began, and from half that age
// a caller starts the next load without waiting for it. An error is never
// cached: a caller gets one only from a load that began after it asked.
type Cache[K comparable, V any] struct {
	MaxAge   time.Duration
	Capacity int
	Load     func(K) (V, error) // runs in its own goroutine, and must bound its time

	// Stretch, if set, gives a factor for MaxAge.
	Stretch func() int

	// Stagger, if set and positive, lets a load begin that long after one that still runs, for a caller who cannot use that.
	Stagger func() time.Duration

	mu      sync.Mutex
	entries map[K]*entry[V]
}

type entry[V any] struct {
	value   V
	loaded  time.Time // when value's load began; zero if there is no value
	failed  time.Time
	running *load[V]
}

type load[V any] struct {
	began time.Time // zero until then; written under Cache.mu
	done  chan struct{}
	value V
	err   error
}

// Get returns the value of a key.
func (c *Cache[K, V]) Get(ctx context.Context, key K) (V, error) {
	return c.GetSince(ctx, key, time.Time{})
}

// GetSince is Get for a value whose load began after the given time.
func (c *Cache[K, V]) GetSince(ctx context.Context, key K, since time.Time) (V, error) {
	for first := true; ; first = false {
		value, running, begun := c.find(key, since)
		if running == nil {
			return value, nil
		}
		select {
		case <-ctx.Done():
			return value, ctx.Err()
		case <-running.done:
		}
		if running.err == nil && running.began.After(since) || !begun || !first {
			return running.value, running.err
		}
	}
}

// find returns a fresh value, or else the load to wait for and whether it has begun.
func (c *Cache[K, V]) find(key K, since time.Time) (value V, running *load[V], begun bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[key]
	if e == nil {
		e = c.add(key)
	}
	age, maxAge := time.Since(e.loaded), c.MaxAge
	if c.Stretch != nil {
		maxAge *= time.Duration(c.Stretch())
	}
	if e.loaded.Before(since) {
		age = maxAge
	}
	if age >= maxAge/2 && e.running == nil {
		e.running = &load[V]{done: make(chan struct{})}
		go c.run(key, e, e.running, retryGap-time.Since(e.failed))
	}
	if age < maxAge {
		return e.value, nil, false
	}
	if began := e.running.began; c.Stagger != nil && !began.IsZero() && began.Before(since) {
		if gap := c.Stagger(); gap > 0 {
			e.running = &load[V]{done: make(chan struct{})}
			go c.run(key, e, e.running, gap-time.Since(began))
		}
	}
	return value, e.running, !e.running.began.IsZero()
}

// add makes room by sampling: a few entries are looked at, and the stalest goes.
func (c *Cache[K, V]) add(key K) *entry[V] {
	const sample = 8
	if c.entries == nil {
		c.entries = map[K]*entry[V]{}
	}
	if len(c.entries) >= c.Capacity {
		var victim K
		seen, stalest := 0, time.Now()
		for k, e := range c.entries {
			if !e.loaded.After(stalest) {
				victim, stalest = k, e.loaded
			}
			if seen++; seen == sample {
				break
			}
		}
		delete(c.entries, victim)
	}
	e := &entry[V]{}
	c.entries[key] = e
	return e
}

func (c *Cache[K, V]) run(key K, e *entry[V], l *load[V], delay time.Duration) {
	time.Sleep(delay)
	c.mu.Lock()
	l.began = time.Now()
	c.mu.Unlock()

	l.value, l.err = c.Load(key)

	c.mu.Lock()
	later := e.running
	if l.err != nil {
		*e = entry[V]{failed: time.Now()}
	} else if l.began.After(e.loaded) {
		*e = entry[V]{value: l.value, loaded: l.began}
	}
	if e.running = later; later == l {
		e.running = nil
	}
	c.mu.Unlock()
	close(l.done)
}
