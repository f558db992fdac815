// Package questions sends the node's frequent queries ahead of each other's answers.
//
// Each client's login and each turn of a role asks the server about that role. One at a time, hundreds would wait for each
// other's round trips. So these questions are sent as they come, on one backend.
package questions

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Server is what a Line needs of the pool.
type Server struct {
	// Lease returns a backend for questions. answered takes the time at which each was sent that has had its answer.
	Lease func() (conn *backend.Conn, answered func(asked time.Time), release func(), err error)
	// Alone asks by itself, and leaves the statement prepared.
	Alone func(ctx context.Context, sql string, args ...string) ([][]string, error)
	// Patience bounds the wait for an answer.
	Patience func() (context.Context, context.CancelFunc)
}

// question is a prepared query of the node's own.
type question struct {
	sql   string
	args  []string
	asked time.Time
	rows  [][]string
	ok    chan bool
}

// Line is the questions that have yet to be sent. It is safe for concurrent use.
type Line struct {
	server  Server
	waiting chan *question
	served  atomic.Bool
	trip    atomic.Int64 // the least time that an answer has lately taken. The kernel's would miss a balancer's far side
}

const (
	mostUnanswered = 256
	lineLease      = 100 * time.Millisecond // after which others get the backend
)

// NewLine returns an empty one.
func NewLine(server Server) *Line {
	return &Line{server: server, waiting: make(chan *question, mostUnanswered)}
}

// Trip returns the least round trip to the primary, or zero.
func (l *Line) Trip() time.Duration { return time.Duration(l.trip.Load()) }

// Ask runs a cheap query.
func (l *Line) Ask(ctx context.Context, sql string, args ...string) ([][]string, error) {
	q := &question{sql: sql, args: args, ok: make(chan bool, 1)}
	select {
	case l.waiting <- q:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if !l.served.Swap(true) {
		go l.serve()
	}
	select {
	case ok := <-q.ok:
		if ok {
			return q.rows, nil
		}
		return l.server.Alone(ctx, sql, args...) // which has the error, or tries again
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *Line) serve() {
	for {
		for len(l.waiting) > 0 {
			l.serveLease()
		}
		if l.served.Store(false); len(l.waiting) == 0 || l.served.Swap(true) {
			return
		}
	}
}

// serveLease sends questions until all have been answered, or the lease has lasted.
func (l *Line) serveLease() {
	conn, note, release, err := l.server.Lease()
	if err != nil {
		for len(l.waiting) > 0 {
			(<-l.waiting).ok <- false
		}
		return
	}
	defer release()
	until := time.Now().Add(max(lineLease, 16*l.Trip()))
	sent, answered := make(chan *question, mostUnanswered), make(chan struct{}, mostUnanswered)
	defer close(sent)
	go func() {
		for q := range sent {
			l.receive(conn, q, note)
			answered <- struct{}{}
		}
	}()
	for unanswered := 0; ; {
		next := l.waiting
		if unanswered == mostUnanswered || time.Now().After(until) {
			next = nil
		}
		if unanswered == 0 && len(next) == 0 {
			return
		}
		select {
		case <-answered:
			unanswered--
		case q := <-next:
			if q.asked = time.Now(); !conn.Keeps(q.sql) { // alone, it is prepared
				q.ok <- false
				until = q.asked
				continue
			}
			conn.SendPrepared(q.sql, q.args...)
			sent <- q
			unanswered++
		}
	}
}

func (l *Line) receive(conn *backend.Conn, q *question, note func(time.Time)) {
	ctx, cancel := l.server.Patience()
	defer cancel()
	var err error
	if q.rows, err = conn.Receive(ctx); err == nil {
		note(q.asked)
		took, least := time.Since(q.asked), l.Trip()
		l.trip.Store(int64(min(took, cmp.Or(least+least/256, took))))
	}
	q.ok <- err == nil
}
