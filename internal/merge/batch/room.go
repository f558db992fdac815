package batch

import "time"

// Rows claim their keys, and the server's lock table has room for only so many. Without claims, flushes that share a key wait for each
// other's commits or roll each other back, and among the large ones of a backlog most do. So a backlog waits in its queue for that room.
// That also keeps a stalled commit from drawing in more flushes. See journal/draining-a-backlog.md.

const (
	// A batch takes at most a quarter of the room, so that several overlap, and waits for an eighth.
	mostOfRoom, leastOfRoom = 4, 8
	// Any batch may have so many rows, which repay its fixed cost.
	ampleRows = 256
	// The room must keep so many backends at work while others wait for their commits, or it is no bound.
	leastWorking = 6
	// Flights that are stuck hold up the others for no longer.
	roomWait = time.Second
)

// isBounded reports whether the queue keeps within Room.
func (q *Queue[R]) isBounded() bool {
	all := float64(q.Room) * max(1, q.Server.Nodes)
	return all >= maxRows && all*q.least >= leastWorking*q.leastOutside
}

// roomAt returns the time until which a batch waits for a flight to end.
func (q *Queue[R]) roomAt() time.Duration {
	if !q.isBounded() || q.Room-q.flying >= min(len(q.entries), q.Room/leastOfRoom) {
		return 0
	}
	return q.taken.at + roomWait
}

// roomyRows is the largest batch that there is room for, or else the one that goes when that wait is over.
func (q *Queue[R]) roomyRows() int {
	if !q.isBounded() {
		return maxRows
	}
	return max(1, q.Room/leastOfRoom, min(q.Room-q.flying, max(ampleRows, q.Room/mostOfRoom)))
}

// Flying returns the number of rows in its flights.
func (q *Queue[R]) Flying() int { return q.flying }
