package batch

import "time"

// Rows claim their keys, and the server's lock table has room for only so many. Without claims, flushes that share a key wait for each
// other's commits or roll each other back, and among the large ones of a backlog most do. So a backlog waits in its queue for that room.
// That also keeps a stalled commit from drawing in more flushes. See journal/draining-a-backlog.md.

const (
	// A backlog shares all nodes' room among about so many flights. Fewer would leave cores idle, and more would fight over pages.
	backlogFlights = 12
	// Any batch may have so many rows, which repay its fixed cost.
	ampleRows = 256
	// The room must keep so many backends at work while others wait for their commits, or it is no bound.
	leastWorking = 6
	// Flights that are stuck hold up the others for no longer.
	roomWait = time.Second
	// One of many nodes borrows room if it has less than borrowingRoom, and lacks it for leastLack rows. Fewer would not repay two round trips.
	borrowingRoom, leastLack = 512, 32
	// At this Crowding, as many flushes wait for the disk as run.
	readingCrowding = 0.7
)

// isBounded reports whether the queue keeps within Room. It does not if that would be filled by rows that are on the network, or that wait for
// commits which are always slow. A stalled commit is no such reason: more flushes would only wait with it.
func (q *Queue[R]) isBounded() bool {
	all := float64(q.Room) * max(1, q.Server.Nodes)
	return all >= maxRows && all*q.least >= leastWorking*max(q.leastOutside, q.Server.Trip.Seconds())
}

// backlogRows returns the size of such a flight, and the least for which a backlog waits. Otherwise each small flight's room would go to another as small.
func (q *Queue[R]) backlogRows() (most, least int) {
	most = min(q.Room, max(ampleRows, int(float64(q.Room)*max(1, q.Server.Nodes)/backlogFlights)))
	return most, max(1, most*3/4)
}

// roomAt returns the time until which a batch waits for a flight to end.
func (q *Queue[R]) roomAt() time.Duration {
	if _, least := q.backlogRows(); !q.isBounded() || q.Room-q.flying >= min(len(q.entries), least) {
		return 0
	}
	return q.taken.at + roomWait
}

// roomyRows is the largest batch that there is room for, or else the one that goes when that wait is over.
func (q *Queue[R]) roomyRows() int {
	if !q.isBounded() {
		return maxRows
	}
	most, least := q.backlogRows()
	return max(least, min(q.Room-q.flying, most))
}

// LacksRoom reports whether the reserved flush should borrow some. Rows that are slow, or read from disk, need more flushes and not larger ones.
func (q *Queue[R]) LacksRoom() bool {
	return q.Server.Nodes > backlogFlights && q.Room < borrowingRoom && q.isBounded() &&
		min(float64(len(q.entries)), q.safeRows(), q.singleRows()) >= float64(q.roomyRows()+leastLack) &&
		(q.least < slowRow*q.Slow.Seconds() || q.isStretched(q.Server)) && q.Server.Crowding > readingCrowding
}

// Flying returns the number of rows in its flights.
func (q *Queue[R]) Flying() int { return q.flying }
