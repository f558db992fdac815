package merge

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"pgcarpool/internal/flush"
)

// table is one version of a table, as one scope sees it.
type table struct {
	*flush.Table
	stale    atomic.Bool // there is a newer version; this is final
	verified instant     // when the latest check that passed began

	mu       sync.Mutex
	checking *check
}

// check is a running check of a table. err is set before done is closed.
type check struct {
	began time.Duration
	done  chan struct{}
	err   error
}

// verify starts a check of t outside any flush, or returns the one that is running.
func (e *Engine) verify(s scope, t *table) *check {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.checking != nil {
		return t.checking
	}
	c := &check{began: e.now(), done: make(chan struct{})}
	t.checking = c
	e.spawn(func() {
		var l lease
		if l, c.err = e.acquire(e.ctx, s); c.err == nil {
			c.err = l.Verify(t.Table)
			l.release()
		}
		t.record(c.began, c.err)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.checking = nil
		close(c.done)
	})
	return c
}

// record notes the result of a check or flush that began at the given time.
func (t *table) record(began time.Duration, err error) {
	if err == nil {
		t.verified.store(began)
	} else if errors.Is(err, flush.ErrStale) {
		t.stale.Store(true)
	}
}
