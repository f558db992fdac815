package batch

import (
	"testing"
	"time"
)

// All flights of a backlog are stalled in their commits.
func TestBacklogKeepsWithinItsRoom(t *testing.T) {
	const backlog, room, perRow = 20_000, 3000, 20 * time.Microsecond
	var trip time.Duration
	flying := func(commit, stall time.Duration) int {
		q := Queue[int]{Worth: 20, Server: Server{Share: 1, Crowding: 1, Trip: trip}, MaxFlights: 40, Room: room, abreast: 30, meter: meter{Slow: 25 * time.Millisecond}}
		q.record(Report{Sent: 100, Took: 100*perRow + commit, Worked: 100 * perRow}, 0)
		for row := range backlog {
			q.Add(Entry[int]{Row: row})
		}
		for now := time.Duration(0); now < stall; now += time.Millisecond {
			if start, _ := q.Start(now); start {
				q.Take(nil, now)
			}
		}
		return q.Flying()
	}
	if n := flying(2*time.Millisecond, roomWait/2); n > room || n < room-ampleRows {
		t.Errorf("%d rows are in flight, with room for %d", n, room)
	}
	if n := flying(2*time.Millisecond, 3*roomWait/2); n <= room || n > room+ampleRows {
		t.Errorf("after a long stall %d rows are in flight, want one small batch past %d", n, room)
	}
	if n := flying(60*time.Millisecond, roomWait/2); n != backlog {
		t.Errorf("where each commit is slow, only %d rows are in flight", n)
	}
	trip = 60 * time.Millisecond
	if n := flying(2*time.Millisecond, roomWait/2); n != backlog {
		t.Errorf("where the network is slow but for one flush, only %d rows are in flight", n)
	}
}

// One of many nodes has room for few rows. Small flights have it all when a backlog comes.
func TestBacklogOfOneOfManyNodesGoesInLargeBatches(t *testing.T) {
	const room, small = 600, 150
	q := Queue[int]{Worth: 20, Server: Server{Share: 1.0 / 16, Nodes: 16, Crowding: 1}, MaxFlights: 12, Room: room, abreast: 8, meter: meter{Slow: 25 * time.Millisecond}}
	report := Report{Rows: small, Sent: small, Took: 5 * time.Millisecond, Worked: 3 * time.Millisecond}
	q.flying, q.flights = room+small, room/small+1
	q.Finish(report, 0)
	for row := range 10 * room {
		q.Add(Entry[int]{Row: row})
	}
	for now := time.Millisecond; q.flights > 0; now += time.Millisecond {
		q.Finish(report, now)
		if start, _ := q.Start(now); start {
			if batch, _ := q.Take(nil, now); len(batch) < room*3/4 {
				t.Errorf("a batch has %d rows, with room for %d", len(batch), room)
			}
			return
		}
	}
	t.Error("no batch has left")
}

func TestOnlyABacklogOfOneOfManyNodesBorrowsRoom(t *testing.T) {
	const room = 128
	for name, c := range map[string]struct {
		alter   func(*Queue[int])
		borrows bool
	}{
		"a backlog":         {func(*Queue[int]) {}, true},
		"rows that fit":     {func(q *Queue[int]) { q.entries = q.entries[:room] }, false},
		"few nodes":         {func(q *Queue[int]) { q.Server.Nodes, q.Room = 8, 2*room }, false},
		"ample room":        {func(q *Queue[int]) { q.Room = borrowingRoom }, false},
		"no claims":         {func(q *Queue[int]) { q.Room = 0 }, false},
		"slow rows":         {func(q *Queue[int]) { q.least = 0.002 }, false},
		"rows in a crowd":   {func(q *Queue[int]) { q.least, q.Server.Rationed = 0.002, true }, true},
		"rows that fail":    {func(q *Queue[int]) { q.failed, q.tried = 20, 2000 }, false},
		"indexes on a disk": {func(q *Queue[int]) { q.Server.Crowding = leastCrowding }, false},
	} {
		q := Queue[int]{Server: Server{Nodes: 100, Crowding: 1}, Room: room, entries: make([]Entry[int], 1000), meter: meter{Slow: 25 * time.Millisecond, least: 20e-6}}
		if c.alter(&q); q.LacksRoom() != c.borrows {
			t.Errorf("%s: borrows is %v", name, q.LacksRoom())
		}
	}
}
