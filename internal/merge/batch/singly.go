package batch

import "math"

// singleRows is the largest batch of a queue that goes Singly. Its last row waits for all other commits. That is worth a slow flush's
// time, and more on a server where each request waits for a core.
func (q *Queue[R]) singleRows() float64 {
	const waits, untried = 16, 4
	switch {
	case !q.Singly:
		return math.Inf(1)
	case q.sent == 0:
		return untried
	}
	return max(1, (q.Slow+waits*q.Server.Delay).Seconds()*q.sent/q.trip)
}
