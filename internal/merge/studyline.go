package merge

import (
	"cmp"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// studyLine lets a few studies run at a time, each of another table. The forms of a table follow each other, so that they
// share what the first has read. Otherwise the one that the most rows have asked for goes next, so a busy form does not wait behind
// hundreds of rare ones. A study hands its backend to the next, which would else wait behind flushes for one that has none of its plans.
type studyLine struct {
	mu      sync.Mutex
	running []pool.Table
	waiting []*lineUp // the oldest first
	aged    bool      // the last turn went by age
}

// Every second turn goes to the oldest study that rows wait for, if that has been in line for so long. Under constant DDL it would get none.
const overdueStudy = time.Second

type lineUp struct {
	study *study
	scope unique.Handle[scope]
	table pool.Table
	name  sqltext.Name // of the table, while another study may read its facts ahead
	turn  chan *desk
	since time.Time

	beingRead bool // by another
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
	u.turn, u.since = make(chan *desk, 1), time.Now()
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
	agesNow, overdue := !l.aged, time.Now().Add(-overdueStudy)
	l.aged = false
	for _, other := range l.waiting {
		if other.beingRead || slices.Contains(l.running, other.table) {
			continue
		} else if l.aged = agesNow && other.since.Before(overdue) && other.study.wanted.Load() > 0; l.aged {
			next = other
			break
		} else if next == nil || cmp.Or(follows(other)-follows(next), other.study.wanted.Load()-next.study.wanted.Load()) > 0 {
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

// company returns the tables whose facts a study should read: its own, and those of the next in a long line, which wait until done.
// It returns nil if that is not worth planning a query.
func (l *studyLine) company(u *lineUp) (names []sqltext.Name, done func()) {
	const longLine, most = 32, 24
	l.mu.Lock()
	defer l.mu.Unlock()
	if u.name == (sqltext.Name{}) || len(l.waiting) < longLine {
		return nil, func() {}
	}
	var taken []*lineUp
	names = append(names, u.name)
	for _, other := range l.waiting {
		if other.scope != u.scope || other.name == (sqltext.Name{}) {
			continue
		} else if known := slices.Contains(names, other.name); !known && len(names) == most {
			continue
		} else if !known {
			names = append(names, other.name)
		}
		other.name, other.beingRead, taken = sqltext.Name{}, true, append(taken, other)
	}
	return names, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, other := range taken {
			other.beingRead = false
		}
	}
}
