// Package batch decides when parked rows are flushed, and what becomes of
// them when a flush fails. It does no I/O and reads no clock: the caller feeds
// it events with their times, and does the work that it returns.
package batch

import (
	"math"
	"slices"
	"time"
)

const (
	maxRows  = 2048
	maxBytes = 1 << 20 // unless a batch's first row is larger
	// A row waits for company for at most so many flushes' time, and no longer than maxPatience unless one flush takes that.
	// A crowded server stretches both, since only larger batches relieve it.
	patienceTrips = 6
	maxPatience   = 0.008
	// While fewer than two flushes are under way, no row waits for company for longer.
	idlePatience = 0.024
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

// Server is what a node knows of the server as a whole.
type Server struct {
	Share             float64 // this node's part of its rows
	Crowding, Running float64 // see Crowding
	Rationed          bool    // the node has a Quota
	// Spacing is the least time between batches that are below their size. It grows with the number of busy nodes.
	Spacing time.Duration
}

// Queue holds parked rows, and decides when they leave.
//
// There is no fixed window, and no constant that describes a server. Small batches pay a flush's fixed cost
// too often, and large ones wait too long and use too few cores. The two are in balance at
//
//	size = sqrt(Worth x the rows that the server is working on, from all nodes)
//
// which grows with the load by itself. The number of flushes at a time follows from it. Three things bend it:
//
//   - No row waits for company while the rows' own work would not keep half a backend busy.
//   - Batches grow while flushes fight over the server's pages, and shrink while they wait for its disk; see Crowding.
//   - Clients that insert back to back never come in greater numbers than they are, so they leave in two groups.
//
// A batch is smaller only where its rows are slow or often fail; see meter.
//
// A flush goes through three calls: Start reserves it, Take cuts its batch once
// it has a backend, and Finish ends it. Only one flush is between Start and
// Take at a time, so rows that arrive while backends are scarce still join it.
type Queue[R comparable] struct {
	// Worth is a flush's fixed cost, in rows.
	Worth  float64
	Server Server
	// MaxFlights bounds the flushes at a time.
	MaxFlights int

	entries     []Entry[R]
	bytes       int
	lastArrival time.Duration
	hurry       bool          // rows have been left behind or returned, and wait for no more
	holdOff     time.Duration // no flush starts before this
	starting    bool
	startedAt   time.Duration
	flights     int
	size        int // at which a batch leaves

	meter
}

// Len returns the number of parked rows.
func (q *Queue[R]) Len() int { return len(q.entries) }

// Usual returns how long a flush usually takes, and how long the server works on one.
func (q *Queue[R]) Usual() (took, worked time.Duration) { return seconds(q.trip), seconds(q.worked) }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// Add parks a row.
func (q *Queue[R]) Add(e Entry[R]) {
	q.entries, q.bytes, q.lastArrival = append(q.entries, e), q.bytes+e.Bytes, max(q.lastArrival, e.Arrived)
}

// Return puts rows that were taken but not stored back at the head, and starts no flush before notBefore.
func (q *Queue[R]) Return(entries []Entry[R], notBefore time.Duration) {
	q.entries = slices.Insert(q.entries, 0, entries...)
	for _, e := range entries {
		q.bytes += e.Bytes
	}
	q.hurry, q.holdOff = true, max(q.holdOff, notBefore)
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
	if len(q.entries) == 0 || q.starting || q.flights >= max(1, q.MaxFlights) {
		return false, Never
	}
	at := q.holdOff
	if !q.hurry && len(q.entries) < q.size && q.bytes < maxBytes/2 {
		// A queue that has gone quiet leaves too, since all of its clients may be in it.
		crowding := max(1, q.Server.Crowding)
		// To wait for twice a long flush would gather a batch that takes as long again, and so on for good.
		quiet := q.trip + min(q.trip, maxPatience)*(min(crowding, 2)-1)
		patience := max(quiet, min(patienceTrips*q.trip, maxPatience)*crowding)
		if q.flights < 2 { // the mean time of a flush long outlasts the backlog that raised it
			patience = min(patience, idlePatience)
		}
		at = max(at, q.tookAt+q.Server.Spacing, min(q.lastArrival+seconds(quiet), q.entries[0].Arrived+seconds(patience)))
	}
	if at > now {
		return false, at
	}
	q.starting, q.startedAt = true, now
	return true, Never
}

// balanced returns the best size of a batch while this node has so many rows in flight. Those that only wait for
// the network or their commit use no core, and do not count.
func (q *Queue[R]) balanced(inside float64) float64 {
	if q.trip > 0 {
		inside *= min(1, q.worked/q.trip)
	}
	// The busier the server's cores, the more their time is worth beside a row's.
	thrift := min(max(q.Server.Running/2, 1), 2)
	return math.Sqrt(thrift*q.Worth*inside/q.Server.Share) * q.Server.Crowding
}

func (q *Queue[R]) largest() float64 {
	return min(maxRows, q.safeRows(), q.quickRows(q.Server))
}

// resize sets the size at which the next batch leaves.
func (q *Queue[R]) resize() {
	if q.trip == 0 {
		return
	}
	inside := max(q.inside, float64(q.flying))
	busy := inside / q.Server.Share / q.trip * q.cost // backends, with the rows' own work
	size := q.balanced(inside) * min(1, max(2*busy, q.Server.Running/2-1))
	if q.eager > 0.5 && q.gap > 0 {
		size = min(size, q.cycles/q.gap*min(0.9, max(1, q.Server.Crowding)/2))
	}
	q.size = int(min(size, q.largest()))
}

// Take appends the reserved flush's batch to dst, and says whether it should be careful.
// The batch is empty if all rows have been withdrawn.
func (q *Queue[R]) Take(dst []Entry[R], now time.Duration) (batch []Entry[R], careful bool) {
	// A long queue is cut evenly, unless backends are too scarce to take the other parts.
	parked := float64(len(q.entries))
	parts := min(math.Floor(parked/max(1, q.balanced(max(q.inside, float64(q.flying)+parked)))), float64(q.MaxFlights-q.flights))
	if parts < 1 || now-q.startedAt > seconds(q.trip) {
		parts = 1
	}
	most := int(min(math.Ceil(parked/parts), q.largest()))
	n, bytes, eager, cycles := 0, 0, 0.0, 0.0
	for ; n < most && (n == 0 || bytes+q.entries[n].Bytes <= maxBytes); n++ {
		e := &q.entries[n]
		cycles += (now - e.Arrived + max(0, e.Pause)).Seconds() + q.trip
		if bytes += e.Bytes; e.Pause != Unknown && e.Pause < seconds(q.trip) {
			eager++
		}
	}
	dst = append(dst, q.entries[:n]...)
	q.entries = slices.Delete(q.entries, 0, n)
	q.bytes, q.starting, q.flights, q.hurry = q.bytes-bytes, false, q.flights+1, float64(len(q.entries)) >= 0.5*float64(n) && len(q.entries) > 0
	if n > 0 {
		q.eager += (eager/float64(n) - q.eager) / smoothing
		follow(&q.cycles, cycles)
		follow(&q.gap, min((now-q.tookAt).Seconds(), cycles))
		q.tookAt = now
	}
	q.addFlying(n, now)
	q.resize()
	return dst, now < q.carefulTill
}

// Finish ends a flush.
func (q *Queue[R]) Finish(r Report, now time.Duration) {
	q.flights--
	q.record(r, q.Worth, now)
	q.resize()
}
