package batch

import (
	"testing"
	"time"
)

// Both servers take 20 ms over a flush of one row. Only on one of them is a second row as dear as the first.
func TestDearFlushIsNotTakenForSlowRows(t *testing.T) {
	meanBatch := func(fixed, perRow time.Duration) float64 {
		const flushes, parked = 200, 50
		m := meter{Slow: 25 * time.Millisecond}
		var now time.Duration
		rows, sum := 1, 0
		for range flushes {
			took := fixed + perRow*time.Duration(rows)
			now += took
			m.record(Report{Rows: rows, Sent: rows, Took: took, Worked: took}, now)
			rows, sum = int(min(parked, m.quickRows(Server{}, false))), sum+rows
		}
		return float64(sum) / flushes
	}
	if mean := meanBatch(20*time.Millisecond, 10*time.Microsecond); mean < 20 {
		t.Errorf("with a dear flush, the mean batch is %.1f rows", mean)
	}
	if mean := meanBatch(0, 20*time.Millisecond); mean > 2 {
		t.Errorf("with slow rows, the mean batch is %.1f rows", mean)
	}
}

func TestColdFirstRowDoesNotCutTheNextBatch(t *testing.T) {
	const cold, parked = 20 * time.Millisecond, 100
	q := Queue[int]{Worth: 15, Server: Server{Share: 1, Crowding: 1}, MaxFlights: 1, meter: meter{Slow: 25 * time.Millisecond}}
	q.Add(Entry[int]{})
	q.Take(nil, 0)
	q.Finish(Report{Rows: 1, Sent: 1, Took: cold, Worked: cold}, cold)
	for row := range parked {
		q.Add(Entry[int]{Row: row, Arrived: cold})
	}
	if batch, _ := q.Take(nil, cold); len(batch) != parked {
		t.Errorf("the batch has %d of %d parked rows", len(batch), parked)
	}
}
