package session

import (
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/lease"
)

// A client's own backend would read a %TYPE when it first reaches the function, which may be at any call. So what another
// client has compiled serves a statement only if the server shows, once that has arrived, that no relation has changed.

// naming is what a backend's answers to lease.Names have shown.
type naming struct {
	quietSince plain.Moment // no relation has changed between then and the last answer
	refusedAt  time.Time
}

// lull is a span in which no relation of a database has changed. By it one backend's answer serves all.
type lull struct {
	mu          sync.Mutex
	from, until plain.Moment
}

func (q *lull) add(from, until plain.Moment) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if from > q.until {
		q.from, q.until = from, until
	} else if until >= q.from {
		q.from, q.until = min(q.from, from), max(q.until, until)
	}
}

func (q *lull) covers(from, until plain.Moment) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.from <= from && until <= q.until
}

// lookAtNames asks an idle backend whether a relation has changed since its last look, and returns its reads of all else.
// A loss shows at the next exchange.
func (s *session) lookAtNames() (others lease.Reads) {
	l, w, own, sent := s.link, &s.link.naming, op{hidden: true, asked: true}, plain.Now()
	quiet := false
	if time.Since(w.refusedAt) >= forbiddenFor {
		l.undefer()
		l.executeOwn(lease.Names, own)
		l.sync(own)
		if rows, err := s.takeAnswer(); err == nil && len(rows) == 1 {
			quiet, others = rows[0][0] == "t", lease.Reads(rows[0][1])
		} else if isDenial(err) {
			w.refusedAt = time.Now()
		}
	}
	if quiet && w.quietSince != 0 { // a converted backend may have been asked before
		s.catalog.lull.add(w.quietSince, sent)
	} else {
		w.quietSince = plain.Now()
	}
	return others
}

// readSince is for an idle backend that has read definitions since its mark. It returns a moment since which those have not changed.
// Mostly it has only met a table or a partition for the first time, and then the proofs hold.
func (s *session) readSince() plain.Moment {
	if others := s.lookAtNames(); others == "" || others != s.link.others {
		return plain.Now()
	}
	return s.link.naming.quietSince
}
