package pool

import (
	"context"
	"slices"
	"time"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/upstream/backend"
)

// pinWaiter is a lease that waits for room for a pin.
type pinWaiter struct {
	lease   *Lease
	group   *group
	granted chan struct{}
}

// Pin marks a backend that its client keeps between transactions. Past the cap it returns a *wire.Error.
func (l *Lease) Pin() error {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	if l.tryPin() {
		return nil
	}
	return l.pool.refusePin(l.slot.group)
}

// PinWait is Pin, but waits for room for at most Config.Wait. It may also return ctx's error.
func (l *Lease) PinWait(ctx context.Context) error {
	p := l.pool
	p.mu.Lock()
	if l.tryPin() {
		p.unlock()
		return nil
	}
	w := &pinWaiter{l, l.slot.group, make(chan struct{})}
	p.pinning = append(p.pinning, w)
	timeout := time.After(p.config.Wait)
	p.unlock()

	select {
	case <-w.granted:
	case <-ctx.Done():
	case <-timeout:
	case <-p.ctx.Done():
	}
	p.mu.Lock()
	defer p.unlock()
	if p.grantPins(); !slices.Contains(p.pinning, w) {
		return nil
	}
	if p.pinning = without(p.pinning, w); ctx.Err() != nil {
		return ctx.Err()
	}
	return p.refusePin(w.group)
}

// Unpin declares that the backend holds none of the state for which it was pinned.
func (l *Lease) Unpin() {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	if l.slot != nil {
		l.pool.setPinned(l.slot, false)
		l.pool.dispatch()
	}
}

// ConnectionLimits are the server's limits for a login's role and database. One that is not positive is none.
type ConnectionLimits struct{ Role, Database int }

// FewPins reports whether at most a quarter of the room for pins is taken, or one place if that leaves another.
// That must hold for the node, and under each limit on the login's role or database.
func (p *Pool) FewPins(login backend.Login, server ConnectionLimits) bool {
	p.mu.Lock()
	defer p.unlock()
	few := func(held, room int) bool { return held <= max(room/4, min(1, room-1)) }
	under := func(held int, limits ...int) bool {
		return !slices.ContainsFunc(limits, func(limit int) bool { return limit > 0 && !few(held, limit-1) })
	}
	role := p.count(func(s *slot) bool { return s.pinned && s.group.key.user == login.User })
	database := p.count(func(s *slot) bool { return s.pinned && s.group.key.database == login.Database })
	return few(p.budget.held(), p.budget.maxHeld(false)) &&
		under(role, p.config.RoleBackends, server.Role) && under(database, p.config.DatabaseBackends, server.Database)
}

// tryPin reports whether the lease needs no further pin.
func (l *Lease) tryPin() bool {
	s := l.slot
	if s != nil && !s.pinned && l.pool.mayPin(s.group) {
		l.pool.setPinned(s, true)
	}
	return s == nil || s.pinned
}

// grantPins serves those that wait with a backend, ahead of those that wait without one.
func (p *Pool) grantPins() {
	p.pinning = slices.DeleteFunc(p.pinning, func(w *pinWaiter) bool {
		granted := w.lease.tryPin()
		if granted {
			close(w.granted)
		}
		return granted
	})
}

func (p *Pool) setPinned(s *slot, pinned bool) {
	if s.pinned == pinned {
		return
	}
	change := -1
	if pinned {
		change = 1
		p.crowd.count(s, false)
	}
	s.pinned = pinned
	p.budget.pinned += change
	s.group.pinned += change
	s.queue.leases -= change
}

// pinCap is a limit on pins, and the setting that it follows from.
type pinCap struct {
	most    int
	setting string
}

// capReached returns the cap that keeps a login from another pin, if one does. Under the limit of a role or a database,
// pins leave a quarter, unless it is one.
func (l *ledger) capReached(g *group) (c pinCap, reached bool) {
	if !l.budget.mayHold(g.pinned == 0) {
		return pinCap{l.budget.maxHeld(false), "max-backends"}, true
	}
	fills := func(limit int, setting string, counts func(groupKey) bool) bool {
		c = pinCap{max(1, limit-max(1, limit/4)), setting}
		return limit > 0 && l.count(func(s *slot) bool { return s.pinned && counts(s.group.key) }) >= c.most
	}
	reached = fills(l.config.DatabaseBackends, "max-database-backends", func(k groupKey) bool { return k.database == g.key.database }) ||
		fills(l.config.RoleBackends, "max-role-backends", func(k groupKey) bool { return k.user == g.key.user })
	return c, reached
}

func (l *ledger) mayPin(g *group) bool {
	_, reached := l.capReached(g)
	return !reached
}

func (p *Pool) refusePin(g *group) error {
	p.metrics.refusals.WithLabelValues("pin").Inc()
	c, _ := p.capReached(g)
	e := wire.Errorf(codeTooMany, "%s (limit %d)", tooManyPins, c.most)
	e.Hint = "Temporary objects, session advisory locks and held cursors need one. Release them sooner, or raise --" + c.setting + "."
	return e
}
