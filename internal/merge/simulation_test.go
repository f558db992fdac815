package merge

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// TestPromisesHoldThroughEveryRecovery runs the real queues and flights against a server
// that fails in every way, with clients that cancel and time out, and checks each answer against what is stored.
func TestPromisesHoldThroughEveryRecovery(t *testing.T) {
	reached := map[string]int{}
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			d, began := newDatabase(seed, 4), time.Now()
			d.faults = []float64{0.02, 0.3}[seed%2]
			d.bad = func(n int) bool { return n%[]int{97, 7}[seed/2%2] == 0 }
			d.lockedTill = func(n int) time.Time {
				if n%41 != 0 {
					return time.Time{}
				}
				return began.Add(time.Duration(n%5000) * time.Millisecond)
			}
			for n, result := range runFaultyLoad(t, d, seed) {
				reached[fmt.Sprint("outcome ", result.Outcome)]++
				if wrong := d.contradicts(n, result); wrong != "" {
					t.Fatalf("seed %d, row %d, stored %d times, outcome %d: %s", seed, n, d.stored[n], result.Outcome, wrong)
				}
			}
			for branch, n := range d.reached {
				reached[branch] += n
			}
		})
	}
	for branch := range reached {
		if strings.HasPrefix(branch, "WRONG") {
			t.Error(branch)
		}
	}
	for _, branch := range []string{
		"lost before", "lost after", "lost unstored", "lost alone", "panic", "too long", "table locked", "analyzed", "guarded", "contested",
		"named", "waited", "retried", "parent locked", fmt.Sprint("outcome ", Blocked), fmt.Sprint("outcome ", Committed), fmt.Sprint("outcome ", Refused), fmt.Sprint("outcome ", Replay),
	} {
		if reached[branch] == 0 {
			t.Errorf("no run reached %q", branch)
		}
	}
}

// runFaultyLoad returns every row's answer.
func runFaultyLoad(t *testing.T, d *database, seed uint64) map[int]Result {
	const clients, rowsEach = 60, 25
	var (
		wg      sync.WaitGroup
		mu      sync.Mutex
		answers = map[int]Result{}
	)
	nodes := []*Engine{newNode(t, d, 8), newNode(t, d, 24)}
	for i := range clients {
		wg.Go(func() {
			c, random := newModelClient(nodes[i%2]), rand.New(rand.NewPCG(seed, uint64(i)))
			for j := range rowsEach {
				n, delay := 1+i*rowsEach+j, time.Duration(random.Int64N(int64(100*time.Millisecond)))
				cancel, timeout := time.AfterFunc(time.Hour, c.Cancel), time.Duration(0)
				switch random.IntN(8) {
				case 0:
					cancel.Reset(delay)
				case 1:
					timeout = delay + 1
				}
				result := *c.insertNumber(n, timeout)
				cancel.Stop()
				result.Row = slices.Clone(result.Row)
				mu.Lock()
				answers[n] = result
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	time.Sleep(time.Minute) // for any flush that should not be under way
	return answers
}

// contradicts says which promise an answer breaks, if any.
func (d *database) contradicts(n int, r Result) string {
	switch stored := d.stored[n]; {
	case stored > 1:
		return "it was sent again"
	case r.Outcome == Committed && stored == 0:
		return "it was acknowledged and lost"
	case r.Outcome == Committed && string(r.Row) != strconv.Itoa(n):
		return "it got another's row"
	case r.Outcome != Committed && r.Outcome != Uncertain && stored == 1:
		return "its client was told that it is not stored"
	case r.Outcome == Refused && r.Err.Code != wire.CodeCancelled && (!d.bad(n) || r.Err.Message != strconv.Itoa(n)):
		return "it got another's error: " + r.Err.Error()
	}
	return ""
}

func TestPanicAheadOfTheRowsMakesNoneUncertain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDatabase(1, 4)
		d.panicsAhead = true
		if r := newModelClient(newNode(t, d, 8)).insertNumber(1, 0); r.Outcome != Replay {
			t.Errorf("the outcome is %d: %v", r.Outcome, r.Err)
		}
		time.Sleep(time.Minute) // for the timers that are left
	})
}

func TestSlowRowTimesOutNoBatchMate(t *testing.T) {
	for _, rows := range []int{4, 64} {
		synctest.Test(t, func(t *testing.T) {
			d := newDatabase(1, 4)
			d.slow = rows / 2
			e := newNode(t, d, 8)
			var taken []lease // so that the rows leave together
			for range e.server.limit() {
				l, _ := e.server.lease(t.Context(), scope{})
				taken = append(taken, l)
			}
			var wg sync.WaitGroup
			for n := 1; n <= rows; n++ {
				wg.Go(func() {
					if r := newModelClient(e).insertNumber(n, 500*time.Millisecond); (r.Outcome == Committed) == (n == d.slow) {
						t.Errorf("row %d of %d has the outcome %d: %v", n, rows, r.Outcome, r.Err)
					}
				})
			}
			synctest.Wait()
			for _, l := range taken {
				l.release()
			}
			wg.Wait()
			time.Sleep(time.Minute) // for the timers that are left
		})
	}
}

// The second client's row starts the flush and turns out to be blocked, and its batch mate's commit then waits for a standby.
func TestCancelIsNotHeldUpByAnotherRowsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDatabase(1, 4)
		e := newNode(t, d, 8)
		mate, blocked := newModelClient(e), newModelClient(e)
		mate.insertNumber(1, 0)
		for waiting := e.server.(*model).waiting; len(waiting) < cap(waiting); { // so that the row stays the engine's
			waiting <- struct{}{}
		}
		free := time.Now().Add(time.Minute)
		d.commit, d.lockedTill = time.Hour, func(n int) time.Time { return map[int]time.Time{3: free}[n] }
		q := mate.queue
		q.putBack(nil, afterPause)
		var wg sync.WaitGroup
		wg.Go(func() { mate.insertNumber(2, 0) })
		synctest.Wait()
		q.timer.Stop()
		time.Sleep(maxRetryPause)
		time.AfterFunc(time.Second, blocked.Cancel)
		if r := blocked.insertNumber(3, 0); r.Outcome != Refused || time.Now().After(free) {
			t.Errorf("the cancelled row has the outcome %d, %v after its lock has gone", r.Outcome, time.Since(free))
		}
		wg.Wait()
		time.Sleep(time.Minute) // for the timers that are left
	})
}

