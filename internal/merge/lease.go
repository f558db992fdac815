package merge

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/overhead"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// server is what queues and flights need of the database. Tests stand in for it.
type server interface {
	// lease waits for a flush backend until ctx ends.
	lease(ctx context.Context, s scope) (lease, error)
	// leaseToWait is lease from the share of the rows that wait for locks.
	leaseToWait(ctx context.Context, s scope, lane pool.Table) (lease, error)
	// limit returns how many of those the node can have at once.
	limit() int
	// nodes returns how many use the database, with this one.
	nodes() int
	paused() bool
	// resumedWithin reports whether a pause has ended in so long.
	resumedWithin(time.Duration) bool
	down() bool
	// endStuckFlushes does so as the node's own user, and returns how many there were.
	endStuckFlushes(database string) int
	noteStrain()
	noteDelay(time.Duration)
}

// lease is the use of a backend that has been given a scope's settings.
type lease interface {
	Flush(*flush.Job) flush.Result
	Follow(*flush.Job) []flush.Followed
	RunAlone(r *flush.Row, lockWait, now time.Duration) flush.Verdict
	Rehearse(rows []*flush.Row, lockWait, now time.Duration) []flush.Verdict
	Prove(rows []*flush.Row, now time.Duration)
	ParentIsLocked(s *flush.Shape, wait time.Duration) bool
	EndStuckFlushes() (ended int, waiting bool)
	TakeTicket(of *flush.Tickets, now time.Duration) (claims int, soon bool)
	HasTicket() bool
	ReturnTicket()
	Lost() bool
	MayHaveStored() bool
	// renewPath follows the choice of rows, since one may be of a client that has logged in during the lease.
	renewPath(ctx context.Context) error
	readLoad(countWaits bool) (reading, error)
	timeWaking() (time.Duration, error)
	release()
	discard()
}

// pooled is the real server.
type pooled struct{ *Engine }

func (p pooled) lease(ctx context.Context, s scope) (lease, error) {
	return p.acquire(ctx, s)
}

func (p pooled) leaseToWait(ctx context.Context, s scope, lane pool.Table) (lease, error) {
	return p.acquireToWait(ctx, s, lane)
}

func (p pooled) limit() int  { return p.pool.Limit(pool.Flush) }
func (p pooled) nodes() int  { return p.pool.Node().Nodes() }
func (p pooled) noteStrain() { p.pool.NoteStrain() }

func (p pooled) paused() bool              { return p.pool.Paused() }
func (p pooled) down() bool                { return p.pool.Down() }
func (p pooled) noteDelay(d time.Duration) { p.pool.NoteDelay(d) }

type pooledLease struct {
	*flush.Backend
	pooled *pool.Lease
}

func (e *Engine) acquire(ctx context.Context, s scope) (pooledLease, error) {
	return e.acquireFor(ctx, s, 0)
}

// acquireFor prefers the backend with a process ID.
func (e *Engine) acquireFor(ctx context.Context, s scope, pid uint32) (pooledLease, error) {
	r := pool.Request{Class: pool.Flush, Prefer: pid}
	if level, set := s.settings.Get("synchronous_commit"); strings.EqualFold(level, backend.RemoteApply) {
		r.Purpose = pool.AwaitReplay
	} else if set {
		r.Purpose = pool.OtherLevel
	}
	return e.leaseFor(ctx, s, r)
}

func (e *Engine) acquireToWait(ctx context.Context, s scope, lane pool.Table) (pooledLease, error) {
	return e.leaseFor(ctx, s, pool.Request{Class: pool.Waiter, Flushes: true, Table: lane})
}

// leaseFor completes a request, and gives its backend the scope's settings.
func (e *Engine) leaseFor(ctx context.Context, s scope, r pool.Request) (pooledLease, error) {
	r.Login, r.Settings = s.login, s.settings
	pooled, err := e.pool.Acquire(ctx, r)
	if err != nil {
		return pooledLease{}, err
	}
	if s.customs && !pooled.Conn.Suits(s.settings) {
		pooled.Release()
		return pooledLease{}, pool.NeedsNewBackend()
	}
	for _, name := range pooled.Conn.Defaults.Gained(s.login.Defaults) {
		if _, made := s.settings.Get(name); s.customs && !made { // so the rows run alone, and their sessions decide
			pooled.Release()
			return pooledLease{}, pool.NewDefault(name).WithSeverity("FATAL")
		}
	}
	if pooled.Conn.Settings() != s.settings {
		limited, cancel := context.WithTimeout(e.ctx, e.patience.Other)
		defer cancel()
		err = pooled.Conn.Configure(limited, s.settings)
	}
	if refused, ok := wire.Refusal(err); ok {
		err = refused.WithSeverity("FATAL") // no backend will take these settings
	}
	if err != nil {
		pooled.Discard()
		return pooledLease{}, err
	}
	b := flush.On(pooled.Conn, e.patience)
	b.Barrier, b.Lineage = e.Barrier, e.pool.Lineage()
	return pooledLease{b, pooled}, nil
}

// withBackend runs work that stores nothing on a flush backend. After a panic its error is contain.ErrPanic.
func (e *Engine) withBackend(ctx context.Context, s scope, work func(*flush.Backend) error) error {
	l, err := e.acquire(ctx, s)
	if err != nil {
		return err
	}
	defer e.pool.Overhead().Since(overhead.Study, time.Now())
	if panicked := e.planPanics.Run(func() { err = work(l.Backend) }); panicked != nil {
		l.discard()
		return panicked
	}
	l.release()
	return err
}

func (l pooledLease) release() {
	if l.Rest(); l.Lost() {
		l.discard()
	} else {
		l.pooled.Release()
	}
}

func (l pooledLease) renewPath(ctx context.Context) error {
	return login.RenewPath(ctx, l.pooled.Conn)
}

func (l pooledLease) discard() { l.pooled.Discard() }

// isFatal reports whether the database no longer admits a login.
func isFatal(err error) bool {
	e, ok := errors.AsType[*wire.Error](err)
	return ok && e.Fatal()
}

func isLockTimeout(err error) bool { return wire.HasCode(err, wire.CodeLockTimeout) }

func (p pooled) resumedWithin(span time.Duration) bool { return p.pool.ResumedWithin(span) }
