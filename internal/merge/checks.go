package merge

import (
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
)

// Some drivers ask for a description before each row, and checks that followed each other closely would cost the
// server as much as the commits do. So they gather for half as long as rows do, which is hardly at all while the server has time.
const maxCheckGap = 3 * time.Millisecond

// check is a check of a table outside any flush, behind the locks of a Parse. began and err are set before done is closed.
type check struct {
	table *table
	began time.Duration
	err   error
	done  chan struct{}
	bells []*bell // of the clients that follow it without blocking; checks.mu guards this
}

// follow has a bell rung when a check ends, unless that has by now.
func (c *checks) follow(check *check, b *bell) {
	c.mu.Lock()
	defer c.mu.Unlock()
	check.bells = append(check.bells, b)
}

// end wakes all who wait for a check.
func (c *checks) end(check *check) {
	close(check.done)
	c.mu.Lock()
	bells := check.bells
	check.bells = nil
	c.mu.Unlock()
	for _, b := range bells {
		b.ring()
	}
}

// checks has those that have yet to begin, for each scope that runs any. They will share a transaction.
type checks struct {
	mu      sync.Mutex
	waiting map[unique.Handle[scope]][]*check
}

func (c *checks) init() { c.waiting = map[unique.Handle[scope]][]*check{} }

// verify returns t's next check, or one that is running by itself.
func (e *Engine) verify(s unique.Handle[scope], t *table) *check {
	e.checks.mu.Lock()
	defer e.checks.mu.Unlock()
	if t.loneCheck != nil {
		return t.loneCheck
	} else if t.nextCheck != nil {
		return t.nextCheck
	}
	if now := e.now(); now < t.lockedTill.load() { // it would hold up the others
		c := &check{table: t, began: now, done: make(chan struct{})}
		e.checkAlone(s.Value(), c)
		return c
	}
	waiting, runs := e.checks.waiting[s]
	t.nextCheck = &check{table: t, done: make(chan struct{})}
	if e.checks.waiting[s] = append(waiting, t.nextCheck); !runs {
		e.spawn(func() {
			for due, more := e.checks.due(s); more; due, more = e.checks.due(s) {
				time.Sleep(due - e.now())
				e.runChecks(s.Value(), e.checks.take(s, e.now))
			}
		})
	}
	return t.nextCheck
}

// due returns when a scope's next checks should begin. If there are none, the scope runs none from then on.
func (c *checks) due(s unique.Handle[scope]) (time.Duration, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiting[s]) == 0 {
		delete(c.waiting, s)
		return 0, false
	}
	t := c.waiting[s][0].table
	return t.lastCheck + min(t.gathering.load()/2, maxCheckGap), true
}

// take begins them.
func (c *checks) take(s unique.Handle[scope], now func() time.Duration) []*check {
	c.mu.Lock()
	defer c.mu.Unlock()
	taken, began := c.waiting[s], now()
	for _, check := range taken {
		check.began, check.table.lastCheck, check.table.nextCheck = began, began, nil
	}
	c.waiting[s] = nil
	return taken
}

func (e *Engine) runChecks(s scope, checks []*check) {
	var doubted []*flush.Table
	for _, c := range checks {
		doubted = append(doubted, c.table.Table)
	}
	err := e.withBackend(e.ctx, s, func(b *flush.Backend) (err error) {
		doubted, err = b.Unconfirmed(doubted, checks[0].began)
		return err
	})
	for _, c := range checks {
		if c.err = err; err == nil && slices.Contains(doubted, c.table.Table) {
			e.checks.mu.Lock()
			e.checkAlone(s, c)
			e.checks.mu.Unlock()
		} else {
			e.checks.end(c)
		}
	}
}

// checkAlone goes on with a check that must compare its table's version. That may take long, and holds up no other table.
// The caller holds checks.mu.
func (e *Engine) checkAlone(s scope, c *check) {
	t := c.table
	t.loneCheck = c
	e.spawn(func() {
		defer e.checks.end(c)
		c.err = e.withBackend(e.ctx, s, func(b *flush.Backend) error { return b.Confirm(t.Table, c.began) })
		if t.record(c.err, c.began); isLockTimeout(c.err) {
			t.lockedTill.store(e.now() + blockedLasts)
		}
		e.checks.mu.Lock()
		defer e.checks.mu.Unlock()
		if t.loneCheck == c {
			t.loneCheck = nil
		}
	})
}
