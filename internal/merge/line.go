package merge

import (
	"slices"
	"sync"
	"time"

	"pgcarpool/internal/merge/batch"
)

// line is the tickets that stand in the server's queues for tables just now.
//
// Polls that fail do not show that a client's lock_timeout has passed, since it could have got in between two locks.
// A ticket's one unbroken wait does, for all rows of its table: alone, each could have stood right behind it.
type line struct {
	mu     sync.Mutex
	places []*place
}

type place struct {
	database    string
	table       uint32
	since, till time.Duration
	behind      map[*queue]struct{} // that need not poll meanwhile
}

func (p *place) isFor(r *row) bool {
	return p.table == r.shape.Plan.Table.OID && p.database == r.scope.Value().login.Database
}

// join records a wait of at most the given length, until leave is called.
func (l *line) join(in scope, s *shape, now, length time.Duration) (leave func()) {
	p := &place{in.login.Database, s.Plan.Table.OID, now, now + length, map[*queue]struct{}{}}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.places = append(l.places, p)
	return func() {
		l.mu.Lock()
		l.places = slices.DeleteFunc(l.places, func(other *place) bool { return other == p })
		l.mu.Unlock()
		for q := range p.behind {
			q.wake(false)
		}
	}
}

// standBehind reports whether a ticket waits for a row's table, and if so has q woken when any such wait ends.
func (l *line) standBehind(q *queue, r *row) (stands bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.places {
		if p.isFor(r) {
			p.behind[q], stands = struct{}{}, true
		}
	}
	return stands
}

// timesOut returns when a ticket will have waited for the table for as long as a row's client would, or batch.Never.
func (l *line) timesOut(r *row) time.Duration {
	due := batch.Never
	if r.lockTimeout == 0 {
		return due
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.places {
		at := max(p.since, r.lockedOutAt) + r.lockTimeout
		if at < p.till && p.isFor(r) {
			due = min(due, at)
		}
	}
	return due
}
