package merge

import (
	"context"
	"time"

	"pgcarpool/internal/merge/flush"
	"pgcarpool/internal/upstream/pool"
)

// searchInterval is how often a login looks for stuck flushes while it waits.
const searchInterval = time.Second

// watchWait looks for a paused node's flush behind the lock that l is about to wait for, and that has been waited for so long
// already. It does so on another backend, since l's wait may be long. The caller must call stop when that is over.
func (e *Engine) watchWait(l lease, s scope, waited time.Duration) (stop func()) {
	if l.ServerEndsStuckFlushes() {
		return func() {}
	}
	ctx, stop := context.WithCancel(e.ctx)
	e.spawn(func() {
		for delay := flush.StuckAfter - waited; ; delay = searchInterval {
			if delay > 0 {
				select {
				case <-time.After(delay):
				case <-ctx.Done():
					return
				}
			}
			e.endStuckFlushes(s)
		}
	})
	return stop
}

// endStuckFlushes does nothing while a search of the login's is under way or just over.
func (e *Engine) endStuckFlushes(s scope) {
	if _, searching := e.searching.LoadOrStore(s.login, nil); searching {
		return
	}
	defer func() { time.AfterFunc(searchInterval/2, func() { e.searching.Delete(s.login) }) }()
	s.settings = s.settings.Without("session_authorization") // only the login may signal its backends
	l, err := e.server.lease(e.ctx, pool.Flush, s)
	if err != nil {
		return
	}
	ended := 0
	if e.runCancellable(e.ctx, l, func() { ended = l.EndStuckFlushes() }) {
		l.release()
	}
	if ended > 0 {
		e.log.Warn("ended flushes that a node had left half sent", "backends", ended)
	}
}
