package form

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// Standing is how a form has fared. A new form is on trial: one read at a time rides, and by itself. Once that has gone well, its
// reads ride in company. If they keep harming others, it rests for ever longer, and is then on trial again.
type Standing struct {
	welcome atomic.Bool
	cost    atomic.Int64 // see Cost
	rides   atomic.Int64 // since its last mishap
	until   atomic.Int64 // the plain.Moment at which its rest ends, or its trial is given up

	mu      sync.Mutex
	rest    time.Duration // the last
	struck  plain.Moment  // its last mishap
	why     Mishap
	samples [3]time.Duration
}

// Mishap is how a read has held up others. Its text is for users.
type Mishap string

// The mishaps.
const (
	Failed  Mishap = "it has lately failed, or raised notices"
	Wide    Mishap = "its results have lately been large"
	Blocked Mishap = "it has lately waited for a lock"
	Slow    Mishap = "it has lately been slow"
	Refused Mishap = "the node cannot merge it"
)

// amends is how many good reads make up for a mishap: they save about what it has cost.
var amends = map[Mishap]int64{Failed: 20, Wide: 50, Blocked: 200, Slow: 500}

const (
	shortestRest = 50 * time.Millisecond
	longestRest  = 10 * time.Second // which is also how late a form notices that DDL lets it ride
	longestTrial = 10 * time.Second // should its rider never report
)

// Welcome reports whether its reads ride in company.
func (s *Standing) Welcome() bool { return s.welcome.Load() }

// Try reports whether the caller's read is the one on trial. Its outcome or a Postpone must follow.
func (s *Standing) Try(now plain.Moment) bool {
	until := s.until.Load()
	return int64(now) >= until && s.until.CompareAndSwap(until, int64(now)+int64(longestTrial))
}

// Rests reports whether a Try would fail.
func (s *Standing) Rests(now plain.Moment) bool { return int64(now) < s.until.Load() }

// Postpone ends a trial that has shown nothing.
func (s *Standing) Postpone() { s.until.Store(0) }

// Pass ends one that has gone well.
func (s *Standing) Pass() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.struck == 0 {
		s.rides.Store(amends[Slow])
	}
	s.until.Store(0)
	s.welcome.Store(true)
}

// Rode counts good reads.
func (s *Standing) Rode(n int) { s.rides.Add(int64(n)) }

// Strike takes a mishap in a convoy that has left at some moment. Those that were under way together count once.
func (s *Standing) Strike(why Mishap, left, now plain.Moment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if left < s.struck {
		return
	}
	s.struck, s.why = now, why
	if s.rides.Swap(0) >= amends[why] && why != Refused {
		if s.rest = 0; s.welcome.Load() {
			return
		}
	}
	if s.rest = min(max(2*s.rest, shortestRest), longestRest); why == Refused {
		s.rest = min(4*s.rest, longestRest)
	}
	s.samples = [3]time.Duration{}
	s.until.Store(int64(now) + int64(s.rest))
	s.welcome.Store(false)
}

// Why returns its last mishap.
func (s *Standing) Why() Mishap {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.why
}

// Cost returns the server's time for one read. It is the least of the last few samples, since a wait for a core is not the read's doing.
func (s *Standing) Cost() time.Duration { return time.Duration(s.cost.Load()) }

// Sample takes the mean time of some reads.
func (s *Standing) Sample(each time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if each = max(each, 1); s.samples[0] == 0 {
		s.samples = [3]time.Duration{each, each, each}
	}
	s.samples = [3]time.Duration{each, s.samples[0], s.samples[1]}
	s.cost.Store(int64(min(s.samples[0], s.samples[1], s.samples[2])))
}
