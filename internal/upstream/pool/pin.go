package pool

import (
	"context"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// pinWaiter is a lease that waits for room for a pin.
type pinWaiter struct {
	lease   *Lease
	group   *group
	arrived time.Time
	answer  chan error // has room for the one answer
}

// longPinWait is the wait after which pins are taken not to come free soon.
const longPinWait = time.Second

// Pin marks a backend that its client keeps between transactions. Past the cap it returns a *wire.Error.
func (l *Lease) Pin() error {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	if l.tryPin() {
		return nil
	}
	return l.pool.refusePin(l.slot.group)
}

// PinWait is Pin, but waits for room for at most Config.Wait; see shedPinWaiters. It may also return ctx's error.
func (l *Lease) PinWait(ctx context.Context) error {
	p := l.pool
	p.mu.Lock()
	if l.tryPin() {
		p.unlock()
		return nil
	}
	w := &pinWaiter{l, l.slot.group, time.Now(), make(chan error, 1)}
	p.pinning = append(p.pinning, w)
	p.shedPinWaiters(w.arrived)
	p.unlock()

	cause := error(errClosed)
	select {
	case err := <-w.answer:
		return err
	case <-ctx.Done():
		cause = ctx.Err()
	case <-p.ctx.Done():
	}
	p.mu.Lock()
	defer p.unlock()
	if !slices.Contains(p.pinning, w) {
		return <-w.answer
	}
	p.pinning = without(p.pinning, w)
	return cause
}

// shedPinWaiters refuses those that have waited for Config.Wait. Each holds a backend meanwhile. So once pins are slow
// to come and other statements wait, they keep only half of what the pins leave, and the newest are refused at once.
func (p *Pool) shedPinWaiters(now time.Time) {
	refuse := func(w *pinWaiter) {
		p.pinning = without(p.pinning, w)
		w.answer <- p.refusePin(w.group)
	}
	for len(p.pinning) > 0 && now.Sub(p.pinning[0].arrived) > p.config.Wait {
		refuse(p.pinning[0])
	}
	for len(p.pinning) > 0 && now.Sub(p.pinning[0].arrived) > longPinWait && p.pinWaitersCrowdOut(p.pinning[len(p.pinning)-1].group) {
		refuse(p.pinning[len(p.pinning)-1])
	}
}

// pinWaitersCrowdOut reports whether they hold over half of the places that pins leave to g, while a statement waits.
func (p *Pool) pinWaitersCrowdOut(g *group) bool {
	open := p.budget.forClients() - p.budget.held()
	if c, _ := p.capReached(g); c.leaves > 0 {
		open = c.leaves
	}
	return !p.paused && len(p.pinning) > open/2 && slices.ContainsFunc(p.queues, func(q *queue) bool { return q.class == Session && !q.pins })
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
		under(role, p.roleLimit(login.User), server.Role) && under(database, p.databaseLimit(login.Database), server.Database)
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
			w.answer <- nil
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
	p.recount(s.group)
}

// pinCap is a limit on pins, and the setting that it follows from.
type pinCap struct {
	most    int
	leaves  int // of a role's or a database's limit
	setting string
}

// capReached returns the cap that keeps a login from another pin, if one does. Under the limit of a role or a database,
// pins leave a quarter, unless it is one.
func (l *ledger) capReached(g *group) (c pinCap, reached bool) {
	if !l.budget.mayHold(g.pinned == 0) {
		return pinCap{most: l.budget.maxHeld(false), setting: "max-backends"}, true
	}
	fills := func(limit int, setting string, counts func(groupKey) bool) bool {
		most := max(1, limit-max(1, limit/4))
		c = pinCap{most, limit - most, setting}
		return limit > 0 && l.count(func(s *slot) bool { return s.pinned && counts(s.group.key) }) >= c.most
	}
	reached = fills(l.databaseLimit(g.key.database), "max-database-backends", func(k groupKey) bool { return k.database == g.key.database }) ||
		fills(l.roleLimit(g.key.user), "max-role-backends", func(k groupKey) bool { return k.user == g.key.user })
	return c, reached
}

func (l *ledger) mayPin(g *group) bool {
	_, reached := l.capReached(g)
	return !reached
}

func (p *Pool) refusePin(g *group) error {
	p.metrics.refusals.WithLabelValues("pin").Inc()
	c, _ := p.capReached(g)
	e := wire.Errorf(codeTooMany, "too many sessions hold a database connection of their own in the proxy (limit %d)", c.most)
	e.Hint = "Temporary objects, session advisory locks and held cursors need one. Release them sooner, or raise --" + c.setting + "."
	return PinRefusal{e}
}
