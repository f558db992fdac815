package batch

import (
	"testing"
	"time"
)

// Rows arrive at two thirds of the rate that one backend stores, so each batch after a backlog should be smaller than the last.
func TestBatchesShrinkAfterABacklogOnACrowdedServer(t *testing.T) {
	const gap, perRow = 300 * time.Microsecond, 200 * time.Microsecond
	q := Queue[int]{Worth: 15, MaxFlights: 1, Server: Server{Share: 1.0 / 16, Nodes: 16, Crowding: mostCrowding, Running: 8}}
	q.Slow = 25 * time.Millisecond
	for range 1000 {
		q.Add(Entry[int]{})
	}
	var work WorkMeter
	var flying, last Report
	var ends time.Duration
	for now := gap; now < 3*time.Second; now += gap {
		q.Add(Entry[int]{Arrived: now, Pause: longPause})
		if flying.Rows > 0 && now >= ends {
			work.Record(flying, q.Worth, q.Finish(flying, now), now)
			q.Work = work.Work()
			flying, last = Report{}, flying
		}
		if start, _ := q.Start(now); start {
			rows, _ := q.Take(nil, now)
			took := time.Duration(len(rows)) * perRow
			flying, ends = Report{Rows: len(rows), Sent: len(rows), Took: took, Worked: took}, now+took
		}
	}
	if last.Rows == 0 || last.Rows > 300 {
		t.Errorf("the last batch had %d rows", last.Rows)
	}
}
