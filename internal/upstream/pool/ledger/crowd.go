package ledger

import (
	"math"
	"time"
)

// A saturated server does less, the more processes compete for it. So the node finds out by trial how many brief
// transactions it gains from, and has the others queue here. It allows somewhat fewer and somewhat more in turn. If they
// take longer in proportion, the server gains nothing, and the limit falls. Time spent waiting for the network, a
// client or a disk does not grow so, and then the limit rises until it is lifted.
//
// The turns follow the wall clock, so that all nodes try together. One alone would only find that it gains at the
// others' cost. See journal/busy-backends.md.

const (
	turn       = 2 * briefLease
	briefLease = 100 * time.Millisecond // an older one is waiting for something, and holds no other back
	swing      = 1.2                    // the factor by which a turn's limit is above or below the middle

	worthwhile  = 0.2 // the least gain in throughput, as a part of the gain in busy backends
	stride      = 0.6 // how far one pair of turns moves the limit's logarithm, for each unit of gain
	leastSample = 30  // leases in a turn; with fewer, the load is light
	longestRest = 64  // pairs of turns between trials that find no need for a limit
)

// crowd is the limit on a node's brief, unpinned transactions. It reads no clock.
type crowd struct {
	least float64
	busy  int // such leases that are out

	limit   float64 // the middle; 0 if there is none
	allowed int     // in this turn; 0 if there is no limit

	turn          int64 // its number; even ones allow fewer
	present, last sample
	rest          int64   // a trial begins at the pairs of turns whose number this divides
	tried         float64 // how many were busy when the last began
}

// sample sums up the leases that ended in a turn.
type sample struct {
	leases, busy int
	took         time.Duration
}

func (s sample) meanBusy() float64 { return float64(s.busy) / float64(s.leases) }
func (s sample) meanTook() float64 { return float64(s.took) / float64(s.leases) }

func (c *crowd) full() bool { return c.allowed > 0 && c.busy >= c.allowed }

// observe takes a busy lease that is about to end. In a turn's first half it may be of the turn before.
func (c *crowd) observe(now time.Time, took time.Duration) {
	if now.UnixNano()-c.turn*int64(turn) >= int64(turn-briefLease) {
		c.present = sample{c.present.leases + 1, c.present.busy + c.busy, c.present.took + took}
	}
}

// advance begins the next turn, if it is due.
func (c *crowd) advance(now time.Time) {
	number := now.UnixNano() / int64(turn)
	if number == c.turn || number == c.turn-1 { // callers read the clock before they have the lock
		return
	}
	fewer, more := c.last, c.present
	if number != c.turn+1 { // a stall, or the clock was set
		more = sample{}
	}
	c.turn, c.last, c.present = number, more, sample{}
	switch {
	case number%2 == 1:
		c.allowed = int(math.Ceil(c.limit * swing))
		return
	case c.limit > 0:
		c.steer(fewer, more)
	case more.leases >= leastSample:
		c.considerTrial(more.meanBusy())
	}
	c.allowed = int(math.Round(c.limit / swing))
}

// considerTrial sets a limit, if many are busy. A trial delays some statements, so fruitless ones become rare, until the load grows.
func (c *crowd) considerTrial(busy float64) {
	if busy > c.tried*swing*swing {
		c.rest = 1
	}
	if busy >= 2*c.least && c.turn/2%c.rest == 0 {
		c.limit, c.tried, c.rest = busy/swing, busy, min(2*c.rest, longestRest)
	}
}

// steer moves the limit after a pair of turns, and lifts it if the second has not come near it.
func (c *crowd) steer(fewer, more sample) {
	gain := 1.0
	if min(fewer.leases, more.leases) >= leastSample {
		if added := math.Log(more.meanBusy() / fewer.meanBusy()); added > math.Log(swing)/2 {
			gain = 1 - math.Log(more.meanTook()/fewer.meanTook())/added
		}
	}
	if more.leases == 0 || more.meanBusy() < c.limit/swing {
		c.limit = 0
		return
	}
	if c.limit = max(c.least*swing, c.limit*math.Exp(stride*(min(max(gain, -0.5), 1)-worthwhile))); c.limit < c.tried/2 {
		c.rest = 1 // the trial has borne fruit
	}
}
