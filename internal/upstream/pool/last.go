package pool

import (
	"context"
	"errors"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Irreplaceable reports whether a backend is the last of a login whose password the server no longer accepts.
// It finds out by logging in. Any other is not used again, so that two cannot each count on the other.
func (l *Lease) Irreplaceable(ctx context.Context) bool {
	p := l.pool
	p.mu.Lock()
	g := l.slot.group
	login := backend.Login{Database: g.key.database, User: g.key.user, Secret: g.secret}
	last := !login.Secret.IsZero() && l.slot.isLast()
	known := g.lapsed == login.Secret && time.Since(g.lapsedAt) < lastBackoff
	l.slot.spent = l.slot.spent || !last
	p.unlock()
	if !last || known {
		return last
	}
	ctx, cancel := context.WithTimeout(ctx, p.upstream.Config().ConnectTimeout)
	defer cancel()
	other, err := p.acquireFresh(ctx, login, backend.Internal, request{gentle: true})
	if err == nil {
		other.Release()
	}
	if refusal, ok := errors.AsType[*backend.Refusal](err); !ok || refusal.Err.Class() != "28" {
		return false
	}
	p.mu.Lock()
	defer p.unlock()
	g.lapsed, g.lapsedAt = login.Secret, time.Now()
	return true
}

// LastOfRefused reports whether a backend is the last of a login that the server has refused. Unlike Irreplaceable, it asks nobody.
func (l *Lease) LastOfRefused() bool {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	g := l.slot.group
	return (g.refusal != nil && !g.limited() || g.lapsed == g.secret) && !g.secret.IsZero() && l.slot.isLast()
}
