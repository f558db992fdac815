package dock

import (
	"runtime"
	"sync"
)

// shift is how many waiting connections are worth a goroutine.
const shift = 8

// backlog is how many must wait for the crew to look for new requests itself.
const backlog = 4 * shift

// crew serves the connections that have work, in order. Its hands are goroutines, and are kept, since a new one must grow its stack.
type crew struct {
	glance func(ready []*Conn) []*Conn // see Dock

	mu      sync.Mutex
	waiting []*Conn // from head on
	head    int
	busy    int             // hands
	idle    []chan struct{} // wakes each of the others
	closed  bool
}

func (w *crew) add(conns ...*Conn) {
	if len(conns) == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting = append(w.waiting, conns...)
	for len(w.waiting)-w.head > w.busy*shift && w.busy < runtime.GOMAXPROCS(0) {
		w.busy++
		if last := len(w.idle) - 1; last >= 0 {
			w.idle[last] <- struct{}{}
			w.idle = w.idle[:last]
		} else {
			go w.work()
		}
	}
}

// work is one hand's life.
func (w *crew) work() {
	var few [shift]*Conn
	var heard []*Conn
	for wake, open := make(chan struct{}, 1), true; open; _, open = <-wake {
		for n, left := w.take(few[:], wake); n > 0; n, left = w.take(few[:], wake) {
			if serveAll(few[:n]); left >= backlog {
				heard = w.glance(heard[:0])
				serveAll(heard)
				clear(heard)
			}
		}
		clear(few[:])
	}
}

// take fills few with connections to serve, and says how many are left. If there are none, the caller must wait for wake.
func (w *crew) take(few []*Conn, wake chan struct{}) (n, left int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n = copy(few, w.waiting[w.head:])
	if w.head += n; w.head > len(w.waiting)/2 {
		rest := copy(w.waiting, w.waiting[w.head:])
		clear(w.waiting[rest:])
		w.waiting, w.head = w.waiting[:rest], 0
	}
	if n > 0 {
		return n, len(w.waiting) - w.head
	}
	if w.busy--; w.closed {
		close(wake)
	} else {
		w.idle = append(w.idle, wake)
	}
	return 0, 0
}

// close ends each hand once it has no work.
func (w *crew) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, wake := range w.idle {
		close(wake)
	}
	w.idle, w.closed = nil, true
}
