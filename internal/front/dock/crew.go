package dock

import (
	"runtime"
	"sync"
)

// shift is how many waiting connections are worth a goroutine.
const shift = 8

// crew serves the connections that have work, in order.
type crew struct {
	mu      sync.Mutex
	waiting []*Conn // from head on
	head    int
	hands   int
}

func (w *crew) add(conns ...*Conn) {
	if len(conns) == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting = append(w.waiting, conns...)
	for len(w.waiting)-w.head > w.hands*shift && w.hands < runtime.GOMAXPROCS(0) {
		w.hands++
		go w.work()
	}
}

func (w *crew) work() {
	var few [shift]*Conn
	for n := w.take(few[:]); n > 0; n = w.take(few[:]) {
		for _, c := range few[:n] {
			c.serve()
		}
	}
}

// take fills few with connections to serve. If there are none, the caller leaves the crew.
func (w *crew) take(few []*Conn) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := copy(few, w.waiting[w.head:])
	if w.head += n; w.head > len(w.waiting)/2 {
		rest := copy(w.waiting, w.waiting[w.head:])
		clear(w.waiting[rest:])
		w.waiting, w.head = w.waiting[:rest], 0
	}
	if n == 0 {
		w.hands--
	}
	return n
}
