package merge

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// ration keeps all of a node's flights within its batch.Quota, for as long as it has one. They wait their turn before they take
// their batch, so the rows that arrive meanwhile join it.
type ration struct {
	line  chan struct{} // holds the flight whose turn is next
	eased chan struct{} // wakes that one

	mu       sync.Mutex
	quota    float64 // in flights, if it is before till
	till     time.Duration
	flying   int
	began    time.Duration // the latest flight that has ended
	restTill time.Duration
}

const (
	// A quota ends unless a reading renews it, so flights that are stuck hold up the others for no longer.
	quotaLasts = time.Second
	// A node with a fraction of a flight rests after each. That at most doubles the time between two: a flight that has met
	// a stall or a crowd has mostly waited, and to rest for all of that would leave the server idle.
	restGrowth  = 2
	longestRest = 600 * time.Millisecond
)

func (r *ration) init() { r.line, r.eased = make(chan struct{}, 1), make(chan struct{}, 1) }

// set takes a quota, or zero for none.
func (r *ration) set(quota float64, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.quota, r.till = quota, now+quotaLasts; quota == 0 {
		r.till = 0
	}
	r.ease()
}

func (r *ration) ease() {
	select {
	case r.eased <- struct{}{}:
	default:
	}
}

// most returns how many flights there may be at a time.
func (r *ration) most(now time.Duration) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now >= r.till {
		return math.MaxInt
	}
	return r.whole()
}

func (r *ration) holds(now time.Duration) bool { return r.most(now) < math.MaxInt }

// add counts a flight that begins in any case.
func (r *ration) add() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.flying++
}

// withdraw takes back a flight that has not begun after all.
func (r *ration) withdraw() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.flying--
	r.ease()
}

func (r *ration) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.flying
}

func (r *ration) whole() int { return max(1, int(math.Round(r.quota))) }

// tryEnter counts a flight if it may begin now, and otherwise returns the longest that it should wait to ask again.
// first says that no other is ahead of it.
func (r *ration) tryEnter(now time.Duration, first bool) (wait time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case now >= r.till:
	case !first, r.flying >= r.whole():
		return r.till - now
	case now < r.restTill:
		return r.restTill - now
	}
	r.flying++
	return 0
}

// enter waits until a flight may begin.
func (r *ration) enter(now func() time.Duration) {
	if r.tryEnter(now(), false) == 0 {
		return
	}
	r.line <- struct{}{}
	defer func() { <-r.line }()
	for wait := r.tryEnter(now(), true); wait > 0; wait = r.tryEnter(now(), true) {
		select {
		case <-r.eased:
		case <-time.After(wait):
		}
	}
}

// leave ends a flight.
func (r *ration) leave(began, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now < r.till && r.quota < 1 && began > r.began {
		took := now - began
		rest := min(min(time.Duration(float64(took)/r.quota), restGrowth*(began-r.began))-took, longestRest)
		r.restTill = now + time.Duration(float64(rest)*(0.5+rand.Float64())) // or nodes whose flights end together would begin together
		r.till += max(0, r.restTill-now)
	}
	r.flying, r.began = r.flying-1, max(r.began, began)
	r.ease()
}
