package merge

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A crowd gathers behind locks that one transaction holds. What follows their end is judged by counts.
func TestCrowdMergesOnceItsLockHasGone(t *testing.T) {
	t.Parallel()
	const rows, backends = 1200, 8
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			random, d := rand.New(rand.NewPCG(seed, 1)), newDatabase(seed, 8)
			nodes, keys, hold := 1+random.IntN(3), []int{1, 3, rows}[seed%3], time.Duration(3000+random.IntN(20_000))*ms
			d.commit, d.upserts, d.children = time.Duration(1+random.IntN(20))*ms, seed%2 == 0, seed%2 == 1
			d.lockRows(keys, hold)
			var (
				wg    sync.WaitGroup
				alone atomic.Int64
			)
			for range nodes {
				e := newNode(t, d, backends)
				for range rows / nodes {
					n, delay := 1+random.IntN(keys), time.Duration(random.Int64N(int64(time.Second)))
					wg.Go(func() {
						time.Sleep(delay)
						if r := newModelClient(e).insertNumber(n, 0); !r.succeeded() {
							t.Errorf("seed %d: a row has the outcome %d: %v", seed, r.Outcome, r.Err)
						} else if r.Outcome != Committed {
							alone.Add(1)
						}
					})
				}
			}
			time.Sleep(hold)
			before := d.count("retried")
			wg.Wait()
			satOut := d.reached["retried"] - before
			t.Logf("seed %d, %d nodes, %d keys: %d rows ran alone, %d sat out a pause, and the rest took %d commits", seed, nodes, keys, alone.Load(), satOut, d.flushes)
			if alone.Load() > rows/4 || satOut > rows/10 || d.flushes > rows/16 {
				t.Errorf("seed %d: the crowd has not merged", seed)
			}
			time.Sleep(time.Minute) // for the timers that are left
		})
	}
}

// No row gets a backend, and once their lock has gone all fail, as when a stock has run out.
func TestRefusedRowEndsThePausesOfItsLike(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rows, hold = 300, 10 * time.Second
		d, free := newDatabase(1, 4), time.Now().Add(hold)
		d.children, d.bad = true, func(int) bool { return !time.Now().Before(free) }
		d.lockRows(1, hold)
		e := newNode(t, d, 8)
		for waiting := e.server.(*model).waiting; len(waiting) < cap(waiting); {
			waiting <- struct{}{}
		}
		var wg sync.WaitGroup
		for i := range rows {
			wg.Go(func() {
				time.Sleep(time.Duration(i) * 10 * ms)
				newModelClient(e).insertNumber(1, 0)
			})
		}
		time.Sleep(hold)
		before := d.count("retried")
		if wg.Wait(); d.count("retried")-before > rows/10 {
			t.Errorf("%d rows sat out a pause", d.count("retried")-before)
		}
		time.Sleep(time.Minute) // for the timers that are left
	})
}

func (d *database) count(branch string) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.reached[branch]
}

// Each flush mostly waits for the other nodes' commits.
func TestNoShapeRestsForAHotRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, began := newDatabase(1, 8), time.Now()
		d.upserts, d.ownOnly, d.commit, d.hot = true, true, 5*ms, &hotRow{held: make(chan struct{}, 1)}
		var (
			wg     sync.WaitGroup
			passed atomic.Int64
		)
		for range 4 {
			e := newNode(t, d, 24)
			for range 5 {
				wg.Go(func() {
					for client := newModelClient(e); time.Since(began) < 10*time.Second; time.Sleep(ms) {
						if client.insertNumber(hotKey, 0).Outcome == Pass {
							passed.Add(1)
						}
					}
				})
			}
		}
		if wg.Wait(); passed.Load() > 0 || d.written == 0 {
			t.Errorf("%d rows have passed through, and %d merged", passed.Load(), d.written)
		}
		time.Sleep(time.Minute) // for the timers that are left
	})
}

// Transactions take turns at a row, so that it is never free.
func TestRowsOfAHotKeyGetThroughItsQueue(t *testing.T) {
	const rounds = 6
	for _, rows := range []int{30, 1000} {
		for _, queue := range []time.Duration{600 * ms, 3 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				d := newDatabase(1, 4)
				d.upserts, d.queue = true, queue
				d.lockRows(1, time.Hour)
				crowd(t, newNode(t, d, 24), slices.Repeat([]int{1}, rows), 0, func(_ int, code string, took time.Duration) bool {
					return code == "" && took <= rounds*queue
				})
			})
		}
	}
}

// A job has locked many rows of a table with a busy key. A free row that comes later does not wait for each of them to be found.
func TestFreeRowPassesACrowdAtAHotTable(t *testing.T) {
	const busy = 1 << 20
	for _, rows := range []int{400, 4000} {
		synctest.Test(t, func(t *testing.T) {
			d, began := newDatabase(1, 4), time.Now()
			d.upserts, d.commit = true, 5*ms
			d.lockRows(rows, time.Minute)
			e := newNode(t, d, 24)
			var (
				wg           sync.WaitGroup
				late, failed atomic.Int64
			)
			send := func(n int) time.Duration {
				sent := time.Now()
				if !newModelClient(e).insertNumber(n, 0).succeeded() {
					failed.Add(1)
				}
				return time.Since(sent)
			}
			for range 20 {
				wg.Go(func() {
					for ; time.Since(began) < 5*time.Second; time.Sleep(ms) {
						send(busy)
					}
				})
			}
			time.Sleep(time.Second)
			for n := range rows {
				wg.Go(func() { send(n + 1) })
			}
			for n := range 20 {
				time.Sleep(200 * ms)
				wg.Go(func() {
					if send(rows+1+n) > time.Second {
						late.Add(1)
					}
				})
			}
			if wg.Wait(); late.Load() > 0 || failed.Load() > 0 {
				t.Errorf("behind %d rows, %d free ones were late, and %d rows failed", rows, late.Load(), failed.Load())
			}
			time.Sleep(time.Minute) // for the timers that are left
		})
	}
}
