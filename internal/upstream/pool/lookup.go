package pool

import (
	"context"
	"errors"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// maxUnknown bounds the logins that wait to be tried for the first time.
const maxUnknown = 1000

// acquireFresh leases a new backend, for a request of which r has the particulars. Logins that
// have clients go first, so that a flood of wrong names or passwords does not hold them up.
func (p *Pool) acquireFresh(ctx context.Context, login backend.Login, kind backend.Kind, r request) (*Lease, error) {
	p.mu.Lock()
	g := p.groups[keyOf(login, kind)]
	urgent := kind == backend.Own || g != nil && g.members.Len() > 0 && (login.Secret.IsZero() || login.Secret == g.secret)
	if !urgent && p.waiting(Lookup) >= maxUnknown {
		p.unlock()
		return nil, errBusy
	}
	q := p.groupFor(backend.Login{Database: login.Database, User: login.User}, kind).queue(use{class: Lookup, kind: kind})
	r.queue, r.fresh, r.secret, r.urgent, r.arrived = q, true, login.Secret, urgent, time.Now()
	return p.wait(ctx, &r)
}

// acquireOwn leases a backend of the proxy's own login. After a refusal it dials anew, since the password may have changed.
func (p *Pool) acquireOwn(ctx context.Context, fresh bool) (*Lease, error) {
	if !fresh {
		if lease, err := p.acquire(ctx, use{class: Lookup, kind: backend.Own}, p.Own(), settings.Set{}); !loginRefused(err) {
			return lease, err
		}
	}
	return p.acquireFresh(ctx, p.Own(), backend.Own, request{})
}

// loginRefused reports whether a request failed because the server does not admit its login.
func loginRefused(err error) bool {
	e, ok := errors.AsType[*wire.Error](err)
	return ok && e.Fatal()
}

// QueryOwn runs a query as the proxy's own user, in the upstream URL's database.
func (p *Pool) QueryOwn(ctx context.Context, sql string, args ...string) ([][]string, error) {
	return p.queryOwn(ctx, (*backend.Conn).Query, sql, args...)
}

func (p *Pool) queryOwnPrepared(ctx context.Context, sql string, args ...string) ([][]string, error) {
	return p.queryOwn(ctx, (*backend.Conn).QueryPrepared, sql, args...)
}

// WithOwn runs a harmless exchange as the proxy's own user, in the upstream URL's database.
func (p *Pool) WithOwn(ctx context.Context, exchange func(context.Context, *backend.Conn) error) error {
	return p.lookUp(ctx, func() (*Lease, error) { return p.acquireOwn(ctx, false) }, exchange)
}

type queryMethod func(*backend.Conn, context.Context, string, ...string) ([][]string, error)

func (p *Pool) queryOwn(ctx context.Context, query queryMethod, sql string, args ...string) (rows [][]string, err error) {
	err = p.WithOwn(ctx, uncancelled(func(ctx context.Context, conn *backend.Conn) error {
		rows, err = query(conn, ctx, sql, args...)
		return err
	}))
	return rows, err
}

// uncancelled repeats a look-up that an operator has cancelled among the server's statements.
func uncancelled(exchange func(context.Context, *backend.Conn) error) func(context.Context, *backend.Conn) error {
	return func(ctx context.Context, conn *backend.Conn) error {
		for try := 1; ; try++ {
			if err := exchange(ctx, conn); !wire.HasCode(err, wire.CodeCancelled) || try == backend.CancelledTries || ctx.Err() != nil {
				return err
			}
		}
	}
}

// WithLogin runs a harmless exchange under a client's login, on a backend that no client uses. That may have a flush's
// settings, but no other role. It gives up after a second if the login is at its connection limit, since the caller may hold the only backend.
func (p *Pool) WithLogin(ctx context.Context, login backend.Login, exchange func(context.Context, *backend.Conn) error) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go p.whenLimited(ctx, login, giveUp)
	acquire := func() (*Lease, error) { return p.acquire(ctx, borrowing(flushLenders), login, settings.Set{}) }
	return p.lookUp(context.WithoutCancel(ctx), acquire, func(ctx context.Context, conn *backend.Conn) (err error) {
		if conn.HasOtherRole() {
			err = conn.Configure(ctx, settings.Set{})
		}
		if err == nil {
			err = exchange(ctx, conn)
		}
		if ctx.Err() != nil {
			conn.Close() // or the cancel could meet its next lease
			go p.stopAbandoned(conn)
		}
		return err
	})
}

// ScriptAs is WithLogin for some statements, under the login's default settings.
func (p *Pool) ScriptAs(ctx context.Context, login backend.Login, sql string) (rows [][]string, err error) {
	err = p.WithLogin(ctx, login, func(ctx context.Context, conn *backend.Conn) error {
		if err = conn.Configure(ctx, settings.Set{}); err == nil {
			rows, err = conn.Script(ctx, sql)
		}
		return err
	})
	return rows, err
}

// Aside reports whether WithLogin would now find a backend that is ready, and whether there is room for a new one.
func (p *Pool) Aside(login backend.Login) (ready, room bool) {
	p.mu.Lock()
	defer p.unlock()
	g := p.groupFor(login, backend.Internal)
	u, now := borrowing(flushLenders), time.Now()
	u.defaults, u.startup = login.Defaults, login.Startup
	q := g.queue(u)
	if q.requests.Len() > 0 && !q.expectsKeeper(now) || !p.admits(q, now) {
		return false, false
	}
	ready = p.suitable(q, settings.Set{}) != nil || q.expectsLender(briefLease, now) || q.expectsKeeper(now)
	plenty := 2*len(p.slots) < p.budget.places() || len(g.slots) >= roomyShare
	return ready, plenty && g.refusal == nil && p.full.refusal == nil
}

// stopAbandoned cancels the statement of a closed backend. One that waits for a standby would not notice the close.
func (p *Pool) stopAbandoned(conn *backend.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), p.upstream.Config().ConnectTimeout)
	defer cancel()
	_ = conn.Cancel(ctx) // the server may be gone
}

// whenLimited looks each second, until ctx ends, whether a login is at its connection limit, and if so calls do.
func (p *Pool) whenLimited(ctx context.Context, login backend.Login, do func()) {
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		p.mu.Lock()
		limited := p.group(login).limited()
		p.unlock()
		if limited {
			do()
		}
	}
}

// lookUp runs a harmless exchange, and once more if it loses its backend.
func (p *Pool) lookUp(ctx context.Context, acquire func() (*Lease, error), exchange func(context.Context, *backend.Conn) error) error {
	for range 2 {
		lease, err := acquire()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, p.upstream.Config().ConnectTimeout)
		err = exchange(ctx, lease.Conn)
		cancel()
		lease.Release()
		if e, ok := errors.AsType[*wire.Error](err); err == nil || ok && !e.Fatal() {
			return err
		}
		p.log.Warn("a look-up lost its backend", "error", err)
	}
	return unavailable()
}
