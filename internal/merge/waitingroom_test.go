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

// Each set of settings has a queue of its own, which polls its locked table by itself.
func TestManySettingsOnALockedTableLeaveBackendsFree(t *testing.T) {
	const settings = 240
	synctest.Test(t, func(t *testing.T) {
		d, free := newDatabase(1, 4), time.Now().Add(10*time.Second)
		d.tableLocked = func(n int) bool { return n <= settings && time.Now().Before(free) }
		e := newNode(t, d, 24)
		var wg sync.WaitGroup
		for n := 1; n <= settings; n++ {
			c := newModelClient(e)
			in := c.scopes.plain.Value()
			c.SetSession(in.login, backend.Settings{}.With("work_mem", strconv.Itoa(1000+n)), in.dialect)
			d.plan(t, c)
			wg.Go(func() {
				if r := c.insertNumber(n, 0); r.Outcome != Committed || time.Since(free) > ticketLapses {
					t.Errorf("row %d has the outcome %d, %v after the lock has gone", n, r.Outcome, time.Since(free))
				}
			})
		}
		time.Sleep(2 * time.Second) // until each has met the lock
		for c, n := newModelClient(e), settings+1; time.Now().Before(free); n++ {
			began := time.Now()
			if r := c.insertNumber(n, 0); r.Outcome != Committed || time.Since(began) > 2*flush.LockWait {
				t.Errorf("another table's row has the outcome %d after %v", r.Outcome, time.Since(began))
				break
			}
			time.Sleep(10 * time.Millisecond)
		}
		wg.Wait()
		time.Sleep(time.Minute) // for the timers that are left
	})
}
