// Package barrier makes commits durable after the fact.
//
// The disk and the standbys take the log in order. So one durable commit on the node's own connection covers all earlier
// ones, and is shared by all who wait. A look at the server comes first, and spares it where it can: a commit that
// changes nothing would otherwise wait for a standby that is away. No query runs on a client's backend.
package barrier

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// Barrier serves one node. It is safe for concurrent use.
type Barrier struct {
	pool                  *pool.Pool
	upstream              *primary.Upstream
	marks, looks, commits lane
	applies               lane                      // commits at remote_apply. It takes turns with commits for the one backend
	committing            atomic.Pointer[time.Time] // since when; nil between rounds
	count                 prometheus.Counter
}

// New returns a Barrier.
func New(p *pool.Pool, u *primary.Upstream, reg prometheus.Registerer) *Barrier {
	b := &Barrier{pool: p, upstream: u, count: promauto.With(reg).NewCounter(prometheus.CounterOpts{
		Name: "pgcarpool_barriers_total", Help: "Commits of the node's own, each of which makes some clients' commits durable.",
	})}
	b.marks.run, b.looks.run, b.commits.run, b.applies.run = b.mark, b.look, b.commit, b.apply
	return b
}

// Ticket is taken before a backend is sent anything that may commit.
type Ticket struct {
	at   time.Time
	mark *backend.Mark
}

// TicketFor does no I/O. Its mark may be as old as the last health check.
func TicketFor(conn *backend.Conn) Ticket { return Ticket{time.Now(), conn.LastMark()} }

// MarksMatter reports whether a standby was named at the last mark.
func MarksMatter(conn *backend.Conn) bool {
	mark := conn.LastMark()
	return mark != nil && mark.Standby
}

// FreshTicketFor is for work that is expected to need one. Others' earlier commits then cannot make it wait for a standby.
func (b *Barrier) FreshTicketFor(ctx context.Context, conn *backend.Conn) Ticket {
	if MarksMatter(conn) && !b.pool.Down() {
		_ = b.renewMark(ctx, conn) // the old one will do
	}
	return TicketFor(conn)
}

func (b *Barrier) renewMark(ctx context.Context, conn *backend.Conn) error {
	return b.whileServed(ctx, func(ctx context.Context) error {
		_, err := b.marks.join(ctx, conn, nil)
		return err
	})
}

// ErrNoBackend says that the node has no connection of its own, and can open none.
var ErrNoBackend = errors.New("no backend for a barrier")

var (
	errCrashed = errors.New("the server may have crashed since the commit")
	errStalled = errors.New("the server has not answered the barrier's login")
)

// Doubt is what is known of the commits since a Ticket.
type Doubt struct {
	Ticket
	OnDisk   bool        // so that only a standby may lack them
	Applies  bool        // they were to wait until a standby shows them
	Spared   func() bool // reports that if nothing has committed, they need no wait, whatever rows they have met
	StandsIn bool        // the caller could use SecureBy, and so should not wait for a server that refuses the node
	End      *uint64     // if it is set, gets a place in the log behind them, unless none is read
	Read     func() bool // if it is set, reports that they have all but surely only read, and need not wait for a standby that is away
}

func (d Doubt) noteEnd(r *round) {
	if d.End != nil {
		*d.End = max(*d.End, r.end)
	}
}

// Secure returns nil once all that conn has committed since the ticket is durable, and all that it has seen.
// An error leaves the outcome uncertain.
func (b *Barrier) Secure(ctx context.Context, conn *backend.Conn, d Doubt) error {
	standby := MarksMatter(conn)
	if !b.pool.Down() {
		var r *round
		err := b.whileServed(ctx, func(ctx context.Context) (err error) {
			r, err = b.looks.join(ctx, conn, d.mark)
			return err
		})
		if err == nil {
			standby = standby || !r.alone
			d.noteEnd(r)
		}
		if err == nil && r.conn.Witnesses(conn.Run(), d.at) && (r.alone && (r.flushed || d.OnDisk) || slices.Contains(r.quiet, d.mark) && d.Spared()) {
			return nil
		}
	}
	switch {
	case standby && d.Read != nil && d.Read():
		return b.awaitBriefly(ctx, conn, d)
	case d.StandsIn:
		return b.whileServed(ctx, func(ctx context.Context) error { return b.await(ctx, conn, d) })
	}
	return b.await(ctx, conn, d)
}

// whileServed ends a wait with ErrNoBackend once the node is known to have no backend for it.
func (b *Barrier) whileServed(ctx context.Context, wait func(context.Context) error) error {
	served, stop := b.pool.WhileOwnServed(ctx)
	defer stop()
	err := served.Err()
	if err == nil {
		err = wait(served)
	}
	if err != nil && served.Err() != nil && ctx.Err() == nil {
		return ErrNoBackend
	}
	return err
}

