// Package batch decides when a shape's rows are flushed, and what becomes of
// them when a flush fails. It does no I/O and reads no clock: the caller feeds
// it events with their times, and does the work that it returns.
package batch

import (
	"slices"
	"time"
)

// Policy holds the limits and thresholds of a Queue.
type Policy struct {
	MaxRows  int // in one batch
	MaxBytes int // in one batch, unless its first row is larger
	// EnoughRows share a flush's fixed cost so thinly that waiting for more is not worth it.
	EnoughRows int
	// BesideRows must wait for each running flush before one more starts beside them.
	BesideRows int
	// BusyFlushes at a time, from all nodes, keep a server busy. More would mostly fight over its pages.
	BusyFlushes int
	// MaxFlights bounds the running flushes, late ones included.
	MaxFlights int
	// Eager says that a row is worth a flush of its own, so rows gather only while none can start.
	Eager bool
}

const (
	// A flush is late, and no longer holds the next one back, once it has run
	// lateFactor times as long as usual, and at least minLate.
	lateFactor = 3
	minLate    = 3 * time.Millisecond
	// A row may wait one part in patienceShare of its client's pause, so waiting slows no client by more.
	patienceShare = 3
	maxPatience   = 14 * time.Millisecond
	// A database that takes under lightLoad rows a second might do so unbatched, so no row waits for
	// company. Above that, it may wait a millisecond for each loadPerMillisecond.
	lightLoad          = 35000
	loadPerMillisecond = 2500
	// The least that is worth an overlapping flush.
	minFairBatch = 32
	// A row waits for company only if this many rows are expected meanwhile.
	minCompany = 2
	// A backend that has idled has cold caches, so each chill of waiting calls for one row more.
	chill = time.Millisecond
	// Timers are too coarse for a shorter wait than this.
	minPatience = time.Millisecond
	// Averages move by one part in smoothing at each sample.
	smoothing = 8
)

// Never is the time of an event that is not planned.
const Never = time.Duration(1<<63 - 1)

// Entry is a parked row. Times are offsets from any fixed instant.
type Entry[R comparable] struct {
	Row     R
	Bytes   int
	Arrived time.Duration
	// Pause is how long its client usually takes to send the next row, or Unknown.
	Pause time.Duration
}

// Queue holds the parked rows of one shape.
//
// There is no fixed window. Rows gather while a flush runs, so batches grow
// with load by themselves. Four rules refine that:
//
//   - Clients that insert back to back would settle into two groups that take
//     turns, and pay for two flushes each. So after a flush the queue waits
//     briefly for those that it expects back.
//   - A few hundred of them in one group would use one of the server's cores, and
//     that only half of the time. So they leave in smaller batches that overlap.
//   - Clients that pause would get tiny batches as fast as the server answers,
//     and many such nodes waste the server. So a row may wait a share of its
//     client's pause, if the server is busy and others are likely to join it.
//   - A flush starts beside running ones if very many rows wait, if they are
//     late, or if there is one and its clients have slack, which they lack when
//     the server is saturated.
//
// A flush goes through three calls: Start reserves it, Take cuts its batch once
// it has a backend, and Finish ends it. Only one flush is between Start and
// Take at a time, so rows that arrive while backends are scarce still join it.
type Queue[R comparable] struct {
	Policy Policy
	// Serial says that flushes would only wait for each other, so that one should run at a time.
	Serial bool
	// Load is the rows a second that the database takes from all nodes.
	Load int

	entries  []Entry[R]
	bytes    int
	due      time.Duration // when the least patient row has waited enough
	holdOff  time.Duration // no flush starts before this
	starting bool
	flights  []time.Duration // when each running flush took its rows

	expected   int           // rows that will soon be parked
	expectTill time.Duration // if they come at all
	slack      bool          // most clients of the last flush pause for longer than it took

	lastArrival time.Duration
	gap         time.Duration // average time between arrivals
	usual       time.Duration // average time of a flush
}

// Len returns the number of parked rows.
func (q *Queue[R]) Len() int { return len(q.entries) }

// Usual returns how long a flush usually takes.
func (q *Queue[R]) Usual() time.Duration { return q.usual }

