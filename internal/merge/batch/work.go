package batch

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Work is what a node's flushes have lately asked of the server, from all of its queues.
type Work struct {
	Backends float64 // that they keep busy
	Fixed    float64 // the part of those that their fixed costs take
	Rows     float64 // that the server is working on
	Queues   float64 // that they come from
}

// For each backend that larger batches could spare, a row may wait so many seconds for each busy one, and so many times the server's Delay.
const busyPrice, delayPrice = 0.003, 10

// A load that keeps no more backends busy is light, and no row waits for its sake.
const freeBackends = 1.5

// patience returns how long the server's load justifies waiting for company, in seconds.
func (w Work) patience(s Server) float64 {
	nodes := max(1, s.Nodes)
	return nodes * w.Fixed * (busyPrice*max(0, nodes*w.Backends-freeBackends) + delayPrice*s.Delay.Seconds())
}

// WorkMeter follows a node's Work. It is safe for concurrent use.
type WorkMeter struct {
	latest atomic.Pointer[Work]

	mu     sync.Mutex
	window window
	sum    Work // each times the seconds for which it held
}

// Record takes a flush of a queue with the given Worth, whose last one has ended so long before.
func (m *WorkMeter) Record(r Report, worth float64, gap, now time.Duration) {
	if r.Sent == 0 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	kept, rows, s := m.window.advance(now), float64(r.Sent), &m.sum
	worked := min(r.Worked.Seconds(), longestGap) // a stall must not set the pace for long after
	*s = Work{s.Backends*kept + worked, s.Fixed*kept + worked*worth/(worth+rows), s.Rows*kept + worked*rows, s.Queues*kept + min(gap.Seconds(), longestGap)}
	m.latest.Store(&Work{m.window.rate(s.Backends), m.window.rate(s.Fixed), m.window.rate(s.Rows), m.window.rate(s.Queues)})
}

// Work returns the Work as of the last flush.
func (m *WorkMeter) Work() Work {
	if w := m.latest.Load(); w != nil {
		return *w
	}
	return Work{}
}

// window is the fading time over which sums of events give rates.
type window struct {
	length float64 // in seconds
	at     time.Duration
}

const (
	// Events fade over several flushes' time, in seconds. A pause counts as longestGap at most, so that a burst shows soon.
	windowTime = 0.03
	longestGap = 3 * windowTime
)

// advance moves on to an event, and returns the part of each sum that still counts.
func (w *window) advance(now time.Duration) (kept float64) {
	gap := max(0, now-w.at).Seconds()
	kept = math.Exp(-gap / windowTime)
	w.length, w.at = w.length*kept+min(gap, longestGap), max(w.at, now)
	return kept
}

func (w *window) rate(sum float64) float64 { return sum / max(w.length, windowTime) }
