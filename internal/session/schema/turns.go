package schema

import (
	"slices"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// turns has sessions read a database's definitions mostly one at a time, and each for those that wait behind it.
// After DDL they all want the same ones, and thousands of tenants want one each. Either way a query serves the whole line.
type turns struct {
	mu    sync.Mutex
	busy  int
	taken uint64
	line  []*waiter
}

type waiter struct {
	want  plain.Want
	rides bool          // another may read for it
	wake  chan struct{} // is closed when its turn has come, or the one that it went with has ended
	turn  bool
}

const (
	maxRiders = 128
	// So many in line have repaid a query's start, and get a further turn, up to maxTurns.
	worthATurn, maxTurns = 8, 3
	patience             = 200 * time.Millisecond
)

// take waits for other sessions' look-ups, unless those are stuck. It returns the wants that the caller should take along, and
// what ends its turn. That is nil if its own want has gone with another's.
func (t *turns) take(want plain.Want, rides bool) (others []plain.Want, end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.hasRoom() {
		want.Verdicts = slices.Clone(want.Verdicts)
		w := &waiter{want: want, rides: rides, wake: make(chan struct{})}
		if t.line = append(t.line, w); !t.await(w) {
			t.line = slices.DeleteFunc(t.line, func(other *waiter) bool { return other == w })
			return nil, func() {}
		} else if !w.turn {
			return nil, nil
		}
	} else {
		t.busy++
	}
	t.taken++
	var riders []*waiter
	t.line = slices.DeleteFunc(t.line, func(w *waiter) bool {
		if !w.rides || len(riders) == maxRiders {
			return false
		}
		riders, others = append(riders, w), append(others, w.want)
		return true
	})
	return others, func() { t.end(riders) }
}

func (t *turns) hasRoom() bool { return t.busy == 0 || t.busy < maxTurns && len(t.line) >= worthATurn }

// await lets go of the lock meanwhile. It reports false if one turn has lasted for too long.
func (t *turns) await(w *waiter) bool {
	for {
		before := t.taken
		t.mu.Unlock()
		select {
		case <-w.wake:
			t.mu.Lock()
			return true
		case <-time.After(patience):
		}
		if t.mu.Lock(); w.turn || t.taken == before {
			return w.turn
		}
	}
}

func (t *turns) end(riders []*waiter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, w := range riders {
		close(w.wake)
	}
	if t.busy--; len(t.line) > 0 && t.hasRoom() {
		t.busy++
		t.line[0].turn = true
		close(t.line[0].wake)
		t.line = slices.Delete(t.line, 0, 1)
	}
}