// Add parks a row.
func (q *Queue[R]) Add(e Entry[R]) {
	q.gap += (min(max(e.Arrived-q.lastArrival, 0), time.Second) - q.gap) / smoothing
	q.lastArrival = max(q.lastArrival, e.Arrived)
	patience := min(e.Pause/patienceShare, maxPatience, time.Duration(q.Load-lightLoad)*time.Millisecond/loadPerMillisecond)
	if patience < max(minCompany*q.gap, minPatience) {
		patience = 0
	}
	if due := e.Arrived + patience; len(q.entries) == 0 || due < q.due {
		q.due = due
	}
	q.entries = append(q.entries, e)
	q.bytes += e.Bytes
}

// Return puts rows that were taken but not stored back at the head, and starts
// no flush before notBefore.
func (q *Queue[R]) Return(entries []Entry[R], notBefore time.Duration) {
	q.entries = slices.Insert(q.entries, 0, entries...)
	for _, e := range entries {
		q.bytes += e.Bytes
	}
	q.due, q.holdOff = 0, notBefore
}

// Withdraw removes a row, and reports whether it was parked.
func (q *Queue[R]) Withdraw(row R) bool {
	i := slices.IndexFunc(q.entries, func(e Entry[R]) bool { return e.Row == row })
	if i < 0 {
		return false
	}
	q.bytes -= q.entries[i].Bytes
	q.entries = slices.Delete(q.entries, i, i+1)
	return true
}

// Start reserves a flush if one should start now. If not, it returns the time
// at which to ask again, should nothing else happen before.
func (q *Queue[R]) Start(now time.Duration) (start bool, askAt time.Duration) {
	at := q.nextStart(now)
	if at > now {
		return false, at
	}
	q.starting = true
	return true, Never
}

func (q *Queue[R]) nextStart(now time.Duration) time.Duration {
	if len(q.entries) == 0 || q.starting || len(q.flights) >= q.Policy.MaxFlights {
		return Never
	}
	// allowed is how many flushes may be running on time.
	at, allowed := now, max(len(q.entries)/q.Policy.BesideRows, 2*q.bytes/q.Policy.MaxBytes)
	switch {
	case q.Serial:
		allowed = 0
	case q.Policy.Eager:
		allowed = q.Policy.MaxFlights
	case !q.slack && len(q.entries) >= q.fairBatch():
		allowed = q.Policy.MaxFlights
	case len(q.entries) < q.expected && q.expected < 2*q.Policy.BesideRows && now < q.expectTill:
		at = q.expectTill
	case allowed == 0:
		if len(q.entries) < q.Policy.EnoughRows+int((now-q.entries[0].Arrived)/chill) {
			at = q.due
		}
		if q.slack {
			allowed = 1
		}
	}
	if extra := len(q.flights) - allowed; extra > 0 {
		at = max(at, q.flights[extra-1]+q.late())
	}
	return max(at, q.holdOff)
}

// fairBatch is the size at which the database would be running BusyFlushes at a time.
func (q *Queue[R]) fairBatch() int {
	return max(minFairBatch, int(float64(q.Load)*q.usual.Seconds())/q.Policy.BusyFlushes)
}

func (q *Queue[R]) late() time.Duration { return max(lateFactor*q.usual, minLate) }

// Take appends the reserved flush's batch to dst. The batch is empty if all
// rows have been withdrawn. Pass the same now to Finish as began.
func (q *Queue[R]) Take(dst []Entry[R], now time.Duration) []Entry[R] {
	n, bytes := 0, 0
	for n < min(len(q.entries), q.Policy.MaxRows) && (n == 0 || bytes+q.entries[n].Bytes <= q.Policy.MaxBytes) {
		bytes += q.entries[n].Bytes
		n++
	}
	dst = append(dst, q.entries[:n]...)
	q.entries = slices.Delete(q.entries, 0, n)
	q.bytes -= bytes
	q.starting, q.expected = false, 0
	q.flights = append(q.flights, now)
	return dst
}

// Finish ends the flush that took the given batch at began.
func (q *Queue[R]) Finish(began, now time.Duration, taken []Entry[R]) {
	i := slices.Index(q.flights, began)
	q.flights = slices.Delete(q.flights, i, i+1)
	// A stall counts only up to the point of being late, so that it does not hide the next.
	q.usual += (min(now-began, q.late()) - q.usual) / smoothing

	prompt, slow := 0, 0
	for _, e := range taken {
		if e.Pause != Unknown && e.Pause < q.usual/2 {
			prompt++
		} else if e.Pause > 2*q.usual {
			slow++
		}
	}
	q.slack = slow > len(taken)/2
	if prompt > len(taken)/2 {
		// A few stragglers are not worth waiting for.
		q.expected, q.expectTill = len(q.entries)+prompt-prompt/16, now+q.usual/2
	}
}
