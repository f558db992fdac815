package merge

import (
	"math/rand/v2"
	"time"
)

// While other backlogs have all tickets, a flight waits for one: its small batch would take cores that their large ones use better.
const (
	longestBorrowing = 2 * time.Second
	// The gap between two requests of any nodes. The server keeps them in no order, so a queue that has been behind for longer asks more often.
	widestAskingGap, leastAskingGap = 2 * time.Millisecond, time.Millisecond / 2
	gapHalving                      = time.Second
)

// borrowClaims asks for those that a backlog lacks for one large batch; see flush.Tickets. It returns how many it has got,
// or else after how long to ask again. Rows that arrive meanwhile still join the batch.
func (q *queue) borrowClaims(l lease, since time.Duration) (claims int, pause time.Duration) {
	behind, lacks := q.lacksRoom()
	if !lacks {
		return 0, 0
	}
	claims, soon := l.TakeTicket(&q.tickets, q.engine.now())
	if !soon || q.engine.now() > since+longestBorrowing {
		return claims, 0
	}
	return 0, time.Duration((0.5 + rand.Float64()) * float64(q.engine.server.nodes()) * float64(askingGap(behind)))
}

// lacksRoom reports whether the reserved flight does, and for how long all of the queue's have.
func (q *queue) lacksRoom() (behind time.Duration, lacks bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := q.engine.now()
	if lacks = q.rows.LacksRoom(); !lacks {
		q.behindSince = 0
	} else if q.behindSince == 0 {
		q.behindSince = now
	}
	return now - q.behindSince, lacks
}

func askingGap(behind time.Duration) time.Duration {
	return max(leastAskingGap, time.Duration(float64(widestAskingGap)/(1+float64(behind)/float64(gapHalving))))
}

// takeClaims returns n if a flush may make so many, and otherwise zero. The caller must return the node's own among them.
func (f *flight) takeClaims(n int) (all, own int) {
	if f.borrowed > 0 && !f.backend.HasTicket() { // it was spent on a commit that failed
		f.borrowed = 0
	}
	lacking := max(0, n-f.borrowed)
	if own = f.engine.load.takeClaims(lacking); own < lacking {
		return 0, 0
	}
	return n, own
}

func (f *flight) returnBorrowed() {
	if f.borrowed > 0 {
		f.backend.ReturnTicket()
	}
}
