package ledger

import (
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Each role and each set of startup options has queues of its own, so thousands may wait. Planning for all at each
// dispatch would hold the pool's lock for good.

const (
	windowOfClass = 96 // queues of one class, and logins beyond those
	windowOfLogin = 32 // and of one login
	visitors      = 32 // that each sweep adds
)

// window is the waiting queues that a dispatch plans for: the oldest, one of each login, those that have a backend, and by turns some of
// the rest, since the oldest may be unable to move.
type window struct {
	queues  []*queue
	ofClass [Classes]int
	logins  [Classes]int // that have any
	turn    int          // the next visitor's place among all that wait
}

// offer takes in those of some waiting queues for which there is room.
func (w *window) offer(waiting ...*queue) {
	for _, q := range waiting {
		room := w.ofClass[q.class] < windowOfClass && (q.group.heeded[q.class] < windowOfLogin || q.startup == settings.Startup{})
		first := q.group.heeded[q.class] == 0 && w.logins[q.class] < windowOfClass
		if room || first || q.leases > 0 || q.kind == backend.Own {
			w.add(q)
		}
	}
}

func (w *window) add(q *queue) {
	if !q.heeded {
		q.heeded, w.queues = true, append(w.queues, q)
		w.ofClass[q.class]++
		w.logins[q.class] += one(q.group.heeded[q.class] == 0)
		q.group.heeded[q.class]++
	}
}

func (w *window) remove(q *queue) {
	if q.heeded {
		q.heeded, w.queues = false, without(w.queues, q)
		w.ofClass[q.class]--
		q.group.heeded[q.class]--
		w.logins[q.class] -= one(q.group.heeded[q.class] == 0)
	}
}

// refill follows the leaving of a queue.
func (w *window) refill(waiting []*queue) {
	if len(w.queues) < len(waiting) {
		w.offer(waiting...)
	}
}

// rotate changes the visitors.
func (w *window) rotate(waiting []*queue) {
	if len(w.queues) == len(waiting) {
		return
	}
	for len(w.queues) > 0 {
		w.remove(w.queues[0])
	}
	w.offer(waiting...)
	for range visitors {
		w.turn = (w.turn + 1) % len(waiting)
		w.add(waiting[w.turn])
	}
}
