package pool

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// Each client's login and each turn of a role asks the server about that role. One at a time, hundreds would wait for each
// other's round trips. So these questions are sent as they come, on one backend, without waiting for earlier answers.

// question is a prepared query of the node's own.
type question struct {
	sql   string
	args  []string
	asked time.Time
	rows  [][]string
	ok    chan bool
}

// ownLine is the questions that have yet to be sent.
type ownLine struct {
	waiting chan *question
	served  atomic.Bool
	trip    atomic.Int64 // the least time that an answer has lately taken. The kernel's would miss a balancer's far side
}

const (
	mostUnanswered = 256
	lineLease      = 100 * time.Millisecond // after which others get the backend
)

// Trip returns the least round trip to the primary, or zero.
func (p *Pool) Trip() time.Duration { return time.Duration(p.line.trip.Load()) }

// QueryOften is QueryOwn for a cheap query, after which no earlier reload is left uncounted.
func (p *Pool) QueryOften(ctx context.Context, sql string, args ...string) ([][]string, error) {
	q := &question{sql: sql, args: args, ok: make(chan bool, 1)}
	select {
	case p.line.waiting <- q:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if !p.line.served.Swap(true) {
		go p.serveLine()
	}
	select {
	case ok := <-q.ok:
		if ok {
			return q.rows, nil
		}
		return p.queryStampAlone(ctx, sql, args...) // which has the error, or tries again
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *Pool) serveLine() {
	for {
		for len(p.line.waiting) > 0 {
			p.serveLease()
		}
		if p.line.served.Store(false); len(p.line.waiting) == 0 || p.line.served.Swap(true) {
			return
		}
	}
}

// serveLease sends questions until all have been answered, or the lease has lasted.
func (p *Pool) serveLease() {
	lease, err := p.acquireOwn(p.ctx, Request{stamps: true})
	if err != nil {
		for len(p.line.waiting) > 0 {
			(<-p.line.waiting).ok <- false
		}
		return
	}
	defer lease.Release()
	conn, until := lease.Conn, time.Now().Add(max(lineLease, 16*p.Trip()))
	sent, answered := make(chan *question, mostUnanswered), make(chan struct{}, mostUnanswered)
	defer close(sent)
	go func() {
		for q := range sent {
			p.receive(lease, q)
			answered <- struct{}{}
		}
	}()
	for unanswered := 0; ; {
		next := p.line.waiting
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

func (p *Pool) receive(lease *Lease, q *question) {
	ctx, cancel := context.WithTimeout(p.ctx, p.connectTimeout())
	defer cancel()
	var err error
	if q.rows, err = lease.Conn.Receive(ctx); err == nil {
		lease.noteStamp(q.asked)
		took, least := time.Since(q.asked), p.Trip()
		p.line.trip.Store(int64(min(took, cmp.Or(least+least/256, took))))
	}
	q.ok <- err == nil
}

func (l *Lease) noteStamp(asked time.Time) {
	l.change(func(s *ledger.Slot) {
		if !s.IsHearer() {
			l.pool.reloads.NoteBad()
		}
		l.pool.step(ledger.Stamped{Group: s.Group(), At: asked})
	})
}

func (p *Pool) queryStampAlone(ctx context.Context, sql string, args ...string) (rows [][]string, err error) {
	var lease *Lease
	acquire := func() (_ *Lease, err error) {
		lease, err = p.acquireOwn(ctx, Request{stamps: true})
		return lease, err
	}
	err = p.lookUp(ctx, acquire, uncancelled(func(ctx context.Context, conn *backend.Conn) error {
		asked := time.Now()
		if rows, err = conn.QueryPrepared(ctx, sql, args...); err == nil {
			lease.noteStamp(asked)
		}
		return err
	}))
	return rows, err
}
