package merge

import (
	"context"
	"errors"
	"time"

	"pgcarpool/internal/merge/flush"
	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/upstream/pool"
)

// server is what queues, flights and the waiting room need of the database. Tests stand in for it.
type server interface {
	// lease waits for a backend until ctx ends.
	lease(ctx context.Context, class pool.Class, s scope) (lease, error)
	// limit returns how many leases a class can hold at once.
	limit(class pool.Class) int
}

// lease is the use of a backend that has been given a scope's settings.
type lease interface {
	Flush(*flush.Job) flush.Result
	RunAlone(r *flush.Row, lockWait, now time.Duration) flush.Verdict
	AwaitLock(s *flush.Shape, wait, now time.Duration) error
	ServerEndsStuckFlushes() bool
	EndStuckFlushes() int
	Rest()
	Lost() bool
	readLoad() (reading, error)
	// cancel stops what it is running. It may be called from any goroutine, and discard must follow.
	cancel()
	release()
	discard()
}

// pooled is the real server.
type pooled struct{ *Engine }

func (p pooled) lease(ctx context.Context, class pool.Class, s scope) (lease, error) {
	return p.acquire(ctx, class, s)
}

func (p pooled) limit(class pool.Class) int { return p.pool.Limit(class) }

type pooledLease struct {
	*flush.Backend
	pooled *pool.Lease
}

func (e *Engine) acquire(ctx context.Context, class pool.Class, s scope) (pooledLease, error) {
	pooled, err := e.pool.Acquire(ctx, class, s.login, s.settings)
	if err != nil {
		return pooledLease{}, err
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
	return pooledLease{flush.On(pooled.Conn, e.patience), pooled}, nil
}

// withBackend runs work that stores nothing on a flush backend. After a panic its error is contain.ErrPanic.
func (e *Engine) withBackend(ctx context.Context, s scope, work func(*flush.Backend) error) error {
	l, err := e.acquire(ctx, pool.Flush, s)
	if err != nil {
		return err
	}
	return e.workOn(l, work)
}

// workOn is withBackend for one that is leased already, and ends that lease.
func (e *Engine) workOn(l pooledLease, work func(*flush.Backend) error) (err error) {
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

func (l pooledLease) discard() { l.pooled.Discard() }

func (l pooledLease) cancel() {
	_ = l.pooled.Conn.Cancel(context.Background()) // if it fails, the statement runs its course
}

// runCancellable runs work on a backend, and has the server stop it if ctx ends. After that or a panic, it discards the backend and reports false.
func (e *Engine) runCancellable(ctx context.Context, l lease, work func()) (kept bool) {
	cancelled := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(cancelled)
		l.cancel()
	})
	if kept = e.flushPanics.Run(work) == nil; !stop() {
		<-cancelled
		kept = false // the cancel may yet land
	}
	if !kept {
		l.discard()
	}
	return kept
}

// isFatal reports whether the database no longer admits a login.
func isFatal(err error) bool {
	e, ok := errors.AsType[*wire.Error](err)
	return ok && e.Fatal()
}

func isLockTimeout(err error) bool { return wire.HasCode(err, wire.CodeLockTimeout) }
