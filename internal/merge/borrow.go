package merge

import (
	"math/rand/v2"
	"time"
)

// While other backlogs have all tickets, a flight waits for one: its small batch would take cores that their large ones use better.
const (
	askingGap        = time.Millisecond // between two requests of any nodes
	longestBorrowing = 2 * time.Second
)

// borrowClaims asks for those that a backlog lacks for one large batch; see flush.Tickets. It returns how many it has got,
// or else after how long to ask again. Rows that arrive meanwhile still join the batch.
func (q *queue) borrowClaims(l lease, since time.Duration) (claims int, pause time.Duration) {
	q.mu.Lock()
	lacks := q.rows.LacksRoom()
	q.mu.Unlock()
	if !lacks {
		return 0, 0
	}
	claims, soon := l.TakeTicket(&q.tickets, q.engine.now())
	if !soon || q.engine.now() > since+longestBorrowing {
		return claims, 0
	}
	return 0, time.Duration((0.5 + rand.Float64()) * float64(q.engine.server.nodes()) * float64(askingGap))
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
