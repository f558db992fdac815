package merge

import (
	"slices"
	"sync"
	"time"
)

// lockedParents is the parent rows for which a table's rows have lately waited. Others that
// need one of those would wait too, so a crowd need not be tried row by row while the rest stand by.
type lockedParents struct {
	till instant // waits may have some until then

	mu    sync.Mutex
	waits map[uint64]parentWait
}

type parentWait struct {
	till    time.Duration
	context string // the server's
}

// parentKeys returns a hash for each parent that the row is known to need.
func (r *row) parentKeys() (keys []uint64) {
	if r.suspect {
		return nil
	}
	for _, parent := range r.shape.Plan.Parents {
		if key := r.ParentKey(parent); key != 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

func (r *row) sharesParent(other *row) bool {
	own := r.parentKeys()
	return slices.ContainsFunc(other.parentKeys(), func(key uint64) bool { return slices.Contains(own, key) })
}

// note records the parent for which a row has just waited in vain, if that is what it has waited for.
func (l *lockedParents) note(r *row, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, parent := range r.shape.Plan.Parents {
		if r.suspect || !parent.CheckedIn(r.blockedIn) {
			continue
		}
		if l.waits == nil || len(l.waits) >= maxBlockedKeys || now >= l.till.load() {
			l.waits = map[uint64]parentWait{}
		}
		l.waits[r.ParentKey(parent)] = parentWait{now + blockedLasts, r.blockedIn}
		l.till.store(now + blockedLasts)
	}
}

// hold reports whether a row needs a locked parent, and if so gives it the context of that wait.
func (l *lockedParents) hold(r *row, now time.Duration) bool {
	if now >= l.till.load() {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, key := range r.parentKeys() {
		if wait := l.waits[key]; now < wait.till {
			r.blockedIn = wait.context
			return true
		}
	}
	return false
}

// forget takes a row that is stored, and reports whether one of its parents was held to be locked.
func (l *lockedParents) forget(r *row) (known bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := len(l.waits)
	for _, key := range r.parentKeys() {
		delete(l.waits, key)
	}
	return len(l.waits) < before
}
