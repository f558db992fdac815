package ledger

import (
	"math/rand/v2"
	"testing"
	"time"
)

// model is a server, and clients that always have a transaction to run.
type model struct {
	nodes, backends int
	cores           float64
	work, wait      time.Duration // of a transstep: on a core, and for the network or its client
}

// rate returns the transactions in a second with so many at once. Each further process costs the others a little.
func (m model) rate(busy int) float64 {
	n := float64(busy)
	return min(n/(m.work+m.wait).Seconds(), m.cores/m.work.Seconds()/(1+n/500))
}

// run returns the mean rate and the mean number of busy backends, after ten seconds, with some noise on each turn's times.
func (m model) run(seed uint64) (rate, meanBusy float64) {
	const settling, measured = 50, 600
	random := rand.New(rand.NewPCG(seed, 0))
	nodes := make([]crowd, m.nodes)
	for i := range settling + measured {
		busy, now := 0, time.Unix(1e9, 0).Add(time.Duration(i)*turn+briefLease)
		for k := range nodes {
			c := &nodes[k]
			c.least, c.busy = 16, m.backends
			if c.advance(now); c.full() {
				c.busy = c.allowed
			}
			busy += c.busy
		}
		took := time.Duration(float64(busy) / m.rate(busy) * (1 + random.NormFloat64()/20) * float64(time.Second))
		for k := range nodes {
			for range time.Duration(nodes[k].busy) * briefLease / took {
				nodes[k].observe(now, took)
			}
		}
		if i >= settling {
			rate, meanBusy = rate+m.rate(busy)/measured, meanBusy+float64(busy)/measured
		}
	}
	return rate, meanBusy
}

func TestBusyBackendsComeNearTheBestNumber(t *testing.T) {
	const quick = 200 * time.Microsecond
	for name, m := range map[string]model{
		"a small server":           {nodes: 1, backends: 100, cores: 4, work: quick},
		"three nodes":              {nodes: 3, backends: 100, cores: 8, work: quick},
		"a large server":           {nodes: 1, backends: 300, cores: 96, work: quick},
		"a distant server":         {nodes: 1, backends: 100, cores: 8, work: quick, wait: 5 * time.Millisecond},
		"clients that think":       {nodes: 3, backends: 100, cores: 8, work: quick, wait: 50 * time.Millisecond},
		"a distant, crowded one":   {nodes: 3, backends: 100, cores: 4, work: quick, wait: 4 * time.Millisecond},
		"too few backends to care": {nodes: 1, backends: 18, cores: 2, work: quick},
	} {
		best := 0.0
		for busy := 16 * m.nodes; busy <= m.backends*m.nodes; busy++ {
			best = max(best, m.rate(busy))
		}
		for seed := range uint64(3) {
			rate, busy := m.run(seed)
			t.Logf("%s: %.2f of the best rate with %.0f busy, and %.2f with all", name, rate/best, busy, m.rate(m.backends*m.nodes)/best)
			if rate < 0.9*best {
				t.Errorf("%s: %.2f of the best rate, with %.0f busy", name, rate/best, busy)
			}
		}
	}
}

func TestLimitIsLiftedOnceNoLeaseEnds(t *testing.T) {
	c, now := crowd{least: 16, busy: 100}, time.Unix(1e9, 0).Add(briefLease)
	for ; !c.full(); now = now.Add(turn) {
		c.advance(now)
		for range leastSample {
			c.observe(now, time.Millisecond)
		}
	}
	for range 3 {
		c.advance(now)
		now = now.Add(turn)
	}
	if c.full() {
		t.Errorf("%+v", c)
	}
}
