package merge

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// A blocked row without a backend has no place in the server's queue, so only the node can end it at its lock_timeout. Its tries
// alone do not show one long wait for a row's lock: that may have changed hands, and in the queue the row would have had its turn.
// So another row with its keys must have waited as long on a backend, or two of its tries that far apart must have met one flush.Holder.

// obstacle is what a row's last try has waited for in vain, if it would have alone too.
type obstacle uint8

const (
	noneKnown obstacle = iota
	tableLock          // which all rows of its shape need
	ownTable           // a partition or other table that its values ask for
	ownLock            // on a row
)

// lockPatience shortens a blocked row's wait for a backend to suit its lock_timeout. It returns zero once that has passed.
func (c *Client) lockPatience(patience, now time.Duration) time.Duration {
	r, timeout := &c.row, c.request.LockTimeout
	if timeout == 0 || r.obstacle == noneKnown {
		r.lockedAt = 0
		return patience
	}
	r.lockedAt = cmp.Or(r.lockedAt, now)
	switch late := now - (r.lockedAt + timeout); {
	case late < 0:
		return min(patience, -late)
	case r.obstacle == tableLock, r.obstacle == ownLock && r.heldAtLeast >= timeout:
		return 0
	case !r.blamed().shape.table.isHot(now) && c.engine.waits.lasted(c.lane(), r.awaited(), timeout, r.lockedAt, now): // some flush nearly always has a hot key
		return 0
	default:
		return min(patience, max(2*late, firstRetry))
	}
}

// noteHolder takes what a try between two times has waited for.
func (r *row) noteHolder(holder flush.Holder, began, ended time.Duration) {
	if holder == (flush.Holder{}) || holder != r.holder {
		r.holder, r.heldSince = holder, ended
	}
	r.heldAtLeast = began - r.heldSince
}

// awaited returns what tells one row's lock from another's in a table, or zero.
func (r *row) awaited() uint64 {
	if r.obstacle != ownLock {
		return 0
	}
	return r.blamed().likelyLock()
}

// likelyLock is the same for rows that have most likely met the same lock.
func (r *row) likelyLock() uint64 {
	if p := r.shape.Plan; p.Keyed() || p.Conflict == plan.DoUpdate {
		return r.Key()
	} else if p.Code != nil && p.Code.Turn != 0 && len(p.Code.TurnSlots) == 0 { // any of its rows may need that of any other
		return uint64(p.Code.Turn)
	}
	return cmp.Or(r.ownLockKey(), r.ParentKey(), r.Key())
}

// wait is a blocked row's time on a backend.
type wait struct {
	*pause
	key          uint64        // see awaited
	timeout      time.Duration // its lock_timeout
	began, ended time.Duration
}

// waits has those that go on, and the last of each table that has lately timed out.
type waits struct {
	mu   sync.Mutex
	list []*wait
}

func (all *waits) begin(w *wait) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.list = append(all.list, w)
}

func (all *waits) end(w *wait, now time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	timedOut := w.timeout > 0 && now >= w.began+w.timeout
	all.list = slices.DeleteFunc(all.list, func(other *wait) bool {
		return other == w && !timedOut || other.ended != 0 && (timedOut && other.lane == w.lane || now > other.ended+lastRetry)
	})
	w.ended = now
}

// lasted reports whether a wait at a table has lasted for so long, and had not ended by the time since.
func (all *waits) lasted(lane pool.Table, key uint64, length, since, now time.Duration) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.ContainsFunc(all.list, func(w *wait) bool {
		end := cmp.Or(w.ended, now)
		return w.lane == lane && (w.key == key || key == 0) && end > since && end >= w.began+length
	})
}

// beginWait notes that a row's pause has ended with a backend.
func (c *Client) beginWait(p *pause) *wait {
	w := &wait{pause: p, key: c.row.awaited(), timeout: c.request.LockTimeout, began: c.engine.now()}
	c.engine.pauses.served(p)
	c.engine.waits.begin(w)
	return w
}

// Replayed says that the server has answered a statement that was left to its session, and whether without an error.
func (c *Client) Replayed(succeeded bool) {
	e, w := c.engine, c.wait
	if c.wait = nil; w == nil {
		return
	}
	if e.waits.end(w, e.now()); succeeded {
		e.pauses.gotPast(w.lane, w.lock, w.began, e.now())
	}
	e.pauses.end(w.pause, true)
}