// measured is the second half of a run.
type measured struct {
	rate, batch float64
	p50, p99    time.Duration
}

// runLoad has so many clients insert with the given mean pause, or none.
func runLoad(t *testing.T, d *database, nodes, clients int, pause, length time.Duration) measured {
	var (
		wg        sync.WaitGroup
		engines   []*Engine
		latencies = make([][]time.Duration, clients)
		began     = time.Now()
	)
	for range nodes {
		engines = append(engines, newNode(t, d, cmp.Or(d.backends, min(24, max(2, 416/nodes-2)))))
	}
	for i := range clients {
		wg.Go(func() {
			c, random := newModelClient(engines[i%nodes]), rand.New(rand.NewPCG(1, uint64(i)))
			for n := i + 1; time.Since(began) < length; n += clients {
				time.Sleep(100*time.Microsecond + time.Duration((0.5+random.Float64())*float64(pause)))
				sent := time.Now()
				if result := c.insertNumber(n, 0); result.Outcome == Committed && sent.Sub(began) > length/2 && time.Since(began) < length {
					latencies[i] = append(latencies[i], time.Since(sent))
				}
			}
		})
	}
	time.Sleep(length / 2)
	d.mu.Lock()
	written, flushes := d.written, d.flushes
	d.mu.Unlock()
	time.Sleep(length / 2)
	d.mu.Lock()
	written, flushes = d.written-written, d.flushes-flushes
	d.mu.Unlock()
	wg.Wait()
	all := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	return measured{float64(written) / (length / 2).Seconds(), float64(written) / float64(flushes), all[len(all)/2], all[len(all)*99/100]}
}

// TestOneRuleFitsUnlikeServers runs under a fake clock, so its figures are the model's and not the machine's.
func TestOneRuleFitsUnlikeServers(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		cores, nodes, clients int
		pause, length         time.Duration
		alter                 func(*database)
		leastRate             float64
		longestP99            time.Duration
	}{
		// A core stores 50,000 rows a second at most.
		"2 cores":           {cores: 2, nodes: 3, clients: 4000, length: 2 * second, leastRate: 85_000},
		"8 cores":           {cores: 8, nodes: 3, clients: 4000, length: second, leastRate: 340_000},
		"8 cores, 16 nodes": {cores: 8, nodes: 16, clients: 4000, length: second, leastRate: 320_000},
		"64 cores":          {cores: 64, nodes: 8, clients: 16_000, length: second / 4, leastRate: 2_000_000},
		"64 clients":        {cores: 8, nodes: 1, clients: 64, length: second, leastRate: 38_000},
		"a lone client":     {cores: 8, nodes: 1, clients: 1, length: second, leastRate: 1380},
		"a light load":      {cores: 8, nodes: 3, clients: 500, pause: second / 10, length: 2 * second, leastRate: 4500, longestP99: 1500 * time.Microsecond},
		"a steady load":     {cores: 8, nodes: 3, clients: 4000, pause: 55 * time.Millisecond, length: 2 * second, leastRate: 66_000, longestP99: 5 * time.Millisecond},
		"slow rows": {
			cores: 8, nodes: 3, clients: 200, length: 20 * second, leastRate: 900,
			alter: func(d *database) { d.perRow = 8 * time.Millisecond },
		},
		"reads from disk": {
			cores: 8, nodes: 3, clients: 4000, length: 4 * second, leastRate: 55_000,
			alter: func(d *database) { d.perRead = 500 * time.Microsecond },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := newDatabase(1, c.cores)
				if c.alter != nil {
					c.alter(d)
				}
				m := runLoad(t, d, c.nodes, c.clients, c.pause, c.length)
				t.Logf("%.0f rows a second, %.0f a flush, p50 %v, p99 %v", m.rate, m.batch, m.p50, m.p99)
				if m.rate < c.leastRate || c.longestP99 > 0 && m.p99 > c.longestP99 {
					t.Errorf("want %.0f rows a second, and a p99 within %v if that is set", c.leastRate, c.longestP99)
				}
			})
		})
	}
}
