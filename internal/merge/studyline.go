package merge

import (
	"cmp"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// studyLine lets a few studies run at a time, each of another table. The forms of a table follow each other, so that they
// share what the first has read. Otherwise the one that the most rows have asked for goes next, so a busy form does not wait behind
// hundreds of rare ones. A study hands its backend to the next, which would else wait behind flushes for one that has none of its plans.
type studyLine struct {
	mu      sync.Mutex
	running []pool.Table
	waiting []*lineUp
}

type lineUp struct {
	study *study
	scope unique.Handle[scope]
	table pool.Table
	turn  chan *desk
}

// desk is a backend that goes from study to study.
type desk struct {
	pooledLease
	since time.Duration
}

// width returns how many may run at a time.
func (l *studyLine) width() int {
	const backlogEach = 32
	return min(studiesALogin+len(l.waiting)/backlogEach, studiesAtOnce)
}

// enter waits for a study's turn. It returns a backend with the study's scope, if it is handed one.
func (l *studyLine) enter(u *lineUp) *desk {
	l.mu.Lock()
	if len(l.running) < l.width() && !slices.Contains(l.running, u.table) {
		l.running = append(l.running, u.table)
		l.mu.Unlock()
		return nil
	}
	u.turn = make(chan *desk, 1)
	l.waiting = append(l.waiting, u)
	l.mu.Unlock()
	return <-u.turn
}

// leave ends a study's turn, and reports whether the next has taken d, which may be nil.
func (l *studyLine) leave(u *lineUp, d *desk) (handed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.running = slices.DeleteFunc(l.running, func(table pool.Table) bool { return table == u.table })
	var next *lineUp
	follows := func(other *lineUp) int32 {
		if other.table == u.table {
			return 1
		}
		return 0
	}
	for _, other := range l.waiting {
		if !slices.Contains(l.running, other.table) &&
			(next == nil || cmp.Or(follows(other)-follows(next), other.study.wanted.Load()-next.study.wanted.Load()) > 0) {
			next = other
		}
	}
	if next == nil {
		return false
	}
	l.running, l.waiting = append(l.running, next.table), slices.DeleteFunc(l.waiting, func(other *lineUp) bool { return other == next })
	if next.scope != u.scope {
		d = nil
	}
	next.turn <- d
	return d != nil
}
