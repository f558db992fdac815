package merge

import (
	"fmt"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A paused node's flush keeps its locks. No timeout ends it on an older server, if it is patient, or while it is blocked in a write.
// So a login that has blocked rows looks for such flushes.

const searchInterval = time.Second

// searches holds the logins that are looking, and whether each has had a blocked row since it last did.
type searches struct {
	mu      sync.Mutex
	renewed map[backend.Login]bool
}

// watchForStuckFlushes looks for them once one could count as stuck, and then for as long as the login waits for a lock.
func (e *Engine) watchForStuckFlushes(s scope) {
	all := &e.searches
	all.mu.Lock()
	defer all.mu.Unlock()
	_, running := all.renewed[s.login]
	if all.renewed[s.login] = running; running {
		return
	}
	e.spawn(func() {
		for delay := flush.StuckAfter; ; delay = searchInterval {
			select {
			case <-time.After(delay):
			case <-e.ctx.Done():
				return
			}
			if !all.goesOn(s.login, e.endStuckFlushes(s)) {
				return
			}
		}
	})
}

func (all *searches) goesOn(login backend.Login, waiting bool) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if !waiting && !all.renewed[login] {
		delete(all.renewed, login)
		return false
	}
	all.renewed[login] = false
	return true
}

// endStuckFlushes searches once, and reports whether the login may still wait for a lock.
func (e *Engine) endStuckFlushes(s scope) (waiting bool) {
	s.settings = s.settings.Without("session_authorization") // only the login may signal its backends
	l, err := e.server.lease(e.ctx, s)
	if err != nil {
		return !isFatal(err)
	}
	ended := 0
	if e.flushPanics.Run(func() { ended, waiting = l.EndStuckFlushes() }) != nil {
		l.discard()
		return false
	}
	l.release()
	if ended += e.server.endStuckFlushes(s.login.Database); ended > 0 {
		e.log.Warn("ended flushes that a node had left half sent", "backends", ended)
	}
	return waiting
}

func (p pooled) endStuckFlushes(database string) (ended int) {
	if rows, _ := p.pool.QueryOwn(p.ctx, flush.EndStuckSQL, flush.StuckAfter.String(), database); len(rows) > 0 { // without the right, rows wait on
		_, _ = fmt.Sscan(rows[0][0], &ended) // it has that form
	}
	return ended
}
