package batch

import "time"

// worthAnotherAt returns the time before which a Wide queue starts no further flush. Each pays for all of its tables again, and
// on a new backend prepares them. So while the server is at work on one, the next must have the rows to repay that, unless the first has stalled.
func (q *Queue[R]) worthAnotherAt() time.Duration {
	const busy, stalled = 0.9, 3 // in backends, and in usual flushes
	if !q.Wide || float64(q.flights)*q.worked <= busy*q.trip || float64(len(q.entries)) >= q.Worth {
		return 0
	}
	return q.taken.at + seconds(min(stalled*q.trip, longestBackOff))
}
