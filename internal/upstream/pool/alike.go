package pool

// A statement that runs a function makes its backend drop all plans. So in a long queue such statements keep to the backends
// that have just run one, and the others to the rest, whose plans then last. See journal/busy-backends.md.

// Planning is what a session's request means for its backend's plans.
type Planning struct {
	Own   uint32 // the process that may still have the client's
	Drops bool   // it runs a function, and so drops any other client's
}

const (
	longQueue     = 16 // a backend chooses among so many requests
	mostOvertaken = 32
)

// nextFor returns the request that a backend should serve, which suits the queue's first.
func (q *queue) nextFor(s *slot) *request {
	first := q.head()
	if q.requests.Len() < longQueue || first.overtaken == mostOvertaken {
		return first
	}
	for r, n := first, 0; n < longQueue; r, n = r.behind, n+1 {
		if r.dropsPlans == s.dropsPlans && r.want == first.want && !r.fresh {
			for passed := first; passed != r; passed = passed.behind {
				passed.overtaken = min(passed.overtaken+1, mostOvertaken)
			}
			return r
		}
	}
	return first
}
