package batch

// The server's load makes rows wait for company, and flights for their turn. A queue that has hardly any part in that load
// would pay for another's flood, and spare the server next to nothing. See journal/fairness.md.

// quietShare is the most that all quiet queues together add to the node's work.
const quietShare = 0.1

// IsQuiet reports whether the queue would stay far below an even part of the node's work, if each of its rows had a flush.
// A lone queue never is, nor one of several equal ones.
func (q *Queue[R]) IsQuiet() bool {
	return q.worked > 0 && q.taken.rate(q.arrivals)*q.worked*max(1, q.Work.Queues) < quietShare*q.Work.Backends
}
