package merge

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
)

// table is one version of a table, as one scope sees it.
type table struct {
	*flush.Table
	traffic
	lent        bool        // its facts were read for another role
	stale       atomic.Bool // there is a newer version; this is final
	staleAt     instant
	nearEndTill instant

	gathering instant // for how long the rows of its last flush did

	checkMu   sync.Mutex
	checking  *check
	lastCheck time.Duration // when it began
}

// nearEndLasts is how long rows run alone before a flush looks at their sequences again.
const nearEndLasts = time.Second

func (t *table) nearEnd(now time.Duration) bool { return now < t.nearEndTill.load() }

// record notes why a check has failed.
func (t *table) record(err error, now time.Duration) {
	switch {
	case errors.Is(err, flush.ErrStale):
		t.staleAt.store(now)
		if t.stale.Store(true); !t.lent {
			t.Retire()
		}
	case errors.Is(err, flush.ErrUnplaced): // only the rows that are in flight run alone
		t.nearEndTill.store(now)
	case errors.Is(err, flush.ErrNearEnd):
		t.nearEndTill.store(now + nearEndLasts)
	}
}

// check is a running check of a table. err is set before done is closed.
type check struct {
	began time.Duration
	done  chan struct{}
	err   error
}

// Some drivers ask for a description before each row, and checks that followed each other closely would cost the
// server as much as the commits do. So they gather for half as long as rows do, which is hardly at all while the server has time.
const maxCheckGap = 3 * time.Millisecond

// verify starts a check of t outside any flush, or returns the one that is running or about to.
func (e *Engine) verify(s scope, t *table) *check {
	t.checkMu.Lock()
	defer t.checkMu.Unlock()
	if t.checking != nil {
		return t.checking
	}
	c := &check{began: max(e.now(), t.lastCheck+min(t.gathering.load()/2, maxCheckGap)), done: make(chan struct{})}
	t.checking, t.lastCheck = c, c.began
	e.spawn(func() {
		time.Sleep(c.began - e.now())
		c.err = e.withBackend(e.ctx, s, func(b *flush.Backend) error { return b.Verify(t.Table, c.began) })
		t.record(c.err, c.began)
		t.checkMu.Lock()
		defer t.checkMu.Unlock()
		t.checking = nil
		close(c.done)
	})
	return c
}
