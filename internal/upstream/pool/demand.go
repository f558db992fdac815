package pool

import "time"

const (
	demandWindow = 250 * time.Millisecond // a peak keeps its places for one or two of these
	demandMemory = time.Minute            // after a flush, one place is kept for this long
)

// demand follows how many flushes are wanted at once, so that sessions may use the places that they do not.
type demand struct {
	peak  int       // in the current window
	began time.Time // the current window
	last  time.Time // when a flush was last wanted
}

func (p *Pool) wantFlushes(n int, now time.Time) {
	p.demand.peak, p.demand.last = max(p.demand.peak, n), now
	p.budget.flushes = max(p.budget.flushes, n)
}

func (p *Pool) forgetDemand(now time.Time) {
	d := &p.demand
	if now.Sub(d.began) < demandWindow {
		return
	}
	if p.budget.flushes = d.peak; now.Sub(d.last) < demandMemory {
		p.budget.flushes = max(d.peak, 1)
	}
	d.peak, d.began = 0, now
}
