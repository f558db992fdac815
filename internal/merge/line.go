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
}

// join records a wait of at most the given length, until leave is called.
func (l *line) join(in scope, s *shape, now, length time.Duration) (leave func()) {
	p := &place{in.login.Database, s.Plan.Table.OID, now, now + length}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.places = append(l.places, p)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.places = slices.DeleteFunc(l.places, func(other *place) bool { return other == p })
	}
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
		if at < p.till && p.table == r.shape.Plan.Table.OID && p.database == r.scope.Value().login.Database {
			due = min(due, at)
		}
	}
	return due
}
