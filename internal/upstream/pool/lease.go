package pool

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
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

// Opened returns when the backend's login ended. The lease must not have ended.
func (l *Lease) Opened() time.Time { return l.slot.opened }

// Lent reports whether the lease has a place that is kept for other logins. It must not have ended.
func (l *Lease) Lent() bool {
	l.pool.mu.Lock()
	defer l.pool.unlock()
	return l.slot.lent
}

// Terminate has the server end a leased backend of a login, which no exception handler can prevent as it can a cancel.
// The caller must keep the lease from ending meanwhile. It reports whether the process has been signalled.
func (p *Pool) Terminate(ctx context.Context, login backend.Login, conn *backend.Conn) bool {
	p.mu.Lock()
	i := slices.IndexFunc(p.slots, func(s *slot) bool { return s.conn == conn && p.current(s) })
	if i >= 0 {
		p.noteEnd(p.slots[i], false) // it is no sign of a purge
	}
	p.unlock()
	return i >= 0 && p.terminate(ctx, process{login, conn, nil})
}

// process is a server process of the node's.
type process struct {
	login backend.Login
	conn  *backend.Conn
	ended *func() // see Enter
}

func (p *Pool) terminate(ctx context.Context, one process) bool {
	sql := fmt.Sprintf(terminateSQL, one.conn.PID, sqltext.QuoteLiteral(one.login.User))
	rows, _ := p.QueryOwn(ctx, sql+" AND pg_catalog.pg_has_role(usesysid, 'USAGE')")
	if len(rows) == 0 { // the proxy's role lacks the right
		rows, _ = p.ScriptAs(ctx, one.login, "SET LOCAL ROLE NONE; "+sql)
	}
	return len(rows) == 1
}

const terminateSQL = `SELECT pg_catalog.pg_terminate_backend(pid) FROM pg_catalog.pg_stat_get_activity(%d)
WHERE pg_catalog.nameeq(pg_catalog.pg_get_userbyid(usesysid), %s)`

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
	l.slot, s.resting, s.cold = nil, s.resting && !reuse, false // one that is closed at rest will run nothing
	if p.crowd.advance(now); s.busy {
		p.crowd.observe(now, now.Sub(s.since))
		s.queue.times.note(now.Sub(s.since))
	}
	if s.kind == backend.General {
		s.group.returned = now
	}
	p.discharge(s)
	if reuse {
		s.keeper = s.conn.HasPrepared()
		p.served(s)
		p.park(s, now)
	} else {
		p.discardSlot(s)
	}
	p.dispatchAt(now)
	p.relieveDialer(s.group, now)
}
