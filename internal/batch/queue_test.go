package batch

import (
	"testing"
	"time"
)

const ms = time.Millisecond

type testQueue struct {
	Queue[int]
	t    *testing.T
	rows int
}

// newTestQueue returns a queue whose flushes usually take about 4 ms, at time 1 s.
func newTestQueue(t *testing.T) *testQueue {
	q := &testQueue{t: t}
	q.Policy = Policy{MaxRows: 100, MaxBytes: 1 << 20, EnoughRows: 10, BesideRows: 40, BusyFlushes: 6, MaxFlights: 3}
	q.usual, q.lastArrival, q.Load = 4*ms, time.Second, 70000
	return q
}

func (q *testQueue) add(n int, at, pause time.Duration) {
	for range n {
		q.rows++
		q.Add(Entry[int]{Row: q.rows, Arrived: time.Second + at, Pause: pause})
	}
}

func (q *testQueue) starts(at time.Duration) []Entry[int] {
	q.t.Helper()
	if start, askAt := q.Start(time.Second + at); !start {
		q.t.Fatalf("no flush at %v, only at %v", at, askAt-time.Second)
	}
	return q.Take(nil, time.Second+at)
}

func (q *testQueue) waits(at, until time.Duration) {
	q.t.Helper()
	if start, askAt := q.Start(time.Second + at); start || askAt != time.Second+until {
		q.t.Fatalf("at %v: start is %v, next look at %v, want %v", at, start, askAt-time.Second, until)
	}
}

func TestLoneRowLeavesAtOnce(t *testing.T) {
	for _, pause := range []time.Duration{Unknown, 0, time.Second} {
		q := newTestQueue(t)
		q.add(1, time.Second, pause)
		q.starts(time.Second)
	}
}

func TestRowWaitsForLikelyCompany(t *testing.T) {
	q := newTestQueue(t)
	q.add(9, 0, 15*ms)
	q.waits(0, 5*ms)
	q.add(1, ms/2, 15*ms)
	q.starts(ms / 2)
}

func TestSlowQueueWantsMoreRows(t *testing.T) {
	q := newTestQueue(t)
	q.add(9, 0, 15*ms)
	q.add(3, 3*ms, 15*ms)
	q.waits(3*ms, 5*ms)
	q.add(1, 3*ms, 15*ms)
	q.starts(3 * ms)
}

func TestWaitForCompanyGrowsWithTheDatabasesLoad(t *testing.T) {
	for load, wait := range map[int]time.Duration{40000: 2 * ms, 52500: 7 * ms, 300000: maxPatience} {
		q := newTestQueue(t)
		q.Load = load
		q.add(9, 0, time.Second)
		q.waits(0, wait)
	}
	q := newTestQueue(t)
	q.Load = 30000
	q.add(9, 0, time.Second)
	q.starts(0)
}

func TestClientsWithSlackGetASecondFlushButNoThird(t *testing.T) {
	q := newTestQueue(t)
	q.Load, q.slack = 30000, true
	for range 2 {
		q.add(1, 0, time.Second)
		q.starts(0)
	}
	q.add(1, 0, time.Second)
	q.waits(0, 12*ms)
}

func TestPromptClientsOverlapWhileTheDatabaseHasRoom(t *testing.T) {
	for load, rows := range map[int]int{0: minFairBatch, 54000: 36} {
		q := newTestQueue(t)
		q.Load = load
		q.add(1, 0, 0)
		q.starts(0)
		q.add(rows-1, 0, 0)
		q.waits(0, 12*ms)
		q.add(1, 0, 0)
		q.starts(0)
	}
}

func TestLateFlushHoldsNobodyUp(t *testing.T) {
	q := newTestQueue(t)
	q.add(1, 0, 0)
	q.starts(0)
	q.add(1, ms, 0)
	q.waits(ms, 12*ms)
	q.starts(12 * ms)
}

func TestLongQueueStartsFlushesBesideUnlessSerial(t *testing.T) {
	q := newTestQueue(t)
	q.add(140, 0, 0)
	q.starts(0)
	q.Serial = true
	q.waits(0, 12*ms)
	q.Serial = false
	q.starts(0)
	q.add(40, 0, 0)
	q.waits(0, 12*ms)
}

func TestQueueWaitsForClientsThatComeStraightBack(t *testing.T) {
	q := newTestQueue(t)
	q.add(12, 0, 0)
	taken := q.starts(0)
	q.add(12, ms, 0)
	q.Finish(time.Second, time.Second+4*ms, taken)
	q.waits(4*ms, 6*ms)
	q.add(12, 5*ms, 0)
	if got := len(q.starts(5 * ms)); got != 24 {
		t.Fatalf("a batch of %d", got)
	}
}

func TestEagerRowsGatherOnlyWhileNoFlushCanStart(t *testing.T) {
	q := newTestQueue(t)
	q.Policy.Eager = true
	var first []Entry[int]
	for range q.Policy.MaxFlights {
		q.add(1, 0, time.Second)
		first = q.starts(0)
	}
	q.add(2, ms, time.Second)
	q.waits(ms, Never-time.Second)
	q.Finish(time.Second, time.Second+2*ms, first)
	if batch := q.starts(2 * ms); len(batch) != 2 {
		t.Errorf("got a batch of %d rows, want both that waited", len(batch))
	}
}
