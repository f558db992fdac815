package pool

import (
	"time"

	"pgcarpool/internal/backend"
)

// Lease is the sole use of one backend. Once it has ended, its methods do nothing.
type Lease struct {
	Conn *backend.Conn

	pool *Pool
	slot *slot // nil once it has ended
}

// lease hands out a slot that the budget already counts.
func (p *Pool) lease(s *slot, now time.Time) *Lease {
	s.state, s.since = leased, now
	return &Lease{Conn: s.conn, pool: p, slot: s}
}

// Release returns a backend that is at ReadyForQuery outside a transaction. One
// that is pinned, has listened, has failed or has unread input is closed.
func (l *Lease) Release() { l.end(true) }

// Discard closes the backend, whatever it is doing. Nobody may still be reading it; Conn.Close interrupts a reader.
func (l *Lease) Discard() { l.end(false) }

func (l *Lease) end(reuse bool) {
	p, now := l.pool, time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	s := l.slot
	if s == nil {
		return
	}
	reuse = reuse && !s.pinned && s.class != Listen && s.conn.Recycle()
	l.unpin()
	l.slot = nil
	p.refund(s)
	if reuse {
		p.heard = now
		p.park(s, now)
	} else {
		p.closeSlot(s, s.conn.Hangup)
	}
	p.dispatch()
}

// Pin marks a backend that its client keeps between transactions. Past the cap it returns a *wire.Error.
func (l *Lease) Pin() error {
	p := l.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.slot == nil || l.slot.pinned {
		return nil
	}
	if !p.budget.mayHold() {
		p.metrics.refusals.WithLabelValues("pin").Inc()
		return tooManyPins(p.budget.maxHeld)
	}
	l.slot.pinned = true
	p.budget.pinned++
	return nil
}

// Unpin declares that the backend holds none of the state for which it was pinned.
func (l *Lease) Unpin() {
	l.pool.mu.Lock()
	defer l.pool.mu.Unlock()
	l.unpin()
	l.pool.dispatch()
}

func (l *Lease) unpin() {
	if l.slot != nil && l.slot.pinned {
		l.slot.pinned = false
		l.pool.budget.pinned--
	}
}
