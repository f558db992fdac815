package merge

import (
	"context"
	"errors"
	"time"

	"pgcarpool/internal/flush"
	"pgcarpool/internal/pool"
	"pgcarpool/internal/wire"
)

// lease is a flush backend that has been given a scope's settings.
type lease struct {
	*flush.Backend
	pooled *pool.Lease
}

// acquire waits for a backend until ctx ends.
func (e *Engine) acquire(ctx context.Context, s scope) (lease, error) {
	return e.acquireAs(ctx, pool.Flush, s)
}

func (e *Engine) acquireAs(ctx context.Context, class pool.Class, s scope) (lease, error) {
	pooled, err := e.pool.Acquire(ctx, class, s.login, s.settings)
	if err != nil {
		return lease{}, err
	}
	l := lease{flush.On(pooled.Conn), pooled}
	if err = e.extend(l); err == nil {
		err = pooled.Conn.Configure(e.ctx, s.settings)
	}
	if err != nil {
		pooled.Discard()
	}
	if refused, ok := wire.Refusal(err); ok {
		err = refused.WithSeverity("FATAL") // no backend will take these settings
	}
	return l, err
}

// extend gives the backend a new time to answer in.
func (e *Engine) extend(l lease) error {
	return l.pooled.Conn.SetDeadline(time.Now().Add(e.config.FlushTimeout))
}

func (l lease) release() {
	if l.Lost() {
		l.pooled.Discard()
	} else {
		l.Rest()
		l.pooled.Release()
	}
}

// isFatal reports whether the database no longer admits a login.
func isFatal(err error) bool {
	e, ok := errors.AsType[*wire.Error](err)
	return ok && e.Fatal()
}

func isLockTimeout(err error) bool { return wire.HasCode(err, wire.CodeLockTimeout) }
