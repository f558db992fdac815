package pool

import (
	"time"

	"pgcarpool/internal/upstream/backend"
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
	p.served(s)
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
	defer p.unlock()
	s := l.slot
	if s == nil {
		return
	}
	reuse = reuse && !s.pinned && s.queue.class != Listen && s.conn.Recycle()
	l.slot, s.resting = nil, false
	p.discharge(s)
	if reuse {
		p.served(s)
		p.park(s, now)
	} else {
		p.discardSlot(s)
	}
	p.dispatch()
}
