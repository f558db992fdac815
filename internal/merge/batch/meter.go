package batch

import (
	"math"
	"time"
)

// Report is what a flight has found.
type Report struct {
	Rows   int // that it took from the queue
	Claims int // that its first flush has asked for
	// Of its last flush that committed or took too long, if there was one:
	Sent         int
	Took, Worked time.Duration // for the proxy, and for the server without its commit
	TooLong      bool
	Cold         bool // it had to prepare statements
	// Named counts the rows that failed a flush, and Unguarded says that one failed a statement with no guard to add.
	Named     int
	Unguarded bool
}

// meter holds what a queue has measured. All times are in seconds.
type meter struct {
	// Slow is the server's time from which a flush counts as slow.
	Slow time.Duration

	trip         float64 // a flush's mean time
	worked, sent float64 // means for a flush
	least        float64 // of the server's times for a row, lately. A crowded server spares a short flush now and then.
	leastOutside float64 // likewise of a flush's time in its commit and on the network
	latest       float64 // the server's time for a row in the last flush
	untried      int     // flushes in a row that were no larger than slow rows allow

	// The rows that were lately taken, and the sum of the times that their clients need to come round again.
	taken            window
	arrivals, cycles float64

	failed, tried         float64 // rows, among the last failureRows or so
	failedAt, carefulTill time.Duration

	flying     int // rows
	recordedAt time.Duration
}

const (
	// Means move by one part in smoothing at each flush.
	smoothing  = 8
	leastRise  = 1.02  // at each flush
	leastStall = 0.003 // no shorter flush is taken for a stall
	// The rate of failures is taken over so many rows, or over a few seconds if they take longer.
	failureRows = 2000
	failureTime = 3.0
)

func follow(mean *float64, sample float64) {
	if *mean == 0 {
		*mean = sample
	}
	*mean += (sample - *mean) / smoothing
}

func (m *meter) record(r Report, now time.Duration) {
	if r.Named > 0 {
		m.failedAt = now
	} else if now > m.failedAt+cleanTime {
		m.failed = 0
	}
	fading := math.Exp(-float64(r.Rows)/failureRows - (now-m.recordedAt).Seconds()/failureTime)
	m.flying, m.recordedAt = m.flying-r.Rows, now
	m.failed, m.tried = m.failed*fading+float64(r.Named), m.tried*fading+float64(r.Rows)
	if r.Unguarded && m.safeRows() < carefulRows {
		m.carefulTill = now + carefulTime
	}
	switch {
	case r.TooLong:
		m.worked, m.sent = r.Took.Seconds(), float64(r.Sent)
		m.latest = m.worked / m.sent
	case r.Sent == 1 && m.trip == 0: // a lone first row has timed a cold backend, which says nothing of what rows cost
		m.trip = min(r.Took.Seconds(), leastStall)
	case r.Sent > 0:
		// A stall counts only in part, so that it does not set the pace for long after.
		follow(&m.trip, min(r.Took.Seconds(), max(3*m.trip, leastStall)))
		follow(&m.worked, r.Worked.Seconds())
		follow(&m.sent, float64(r.Sent))
		m.latest = r.Worked.Seconds() / float64(r.Sent)
		if outside := (r.Took - r.Worked).Seconds(); m.leastOutside <= 0 || outside < m.leastOutside*leastRise {
			m.leastOutside = outside
		} else {
			m.leastOutside *= leastRise
		}
		if m.untried++; float64(r.Sent) > max(1, longestWork*m.Slow.Seconds()/m.slowCost()) {
			m.untried = 0
		}
		// Rows that were taken for slow on a cold backend would go in more flushes, and so to more cold backends.
		if perRow := r.Worked.Seconds() / float64(r.Sent); m.least == 0 && !r.Cold || perRow < m.least*leastRise {
			m.least = perRow
		} else if !r.Cold {
			m.least *= leastRise
		}
	}
}

const (
	// A batch is cut so that about this share of them fail. Each failure wastes its rows' work and IDs.
	failingShare = 0.2
	// Where that leaves fewer than carefulRows, a statement for each row costs less than failing twice. It is kept up for carefulTime.
	carefulRows = 64
	carefulTime = 3 * time.Second
	minSafeRows = 8
	// After cleanTime without a failure, the cause is taken to have passed.
	cleanTime = 2 * time.Second
	// No batch should take the server longer than longestWork, unless it is crowded, nor ever longer than safeWork. Rows that each
	// take longer than slowRow gain nothing from company, and need all of the server's cores. All three are multiples of Slow.
	longestWork, safeWork, slowRow = 3.2, 10, 0.04
	// While rows go one by one, a flush's fixed cost looks like a slow row. So after so many small flushes one may be larger, to tell which it is.
	trialAfter = 16
)

// safeRows is the largest batch that is unlikely to fail. One failure alone says nothing about the next.
func (m *meter) safeRows() float64 {
	if m.failed <= 1 {
		return math.Inf(1)
	}
	return max(minSafeRows, failingShare*m.tried/(m.failed-1))
}

// slowCost is the time that a row counts for. It exceeds the row's own only if that is over slowRow.
func (m *meter) slowCost() float64 { return m.least * m.least / (slowRow * m.Slow.Seconds()) }

// isStretched reports whether flushes' times say more of the server's load than of their rows.
func (m *meter) isStretched(s Server) bool { return s.Rationed || s.Delay > m.Slow/5 }

// quickRows is the largest batch that the server gets through in longestWork.
func (m *meter) quickRows(s Server, serial bool) float64 {
	if m.worked == 0 {
		return math.Inf(1)
	}
	perRow := m.worked / m.sent
	if m.isStretched(s) || serial { // its flushes' time was spent waiting for others, and smaller batches would make more of those
		return max(1, safeWork*m.Slow.Seconds()*(m.sent+minSafeRows)/m.worked)
	}
	if m.untried < trialAfter {
		perRow = max(perRow, m.slowCost())
	}
	return max(1, min(longestWork*max(1, s.Crowding), safeWork)*m.Slow.Seconds()/perRow)
}
