package merge

import (
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// Hold is how the node has delayed the start of a transaction, or of a statement that runs by itself.
type Hold struct {
	For  time.Duration
	End  time.Time // zero if it is Harmless
	Harm Harm
}

// Harm is what a Hold may have done to the distance between a write's time and those of its rivals.
type Harm uint8

// The harms, from the least up.
const (
	Harmless Harm = iota // a busy machine or network delays a direct client as much
	Shifted              // it has waited in a queue that moved, so its rivals may have waited as long
	Bunched              // it was held in a pause or a stall, or very long, and starts with all that came meanwhile
)

// holdLimit is Config.MaxHold, from which a Hold is Bunched. The other limits follow it.
type holdLimit time.Duration

func (l holdLimit) longest() time.Duration { return time.Duration(l) }

// noise is the longest Hold that is Harmless.
func (l holdLimit) noise() time.Duration { return time.Duration(l) / 100 }

// lag is how much longer than another a backend may take to begin a write, as a new one does on a busy server.
func (l holdLimit) lag() time.Duration { return time.Duration(l) / 10 }

// stalls tells a stall from a queue that moves: nobody who waited has got a backend for over twice as long as is usual.
type stalls struct {
	mu          sync.Mutex
	moved       time.Duration // when a waiter last got one
	usual       time.Duration // the longest recent gap between those moments
	halved      time.Duration // when usual last was
	from, until time.Duration // the last stall
}

// note takes a wait for another client's backend that has just ended.
func (s *stalls) note(limit holdLimit, came, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if halvings := (now - s.halved) / limit.longest(); halvings > 0 {
		s.usual, s.halved = s.usual>>halvings, now
	}
	gap, bound := now-max(s.moved, came), max(limit.noise(), 2*s.usual)
	if gap > bound {
		if came >= s.until { // or some who came in the last stall may still be waiting
			s.from = s.moved
		}
		s.until = now
	}
	s.moved, s.usual = max(s.moved, now), max(s.usual, min(gap, bound)) // only gaps that recur become usual
}

// movedSince reports whether a wait for another client's backend has ended since some time.
func (s *stalls) movedSince(t time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.moved >= t
}

// covers reports whether a request came in the last stall, and well before its end.
func (s *stalls) covers(limit holdLimit, came time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.from <= came && came < s.until-limit.noise()
}

// NoteQueued takes a session's wait for a backend, just as it ends. A wait for a login shows no stall, since a lone client has those too.
func (e *Engine) NoteQueued(got *pool.Lease, asked time.Time) {
	if limit, waited := e.lateStarts.limit, time.Since(asked); waited > limit.noise() && got.Opened().Before(asked) {
		now := e.now()
		e.stalls.note(limit, now-waited, now)
	}
}

// Weigh returns the Hold of a request that came so long ago, and is about to start.
func (e *Engine) Weigh(held time.Duration) Hold {
	switch limit := e.lateStarts.limit; {
	case held <= limit.noise():
		return Hold{For: held}
	case held >= limit.longest(), e.server.resumedWithin(held), e.stalls.covers(limit, e.now()-held):
		return Hold{held, time.Now(), Bunched}
	}
	return Hold{held, time.Now(), Shifted}
}
