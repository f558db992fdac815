package primary

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A standby's lag is the time since it was last known to have all of the primary's commits. So an idle primary causes none,
// and a stream that has stopped does, as do a primary that does not answer and a standby with a history of its own.

// unknownLag is that of a standby of which nothing is known.
const unknownLag = time.Duration(math.MaxInt64)

// mostSteps outlast the highest max-lag.
const mostSteps = 2 * int(backend.MostLag/scoutInterval)

// written is a look at a server that takes writes.
type written struct {
	Run
	lsn      uint64
	snapshot string // or ""
	outcomes Outcomes
	at       time.Time // just before
}

// replayed is a look at a standby. Its fields are zero where that does not tell.
type replayed struct {
	Run
	Replay
	outcomes  Outcomes
	lastEnded time.Time // Replay.Ended by this machine's clock, if the servers' clocks agree
	at        time.Time // just after
}

// trail is what the node has seen of one run and timeline of a primary.
type trail struct {
	written           // the latest
	steps   []receipt // the first, and those by which a transaction had committed
	ended   []uint64  // the transactions of the last step
	lost    bool      // its host has failed to answer as such since
}

// follower is what the node has seen of one run of a standby.
type follower struct {
	replayed           // the latest
	current  time.Time // when it last had all commits
	moved    time.Time // when it stood elsewhere, as late as the node knows
	follows  *trail    // whose positions mean the same as its own
	passed   *trail    // whose log has been shorter than its own, since it last moved
}

// trails follows the hosts of an upstream that wants a standby. It is safe for concurrent use, and has no socket or clock.
type trails struct {
	mu        sync.Mutex
	primaries map[string]*trail // by address
	standbys  map[string]*follower
	heirloom  follower // see inherit
}

func (ts *trails) notePrimary(w written) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.primaries[w.Address]
	if t != nil && w.at.Before(t.at) {
		return
	} else if t == nil || t.Run != w.Run {
		t = new(trail)
		maps.DeleteFunc(ts.primaries, func(_ string, old *trail) bool { return w.at.Sub(old.at) > backend.MostLag })
		put(&ts.primaries, w.Address, t)
	}
	all := endedBetween(t.snapshot, w.snapshot)
	ended := slices.DeleteFunc(slices.Concat(all.older, all.newer), func(xid uint64) bool { // a snapshot does not list open subtransactions
		return w.outcomes.of(xid) == aborted || w.outcomes.of(xid) == inProgress
	})
	if t.steps == nil || len(ended) > 0 || w.snapshot == "" && w.lsn > t.lsn {
		t.steps, t.ended = append(t.steps[max(0, len(t.steps)-mostSteps+1):], receipt{lsn: w.lsn, at: w.at}), ended
	}
	t.written, t.lost = w, false
	delete(ts.standbys, w.Address)
	for _, f := range ts.standbys {
		if f.at.Before(w.at) && f.Applied > w.lsn && t == ts.leader(f.Place, w.at) {
			f.follows, f.passed, f.moved = nil, t, time.Time{}
		}
		ts.judge(f, w.at)
	}
}

// noteLoss takes a host that has not answered as one that takes writes.
func (ts *trails) noteLoss(address string) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if t := ts.primaries[address]; t != nil {
		t.lost = true
	}
}

// inherit takes an earlier process's word on when a standby last had all commits.
func (ts *trails) inherit(standby Run, current time.Time) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.heirloom.Run, ts.heirloom.current = standby, current
}

func (ts *trails) noteStandby(r replayed) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	f := ts.standbys[r.Address]
	if f == nil || f.Started != r.Started {
		if f = (&follower{replayed: r}); r.Address == ts.heirloom.Address && strings.HasPrefix(ts.heirloom.Started, r.Started) { // see readCrashes
			f.current = ts.heirloom.current
		}
		put(&ts.standbys, r.Address, f)
	}
	switch {
	case r.Applied == 0 && f.Applied != 0: // the login may not ask, or was cancelled
		return
	case r.Applied < f.Applied: // it has crashed, or two looks have crossed
		f.current = time.Time{}
	case r.Applied > f.Applied:
		f.moved, f.passed = f.at, nil
	}
	f.replayed = r
	ts.judge(f, r.at)
}

func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// lag returns that of the standby at an address, as of the last look at it.
func (ts *trails) lag(address string, now time.Time) time.Duration {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	f := ts.standbys[address]
	if f == nil {
		return unknownLag
	}
	ts.judge(f, now)
	current := f.current
	if t := ts.leader(f.Place, now); t != nil && f.follows == t && f.hasAll(t) {
		current = current.Add(scoutInterval) // the next look at the primary is not due before
	}
	return max(0, now.Sub(current)) // which is unknownLag for the zero time
}

func (t *trail) answers(now time.Time) bool { return !t.lost && now.Sub(t.at) < 2*scoutInterval }

// leader returns the primary that a standby should follow: of those that answer the one that was promoted last, or else the last that has answered.
func (ts *trails) leader(standby Place, now time.Time) (best *trail) {
	outranks := func(t *trail) bool {
		switch answers := t.answers(now); {
		case answers != best.answers(now):
			return answers
		case t.Timeline != best.Timeline && (answers || t.at.Equal(best.at)):
			return t.Timeline > best.Timeline
		}
		return t.at.After(best.at)
	}
	for _, t := range ts.primaries {
		if t.mayBeOf(standby) && (best == nil || outranks(t)) {
			best = t
		}
	}
	return best
}

// judge moves f.current on as far as the evidence goes.
func (ts *trails) judge(f *follower, now time.Time) {
	advance := func(to time.Time) {
		if to.After(f.current) {
			f.current = to
		}
	}
	// The time of its last commit rests on the servers' clocks, and may be another primary's. So it only stands in for looks that the node lacks.
	t := ts.leader(f.Place, now)
	if t == nil || !t.answers(now) || f.lastEnded.Before(t.steps[0].at) {
		advance(f.lastEnded)
	} else {
		advance(t.steps[0].at)
	}
	if t == nil {
		return
	}
	// A standby shows its timeline late. One that is stuck on another is neither exactly where the primary is, nor moves along behind it.
	alike := f.Timeline == t.Timeline && f.passed != t || f.Timeline <= t.Timeline && !f.moved.Before(t.steps[0].at)
	if f.Received == t.lsn && f.passed != t || alike && f.Applied <= t.lsn {
		f.follows = t
	}
	if f.follows != t {
		return
	}
	if f.hasAll(t) {
		advance(t.at)
	} else if next, _ := slices.BinarySearchFunc(t.steps[:len(t.steps)-1], f.Applied+1, func(w receipt, lsn uint64) int { return cmp.Compare(w.lsn, lsn) }); next > 0 {
		advance(t.steps[next].at)
	}
}

// hasAll reports whether it has applied a primary's last step. That may end in the middle of an open transaction's record, or ahead of a commit that has not waited for the disk.
func (f *follower) hasAll(t *trail) bool {
	lsn := t.steps[len(t.steps)-1].lsn
	applied := f.Applied >= lsn
	for _, xid := range t.ended {
		if outcome := f.outcomes.of(xid); outcome == untold && !applied || outcome == inProgress || outcome == aborted && xid >= f.outcomes.Next {
			return false
		}
	}
	return applied || len(t.ended) > 0 && f.Received >= lsn
}
