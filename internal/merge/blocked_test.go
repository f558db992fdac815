package merge

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// All times here are the model's.

const ms = time.Millisecond

// lockRows locks the rows up to last, from now on.
func (d *database) lockRows(last int, length time.Duration) {
	free := time.Now().Add(length)
	d.lockedTill = func(n int) time.Time { return map[bool]time.Time{true: free}[n <= last] }
}

func upTo(last int) (numbers []int) {
	for n := range last {
		numbers = append(numbers, n+1)
	}
	return numbers
}

// crowd sends rows so that they leave together, and checks each one's SQLSTATE, which is empty for success.
func crowd(t *testing.T, e *Engine, numbers []int, timeout time.Duration, want func(n int, code string, took time.Duration) bool) {
	t.Helper()
	var taken []lease
	for range e.server.limit() {
		l, _ := e.server.lease(t.Context(), scope{})
		taken = append(taken, l)
	}
	var wg sync.WaitGroup
	var wrong atomic.Int64
	began := time.Now()
	for _, n := range numbers {
		wg.Go(func() {
			code := ""
			if r := newModelClient(e).insertNumber(n, timeout); r.Err != nil {
				code = r.Err.Code
			} else if !r.succeeded() {
				code = "replayed"
			}
			if !want(n, code, time.Since(began)) && wrong.Add(1) == 1 {
				t.Errorf("row %d of %d got %q after %v", n, len(numbers), code, time.Since(began))
			}
		})
		synctest.Wait()
	}
	for _, l := range taken {
		l.release()
	}
	wg.Wait()
	time.Sleep(time.Minute) // for the timers that are left
}

func TestStuckFlushIsLookedForAllThroughAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, began := newDatabase(1, 4), time.Now()
		d.lockRows(1, time.Minute)
		crowd(t, newNode(t, d, 8), upTo(1), 0, func(_ int, code string, _ time.Duration) bool { return code == "" })
		d.mu.Lock()
		defer d.mu.Unlock()
		last, free := began.Add(flush.StuckAfter), began.Add(time.Minute)
		for _, at := range append(slices.Clone(d.searches), free) {
			if gap := at.Sub(last); gap > 2*searchInterval || at.After(free.Add(searchInterval)) {
				t.Fatalf("a search came at %v, %v after the last", at.Sub(began), gap)
			}
			last = at
		}
		if most := int(time.Minute / searchInterval); len(d.searches) > most {
			t.Errorf("%d searches, want at most %d", len(d.searches), most)
		}
	})
}

// Clients of the locked keys time out and come back, so new waiters never stop arriving.
func TestLockedKeysTimeOutNoOtherUpsert(t *testing.T) {
	const locked, waiters, free = 20, 60, 100
	for _, c := range []struct {
		slower  float64
		timeout time.Duration
		prompt  bool // no row needs more time than that
	}{{1, 250 * ms, true}, {15, 250 * ms, false}, {1, 50 * ms, false}} {
		synctest.Test(t, func(t *testing.T) {
			d, began := newDatabase(1, 4), time.Now()
			d.upserts = true
			for _, cost := range []*time.Duration{&d.fixed, &d.perRow, &d.commit} {
				*cost = time.Duration(c.slower * float64(*cost))
			}
			d.lockRows(locked, time.Hour)
			e := newNode(t, d, 24)
			var (
				wg                   sync.WaitGroup
				made, timedOut, late atomic.Int64
			)
			for i := range waiters + free {
				wg.Go(func() {
					for client := newModelClient(e); time.Since(began) < 10*c.timeout; time.Sleep(ms) {
						if i >= waiters {
							if sent := time.Now(); client.insertNumber(locked+1+int(made.Add(1))%5000, c.timeout).Outcome != Committed {
								timedOut.Add(1)
							} else if time.Since(sent) > c.timeout {
								late.Add(1)
							}
						} else if client.insertNumber(1+i%locked, c.timeout).succeeded() {
							t.Error("a row on a locked key was stored")
						}
					}
				})
			}
			wg.Wait()
			if timedOut.Load() > 0 {
				t.Errorf("with a timeout of %v and a server %v times slower, %d of %d upserts on free keys failed", c.timeout, c.slower, timedOut.Load(), made.Load())
			}
			if c.prompt && late.Load() > 0 {
				t.Errorf("%d of %d upserts on free keys took longer than %v", late.Load(), made.Load(), c.timeout)
			}
			time.Sleep(time.Minute) // for the timers that are left
		})
	}
}

// The node has one backend for flushes, on which the blocked rows are found in turn, for far longer than the timeout.
func TestFreeRowsBehindBlockedOnesDoNotTimeOut(t *testing.T) {
	for _, blocked := range []int{1, 30, 700} {
		synctest.Test(t, func(t *testing.T) {
			d := newDatabase(1, 4)
			d.lockRows(blocked, time.Hour)
			crowd(t, newNode(t, d, 2), upTo(blocked+10), 10*ms, func(n int, code string, _ time.Duration) bool {
				return code == map[bool]string{true: wire.CodeCancelled}[n <= blocked]
			})
		})
	}
}

