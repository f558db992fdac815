package merge

import (
	"context"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// A blocked row pauses between its tries, while it waits for a backend. Nothing tells the node that a lock has gone, except that
// a row which had met it gets through. That ends the pause of all that have met the same, and they merge as if they never had.
// One transaction may have held many locks, so it also ends a few other pauses at its table, and each of those rows may end more.
//
// All of this only saves time: a row that is woken in vain is blocked again.

const (
	// othersWoken is how many rows that have met other locks try again for each lock that has gone.
	othersWoken = 4
	// mostAsking is how many rows of a hot key wait on backends. A lone pair may need different locks, and both keep their places.
	mostAsking = 2
	// maxReleases is how often a row goes back among free ones. After that, it may need another lock than its like do.
	maxReleases = 3
)

// lockID stands for what a row has waited for in vain. Zero is unknown, and like no other.
type lockID uint64

// pause is one row's, and then its time on a backend.
type pause struct {
	lane pool.Table
	lock lockID
	asks bool // for a backend

	woken context.Context
	wake  context.CancelFunc
}

// line is the rows of a lane that have met one lock.
type line struct {
	paused map[*pause]struct{}
	asking int // for a backend, or on one
}

// pauses has a node's.
type pauses struct {
	mu    sync.Mutex
	lanes map[pool.Table]map[lockID]*line
	// The rows that have been blocked, and have no outcome yet.
	blocked    map[pool.Table]int
	allBlocked int

	gone [1 << 10]struct { // when a row last got past a lock. Forgetting that costs a pause.
		lock lockID
		at   time.Duration
	}
}

// count changes the number of a lane's blocked rows.
func (all *pauses) count(lane pool.Table, more int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.blocked == nil {
		all.blocked = map[pool.Table]int{}
	}
	all.allBlocked += more
	if all.blocked[lane] += more; all.blocked[lane] == 0 {
		delete(all.blocked, lane)
	}
}

// longest bounds a pause in a lane.
func (all *pauses) longest(lane pool.Table) time.Duration {
	all.mu.Lock()
	defer all.mu.Unlock()
	return min(max(loneRetry, time.Duration(all.blocked[lane])*retryInLane, time.Duration(all.allBlocked)*retryInAll), lastRetry)
}

// begin starts a pause, which end must follow. A row that may follow asks for no backend while enough of its line do.
func (all *pauses) begin(lane pool.Table, lock lockID, mayFollow bool) *pause {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.lanes == nil {
		all.lanes = map[pool.Table]map[lockID]*line{}
	}
	if all.lanes[lane] == nil {
		all.lanes[lane] = map[lockID]*line{}
	}
	l := all.lanes[lane][lock]
	if l == nil {
		l = &line{paused: map[*pause]struct{}{}}
		all.lanes[lane][lock] = l
	}
	p := &pause{lane: lane, lock: lock, asks: !mayFollow || lock == 0 || l.asking < mostAsking}
	p.woken, p.wake = context.WithCancel(context.Background())
	if l.paused[p] = struct{}{}; p.asks {
		l.asking++
	}
	return p
}

// served notes that a row has got a backend, so that no wake is spent on it.
func (all *pauses) served(p *pause) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.lanes[p.lane][p.lock].paused, p)
}

// end takes a row out of its line. leaves says that it will not be back, so another may have to ask in its place.
func (all *pauses) end(p *pause, leaves bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	p.wake()
	lines := all.lanes[p.lane]
	l := lines[p.lock]
	if l == nil {
		return
	}
	if delete(l.paused, p); p.asks {
		if l.asking--; l.asking == 0 && leaves {
			l.wake(1)
		}
	}
	if l.asking == 0 && len(l.paused) == 0 {
		if delete(lines, p.lock); len(lines) == 0 {
			delete(all.lanes, p.lane)
		}
	}
}

// wake ends so many pauses at most, and returns how many.
func (l *line) wake(most int) (woken int) {
	for p := range l.paused {
		if woken == most {
			break
		}
		p.wake()
		delete(l.paused, p)
		woken++
	}
	return woken
}

// gotPast notes that a row has, which was last tried at some time.
func (all *pauses) gotPast(lane pool.Table, lock lockID, tried, now time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	lines := all.lanes[lane]
	if lock != 0 {
		known := all.hasGone(lock, tried)
		slot := &all.gone[int(lock%lockID(len(all.gone)))]
		if slot.lock, slot.at = lock, now; lines[lock] != nil {
			lines[lock].wake(len(lines[lock].paused))
		}
		if known {
			return
		}
	}
	left := othersWoken
	for other, l := range lines {
		most := 1 // which speaks for all
		if other == 0 {
			most = left
		}
		if left -= l.wake(most); left == 0 {
			break
		}
	}
}

// hasGone reports whether a row has got past a lock after some time. It needs all.mu.
func (all *pauses) hasGone(lock lockID, since time.Duration) bool {
	slot := &all.gone[int(lock%lockID(len(all.gone)))]
	return lock != 0 && slot.lock == lock && slot.at > since
}

// wasPassed is hasGone for others.
func (all *pauses) wasPassed(lock lockID, since time.Duration) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.hasGone(lock, since)
}

// release lets a row leave the retries if its lock has gone since its last try, and reports whether it has.
func (all *pauses) release(r *row, now time.Duration) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if r.released = r.releases < maxReleases && all.hasGone(r.lock, r.triedAt); r.released {
		r.releases, r.triedAt = r.releases+1, now
	}
	return r.released
}
