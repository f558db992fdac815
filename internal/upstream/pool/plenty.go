package pool

import (
	"context"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Plenty reports whether a client may keep a pinned backend that it could do without.
func (l *Lease) Plenty() bool {
	p := l.pool
	p.mu.Lock()
	defer p.unlock()
	return l.slot != nil && l.slot.group.refusal == nil && p.mayPin(l.slot.group) && p.leavesRoom(0)
}

// PlentyFor reports whether that would hold for one more such client, and pins would still be few.
func (p *Pool) PlentyFor(login backend.Login) bool {
	p.mu.Lock()
	defer p.unlock()
	return p.fewPins(login, ConnectionLimits{}, 1) && p.leavesRoom(1)
}

// HasOnePlace reports whether a login has a CONNECTION LIMIT of one, and that backend may be pinned.
func (p *Pool) HasOnePlace(login backend.Login) bool {
	p.mu.Lock()
	defer p.unlock()
	g := p.group(login)
	role, database := g.rights.Limits()
	return (role == 1 || database == 1) && (g.pinned > 0 || p.mayPin(g))
}

// FitsLimit reports whether a login has a CONNECTION LIMIT that would admit each of its clients directly, and whether that has lately refused a backend.
func (p *Pool) FitsLimit(login backend.Login) (fits, reached bool) {
	p.mu.Lock()
	defer p.unlock()
	g := p.group(login)
	role, database := g.rights.Limits()
	within := func(limit int) bool { return limit <= 0 || g.members.Len() <= limit }
	return max(role, database) > 0 && within(role) && within(database), g.limited() && time.Since(g.retry) < lastBackoff
}

// leavesRoom reports whether nobody would miss so many more places. A long wait shows any other limit than the budget.
func (p *Pool) leavesRoom(more int) bool {
	waits := func(q *queue) bool { return q.head() != nil && time.Since(q.head().arrived) > longPinWait }
	return !p.paused && p.outage.Cause == nil && p.budget.room(another) > more && !slices.ContainsFunc(p.queues, waits)
}

// Renewable reports whether the backend's login can still open another. If that takes a password, it finds out by logging in.
func (l *Lease) Renewable(ctx context.Context) bool {
	p := l.pool
	p.mu.Lock()
	g := l.slot.group
	login := backend.Login{Database: g.key.database, User: g.key.user, Secret: g.secret}
	p.unlock()
	if login.Secret.IsZero() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, p.upstream.Config().ConnectTimeout)
	defer cancel()
	other, err := p.acquireFresh(ctx, login, backend.Internal, request{gentle: true})
	if err == nil {
		other.Release()
	}
	return err == nil
}
