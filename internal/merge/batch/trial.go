package batch

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Trial finds out whether the rows of a shape gain by going Singly, and stops that for a while if not. They gain only where many share their
// leader's check, and where commits are quick: each row waits for those ahead of it, and a backend that sleeps in a commit is no longer warm.
// See journal/solo-rows.md.
type Trial struct {
	pauseTill atomic.Int64

	mu               sync.Mutex
	batches, commits votes
	pause            time.Duration // the last
}

const (
	leastBatch = 12                     // with fewer, clients are few, and wait longer for each other than they would for a backend
	slowCommit = 200 * time.Microsecond // about what a row saves by following another

	// Each new trial may cost a few logins.
	shortestPause, longestPause = time.Second, time.Minute
)

// votes counts samples.
type votes struct{ all, against int }

// add reports whether most of a round were against, once that is over. A busy server or a pause in the load spoils a few.
func (v *votes) add(against bool) (lost bool) {
	const round = 32
	if v.all++; against {
		v.against++
	}
	if v.all < round {
		return false
	}
	lost, *v = v.against > round*3/4, votes{}
	return lost
}

// IsPaused reports whether the rows should pass through.
func (t *Trial) IsPaused(now time.Duration) bool { return now < time.Duration(t.pauseTill.Load()) }

// NoteBatch takes the number of rows in one.
func (t *Trial) NoteBatch(rows int, now time.Duration) { t.vote(&t.batches, rows < leastBatch, now) }

// NoteCommit takes the server's time for one.
func (t *Trial) NoteCommit(took, now time.Duration) { t.vote(&t.commits, took >= slowCommit, now) }

func (t *Trial) vote(v *votes, against bool, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.IsPaused(now) || !v.add(against) {
		return
	}
	if now > time.Duration(t.pauseTill.Load())+t.pause { // it has gone well for as long
		t.pause = 0
	}
	t.pause = min(max(2*t.pause, shortestPause), longestPause)
	t.batches, t.commits = votes{}, votes{}
	t.pauseTill.Store(int64(now + t.pause))
}

// Mix follows how many of a node's latest rows go Singly. Where most share a commit, the others are not put to a Trial:
// they keep few backends waiting, and their leases would be cold.
type Mix struct {
	mu             sync.Mutex
	singly, shared float64
}

// Note takes a batch.
func (m *Mix) Note(rows int, singly bool) {
	const remembered = 2000 // rows
	m.mu.Lock()
	defer m.mu.Unlock()
	kept := math.Exp(-float64(rows) / remembered)
	if m.singly, m.shared = m.singly*kept, m.shared*kept; singly {
		m.singly += float64(rows)
	} else {
		m.shared += float64(rows)
	}
}

// IsMostlySingly reports whether over half do.
func (m *Mix) IsMostlySingly() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.singly > m.shared
}
