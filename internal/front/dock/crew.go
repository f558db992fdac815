package dock

import (
	"runtime"
	"sync"
)

// shift is how many waiting connections are worth a goroutine.
const shift = 8

// crew serves the connections that have work, in order. Its hands are goroutines, and are kept, since a new one must grow its stack.
type crew struct {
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
	for wake, open := make(chan struct{}, 1), true; open; _, open = <-wake {
		for n := w.take(few[:], wake); n > 0; n = w.take(few[:], wake) {
			serveAll(few[:n])
		}
		clear(few[:])
	}
}

// take fills few with connections to serve. If there are none, the caller must wait for wake.
func (w *crew) take(few []*Conn, wake chan struct{}) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := copy(few, w.waiting[w.head:])
	if w.head += n; w.head > len(w.waiting)/2 {
		rest := copy(w.waiting, w.waiting[w.head:])
		clear(w.waiting[rest:])
		w.waiting, w.head = w.waiting[:rest], 0
	}
	if n > 0 {
		return n
	}
	if w.busy--; w.closed {
		close(wake)
	} else {
		w.idle = append(w.idle, wake)
	}
	return 0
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
