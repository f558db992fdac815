package merge

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
)

// shownWaits needs d.mu.
func (d *database) shownWaits() batch.Waits {
	w := d.waits
	if cores := float64(cap(d.cores)); d.crowded && w.Running > cores {
		w.Running, w.Contending = cores, w.Running-cores
	}
	return w
}

// underContention returns what some work costs now. On a real server, ten contending flushes for each core tripled a row's cost.
func (d *database) underContention(work time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Duration(float64(work) * (1 + d.shownWaits().Contending/float64(5*cap(d.cores))))
}

// stall takes all of the server's cores for a while.
func (d *database) stall(length time.Duration) {
	for range cap(d.cores) {
		d.cores <- struct{}{}
	}
	time.Sleep(length)
	for range cap(d.cores) {
		<-d.cores
	}
}

// A stall leaves every node a backlog, and their flushes must not keep each other from working it off. The figures are the model's.
func TestManyNodesRecoverFromAStall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := newDatabase(1, 4)
		d.crowded, d.fixed, d.perRow = true, time.Millisecond/2, 100*time.Microsecond
		time.AfterFunc(2*time.Second, func() { d.stall(time.Second / 4) })
		m := runLoad(t, d, 100, 5000, time.Second/2, 16*time.Second)
		if t.Logf("%.0f rows a second, %.0f a flush, p50 %v, p99 %v", m.rate, m.batch, m.p50, m.p99); m.p50 > 40*time.Millisecond {
			t.Error("the nodes have stayed behind")
		}
	})
}

func TestQuotaHoldsFlightsBackOnlyWhileItLasts(t *testing.T) {
	const took = 10 * time.Millisecond
	for name, c := range map[string]struct {
		quota       float64
		stuck       int
		least, most time.Duration // for 20 flights
	}{
		"none":                   {quota: 0, stuck: 50, least: 20 * took, most: 20 * took},
		"room for one more":      {quota: 3, stuck: 2, least: 20 * took, most: 20 * took},
		"filled by stuck ones":   {quota: 3, stuck: 3, least: quotaLasts, most: quotaLasts + 20*took},
		"a fraction of a flight": {quota: 0.25, least: 40 * took, most: 110 * took},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := newNode(t, newDatabase(1, 1), 8)
			r := &e.load.ration
			for range c.stuck {
				r.enter(e.now)
			}
			r.set(c.quota, e.now())
			start := time.Now()
			for range 20 {
				r.enter(e.now)
				began := e.now()
				time.Sleep(took)
				r.leave(began, e.now())
			}
			if all := time.Since(start); all < c.least || all > c.most {
				t.Errorf("%s: the flights took %v", name, all)
			}
		})
	}
}
