package relay

import (
	"sync/atomic"
	"time"
)

// grace follows a limit. If the node itself was paused, the answer may have come meanwhile.
const grace = time.Second

// watchdog closes one connection if a query takes too long.
type watchdog struct {
	timer   *time.Timer
	queries uint64
	watched atomic.Uint64 // the number of the query under way, or zero
}

func (w *watchdog) start(limit time.Duration, conn interface{ Close() }) {
	w.queries++
	w.watched.Store(w.queries)
	if w.timer != nil {
		w.timer.Reset(limit)
		return
	}
	w.timer = time.AfterFunc(limit, func() {
		late := w.watched.Load()
		if time.Sleep(grace); late != 0 && w.watched.CompareAndSwap(late, 0) {
			conn.Close()
		}
	})
}

// stop reports whether it has come too late.
func (w *watchdog) stop() (closed bool) {
	w.timer.Stop()
	return w.watched.Swap(0) == 0
}