// A timeout is never early. It is late by the time that it takes to find the rows twice, and starts anew for one that gets a backend.
func TestCrowdBehindLocksTimesOut(t *testing.T) {
	const timeout, toFind = time.Second, 3 * ms
	for _, rows := range []int{10, 300, 2000} {
		synctest.Test(t, func(t *testing.T) {
			d := newDatabase(1, 4)
			d.lockRows(rows, time.Hour)
			latest := 2*timeout + 2*time.Duration(rows)*toFind
			if rows <= 12 {
				latest = timeout + 100*ms
			}
			crowd(t, newNode(t, d, 24), upTo(rows), timeout, func(_ int, code string, took time.Duration) bool {
				return code == wire.CodeCancelled && took >= timeout && took <= latest
			})
		})
	}
}

// Rows that wait for an hour have all of the backends for that. The last row's lock is another, and brief.
func TestBriefLockDoesNotWaitForALongOne(t *testing.T) {
	const long, brief = 30, time.Second
	for _, timeout := range []time.Duration{0, 2 * brief} {
		synctest.Test(t, func(t *testing.T) {
			d, began := newDatabase(1, 4), time.Now()
			d.lockedTill = func(n int) time.Time {
				return began.Add(map[bool]time.Duration{true: time.Hour, false: brief}[n <= long])
			}
			e := newNode(t, d, 8)
			for n := 1; n <= long; n++ {
				go newModelClient(e).insertNumber(n, 0)
			}
			time.Sleep(brief / 2)
			if r := newModelClient(e).insertNumber(long+1, timeout); r.Outcome != Committed || time.Since(began) > 3*brief {
				t.Errorf("the row has the outcome %d after %v: %v", r.Outcome, time.Since(began), r.Err)
			}
			time.Sleep(2 * time.Hour)
		})
	}
}

// The same, but the row has been blocked for long, and no other has met its lock.
func TestLoneRowIsStoredSoonAfterItsLockHasGone(t *testing.T) {
	const long = 10
	for lock := 20 * time.Second; lock < 30*time.Second; lock += time.Second {
		synctest.Test(t, func(t *testing.T) {
			d, began := newDatabase(1, 4), time.Now()
			d.lockedTill = func(n int) time.Time {
				return began.Add(map[bool]time.Duration{true: time.Minute, false: lock}[n <= long])
			}
			e := newNode(t, d, 8)
			for n := 1; n <= long; n++ {
				go newModelClient(e).insertNumber(n, 0)
			}
			time.Sleep(time.Second)
			if r := newModelClient(e).insertNumber(long+1, 0); r.Outcome != Committed || time.Since(began) > lock+time.Second {
				t.Errorf("the row has the outcome %d, %v after its lock has gone", r.Outcome, time.Since(began)-lock)
			}
			time.Sleep(time.Hour)
			e.pauses.mu.Lock()
			defer e.pauses.mu.Unlock()
			if e.pauses.allBlocked != 0 || len(e.pauses.blocked) != 0 {
				t.Errorf("%d rows still count as blocked", e.pauses.allBlocked)
			}
		})
	}
}

// A row's number is its parent or its key here.
func TestCrowdBehindOneLock(t *testing.T) {
	const rows, free = 2000, 2
	for _, upserts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			d := newDatabase(1, 4)
			d.upserts, d.children = upserts, !upserts
			d.lockRows(1, 300*ms)
			crowd(t, newNode(t, d, 24), append(slices.Repeat([]int{1}, rows), free), 0, func(n int, code string, took time.Duration) bool {
				return code == "" && took <= map[bool]time.Duration{true: 150 * ms, false: time.Second}[n == free]
			})
			if d.flushes > rows/16 || d.written < rows/4 {
				t.Errorf("after the lock, %d rows merged, in %d commits", d.written, d.flushes)
			}
		})
	}
}

// Each set of settings has queues of its own, which meet the locked table by themselves. Each may wait for it in full once.
func TestManySettingsOnALockedTableLeaveTheFlushBackendsFree(t *testing.T) {
	const variants, timeout = 200, 20 * time.Second
	synctest.Test(t, func(t *testing.T) {
		d, free := newDatabase(1, 4), time.Now().Add(timeout*3/4)
		d.tableLocked = func(int) bool { return time.Now().Before(free) }
		e := newNode(t, d, 24)
		var (
			wg     sync.WaitGroup
			failed atomic.Int64
		)
		for n := 1; n <= variants; n++ {
			c := newModelClient(e)
			in := c.scopes.plain.Value()
			c.SetSession(in.login, settings.Set{}.With("work_mem", strconv.Itoa(1000+n)), in.dialect)
			d.plan(t, c)
			wg.Go(func() {
				if !c.insertNumber(n, timeout).succeeded() {
					failed.Add(1)
				}
			})
		}
		if wg.Wait(); failed.Load() > 0 {
			t.Errorf("%d of %d rows failed, although the lock ended well within their timeout", failed.Load(), variants)
		}
		if each := d.lockedOut / variants; each > 2*e.config.Limits.LockWait {
			t.Errorf("the flushes of each set of settings have waited for %v", each)
		}
		time.Sleep(time.Minute) // for the timers that are left
	})
}
