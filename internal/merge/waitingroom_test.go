package merge

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgcarpool/internal/merge/flush"
	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/upstream/backend"
	"pgcarpool/internal/upstream/pool"
)

// A row's turns grow to many seconds, and the search must not wait for their ends.
func TestStuckFlushIsLookedForAllThroughAWait(t *testing.T) {
	for _, backends := range []int{8, 24} {
		synctest.Test(t, func(t *testing.T) {
			d, began := newDatabase(1, 4), time.Now()
			free := began.Add(time.Minute)
			d.lockedTill = func(int) time.Time { return free }
			if r := newModelClient(newNode(t, d, backends)).insertNumber(1, 0); r.Outcome != Committed {
				t.Fatalf("the row has the outcome %d: %v", r.Outcome, r.Err)
			}
			time.Sleep(time.Minute)
			d.mu.Lock()
			defer d.mu.Unlock()
			last := began.Add(flush.StuckAfter)
			for _, at := range append(slices.Clone(d.searches), free) {
				if gap := at.Sub(last); gap > 2*searchInterval || at.After(free.Add(searchInterval)) {
					t.Fatalf("with %d backends, a search came at %v, %v after the last", backends, at.Sub(began), gap)
				}
				last = at
			}
			if most := int(2 * time.Minute / searchInterval); len(d.searches) > most {
				t.Errorf("%d searches, want at most %d", len(d.searches), most)
			}
		})
	}
}

// Clients of the locked keys time out and come back, so new waiters never stop arriving. The clock is the model's.
func TestLockedKeysTimeOutNoOtherUpsert(t *testing.T) {
	const locked, waiters, free, ms = 20, 60, 100, time.Millisecond
	for _, c := range []struct {
		slower  float64
		timeout time.Duration
		prompt  bool // no row needs more time than that
	}{{1, 250 * ms, true}, {15, 250 * ms, false}, {1, 50 * ms, false}} {
		slower, timeout := c.slower, c.timeout
		synctest.Test(t, func(t *testing.T) {
			d, began := newDatabase(1, 4), time.Now()
			d.upserts = true
			for _, cost := range []*time.Duration{&d.fixed, &d.perRow, &d.commit} {
				*cost = time.Duration(slower * float64(*cost))
			}
			d.lockedTill = func(n int) time.Time { return map[bool]time.Time{true: began.Add(time.Hour)}[n <= locked] }
			e := newNode(t, d, 24)
			var (
				wg                   sync.WaitGroup
				made, timedOut, late atomic.Int64
			)
			for i := range waiters + free {
				wg.Go(func() {
					for c := newModelClient(e); time.Since(began) < 10*timeout; time.Sleep(time.Millisecond) {
						if i >= waiters {
							if sent := time.Now(); c.insertNumber(locked+1+int(made.Add(1))%5000, timeout).Outcome != Committed {
								timedOut.Add(1)
							} else if time.Since(sent) > timeout { // the node does not count time that was lost to another's lock
								late.Add(1)
							}
						} else if r := c.insertNumber(1+i%locked, timeout); r.Outcome == Committed {
							t.Error("a row on a locked key was stored")
						}
					}
				})
			}
			wg.Wait()
			if timedOut.Load() > 0 {
				t.Errorf("with a timeout of %v and a server %v times slower, %d of %d upserts on free keys failed", timeout, slower, timedOut.Load(), made.Load())
			}
			if c.prompt && late.Load() > 0 {
				t.Errorf("%d of %d upserts on free keys took longer than %v", late.Load(), made.Load(), timeout)
			}
			time.Sleep(time.Minute) // for the timers that are left
		})
	}
}

// The node has one backend for flushes, on which blocked rows wait in turn for longer than the free row's timeout.
func TestRowParkedBehindBlockedOnesDoesNotTimeOut(t *testing.T) {
	for _, blocked := range []int{1, 30} {
		synctest.Test(t, func(t *testing.T) {
			d, free := newDatabase(1, 4), time.Now().Add(time.Second)
			d.lockedTill = func(n int) time.Time { return map[bool]time.Time{true: free}[n <= blocked] }
			e := newNode(t, d, 2)
			taken, _ := e.server.lease(t.Context(), pool.Flush, scope{}) // so that the rows leave together
			for n := 1; n <= blocked; n++ {
				go newModelClient(e).insertNumber(n, 0)
			}
			synctest.Wait()
			taken.release()
			synctest.Wait()
			if r := newModelClient(e).insertNumber(blocked+1, 10*time.Millisecond); r.Outcome != Committed {
				t.Errorf("behind %d blocked rows, the free one has the outcome %d: %v", blocked, r.Outcome, r.Err)
			}
			time.Sleep(time.Minute) // for the timers that are left
		})
	}
}

// All rows need one lock, so none has lost anything to the others. The clock is the model's.
func TestRowsBehindOneLockKeepTheirTimeouts(t *testing.T) {
	const timeout = time.Second
	for _, c := range []struct {
		rows int
		late time.Duration
	}{{20, 2 * firstTurn}, {300, 700 * time.Millisecond}, {2000, 700 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			d, began := newDatabase(1, 4), time.Now()
			d.lockedTill = func(int) time.Time { return began.Add(2 * timeout) }
			d.fixed *= 10
			e := newNode(t, d, 24)
			var (
				wg    sync.WaitGroup
				wrong atomic.Int64
			)
			for n := 1; n <= c.rows; n++ {
				wg.Go(func() {
					r := newModelClient(e).insertNumber(n, timeout)
					if took := time.Since(began); r.Outcome != Refused || r.Err.Code != wire.CodeCancelled || took < timeout || took > timeout+c.late {
						if wrong.Add(1) == 1 {
							t.Errorf("one of %d rows has the outcome %d after %v: %v", c.rows, r.Outcome, took, r.Err)
						}
					}
				})
			}
			wg.Wait()
			time.Sleep(time.Minute) // for the timers that are left
		})
	}
}

// Each set of settings has a queue of its own, which polls its locked table by itself. The clock is the model's.
func TestManySettingsGetInSoonAfterTheirTableIsFree(t *testing.T) {
	const settings, timeout = 200, 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		d, free := newDatabase(1, 4), time.Now().Add(timeout*3/4)
		d.tableLocked = func(int) bool { return time.Now().Before(free) }
		e := newNode(t, d, 24)
		var (
			wg     sync.WaitGroup
			failed atomic.Int64
		)
		for n := 1; n <= settings; n++ {
			c := newModelClient(e)
			in := c.scopes.plain.Value()
			c.SetSession(in.login, backend.Settings{}.With("work_mem", strconv.Itoa(1000+n)), in.dialect)
			d.plan(t, c)
			wg.Go(func() {
				if c.insertNumber(n, timeout).Outcome != Committed {
					failed.Add(1)
				}
			})
		}
		if wg.Wait(); failed.Load() > 0 {
			t.Errorf("%d of %d rows failed, although the lock ended well within their timeout", failed.Load(), settings)
		}
		time.Sleep(time.Minute) // for the timers that are left
	})
}