// awaitBriefly is await, unless the standby is away.
func (b *Barrier) awaitBriefly(ctx context.Context, conn *backend.Conn, d Doubt) error {
	if b.StandbyAway(conn) {
		return nil
	}
	brief, stop := context.WithTimeout(ctx, stuckAfter)
	defer stop()
	if err := b.await(brief, conn, d); brief.Err() == nil {
		return err
	}
	return ctx.Err()
}

// await waits for a commit. While the server stalls it can have no backend for that, so it tries for as long as conn lasts.
func (b *Barrier) await(ctx context.Context, conn *backend.Conn, d Doubt) error {
	lane := &b.commits
	if d.Applies {
		lane = &b.applies
	}
	r, err := lane.join(ctx, conn, nil)
	for errors.Is(err, errStalled) && conn.Alive() {
		r, err = lane.join(ctx, conn, nil)
	}
	if err == nil && !r.conn.Witnesses(conn.Run(), d.at) {
		return errCrashed
	} else if err == nil {
		d.noteEnd(r)
	}
	return err
}

const applySQL = "; SET LOCAL synchronous_commit = remote_apply"

// SecureBy stands in for Secure after ErrNoBackend. run is as for backend.Barrier, on the very backend that has committed.
func (d Doubt) SecureBy(run func(sql string) error) error {
	return backend.Barrier(func(sql string) error {
		if d.Applies {
			sql += applySQL
		}
		return run(sql)
	})
}

// attempts bounds the tries of a commit that loses its backend, or is cancelled before it waits.
const attempts = 3

func (b *Barrier) commit(ctx context.Context, r *round) error {
	b.committing.Store(new(time.Now()))
	defer b.committing.Store(nil)
	return b.commitAfter(ctx, r, "")
}

func (b *Barrier) apply(ctx context.Context, r *round) error {
	return b.commitAfter(ctx, r, applySQL)
}

// commitAfter ends its transaction with the given statements.
func (b *Barrier) commitAfter(ctx context.Context, r *round, last string) (err error) {
	for range attempts {
		var release func()
		if r.conn, release, err = b.connection(ctx, r.client); err != nil {
			return errors.Join(ErrNoBackend, err)
		}
		if b.count.Inc(); b.pool.Down() && r.conn.TakesBookmarks() {
			r.end = readEnd(ctx, r.conn)
		}
		err = backend.Barrier(func(sql string) error { _, err := r.conn.Script(ctx, sql+last); return err })
		if err != nil && ctx.Err() != nil { // a process that waits for a standby does not notice the close
			_ = r.conn.Cancel(context.WithoutCancel(ctx)) // the server may be gone
		}
		release()
		if e, answered := errors.AsType[*wire.Error](err); err == nil || ctx.Err() != nil || answered && !e.Fatal() && e.Code != wire.CodeCancelled {
			break
		}
	}
	return err
}

// connection returns one of the node's own. The pool has none for a primary that has been fenced, where work may still be ending.
func (b *Barrier) connection(ctx context.Context, client *backend.Conn) (conn *backend.Conn, release func(), err error) {
	if !b.pool.Down() {
		lease, err := b.pool.Acquire(ctx, pool.Request{Class: pool.Barrier, Login: b.pool.Own()})
		if err == nil {
			return lease.Conn, lease.Release, nil
		} else if !b.pool.Down() {
			return nil, nil, err
		}
	}
	conn, err = b.upstream.DialBeside(ctx, client)
	if e, ok := errors.AsType[net.Error](err); ok && e.Timeout() {
		err = errStalled
	}
	return conn, func() { conn.Quit() }, err
}

// StandbyNamed asks the server whether its commits wait for a standby. In doubt they do.
func (b *Barrier) StandbyNamed(ctx context.Context, conn *backend.Conn) bool {
	return b.renewMark(ctx, conn) != nil || conn.LastMark().Standby
}

// stuckAfter is how long a commit waits before its standby is taken to be away.
const stuckAfter = time.Second

// StandbyAway reports whether Secure would probably wait for long, unless it can be spared.
func (b *Barrier) StandbyAway(conn *backend.Conn) bool {
	mark, since := conn.LastMark(), b.committing.Load()
	return mark != nil && mark.Standby && (mark.Absent || since != nil && time.Since(*since) > stuckAfter)
}

// Outlasts reports whether a barrier that has failed with err should run again, for a wait that began at that time.
// A cancel comes too late for a commit. It ends the wait only if it hits a barrier whose standby is away, as an operator's is meant to.
func (b *Barrier) Outlasts(err error, conn *backend.Conn, began time.Time) bool {
	e, refused := wire.Refusal(err)
	return refused && (e.Code == wire.CodeCancelled || backend.UndurableNotice(e) && !b.StandbyAway(conn) && time.Since(began) < stuckAfter)
}
