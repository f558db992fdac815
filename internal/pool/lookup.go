package pool

import (
	"context"
	"errors"
	"time"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/wire"
)

// maxUnknown bounds the logins that wait to be tried for the first time.
const maxUnknown = 1000

// Verify opens a new backend with exactly this login, and returns how the
// server authenticated it. The error is a *backend.Refusal if the server said no.
func (p *Pool) Verify(ctx context.Context, login backend.Login) (backend.Method, error) {
	lease, err := p.acquireFresh(ctx, login, false)
	if err != nil {
		return backend.Unreached, err
	}
	defer lease.Release()
	return lease.Conn.Method, nil
}

// acquireFresh leases a new backend. Logins that have clients go first, so that
// a flood of wrong names or passwords does not hold them up.
func (p *Pool) acquireFresh(ctx context.Context, login backend.Login, own bool) (*Lease, error) {
	p.mu.Lock()
	g := p.groups[groupKey{login.Database, login.User}]
	urgent := own || g != nil && g.members.Len() > 0 && (login.Secret.IsZero() || login.Secret == g.secret)
	if !urgent && p.waiting(Lookup) >= maxUnknown {
		p.mu.Unlock()
		return nil, errBusy
	}
	g = p.group(backend.Login{Database: login.Database, User: login.User})
	return p.wait(ctx, &request{queue: &g.queues[Lookup], fresh: true, trial: !own, secret: login.Secret, urgent: urgent, arrived: time.Now()})
}

func (p *Pool) waiting(class Class) (n int) {
	for _, q := range p.queues {
		if q.class == class {
			n += q.requests.Len()
		}
	}
	return n
}

// acquireOwn leases a backend of the proxy's own login. If the secret in use
// has stopped working, the configured one may have been reloaded since.
func (p *Pool) acquireOwn(ctx context.Context, fresh bool) (*Lease, error) {
	own := p.Own()
	if fresh {
		p.mu.Lock()
		inUse := own
		inUse.Secret = p.group(own).secret
		p.mu.Unlock()
		lease, err := p.acquireFresh(ctx, inUse, true)
		if !isRefusal(err) || inUse == own {
			return lease, err
		}
	} else if lease, err := p.Acquire(ctx, Lookup, own, backend.Settings{}); !isRefusal(err) {
		return lease, err
	}
	return p.acquireFresh(ctx, own, true)
}

// isRefusal reports whether a request failed because the server does not admit its login.
func isRefusal(err error) bool {
	e, ok := errors.AsType[*wire.Error](err)
	return ok && e.Fatal()
}

// QueryOwn runs a query as the proxy's own user, in the upstream URL's database.
func (p *Pool) QueryOwn(ctx context.Context, sql string, args ...string) (rows [][]string, err error) {
	acquire := func() (*Lease, error) { return p.acquireOwn(ctx, false) }
	err = p.lookUp(ctx, acquire, backend.Settings{}, func(ctx context.Context, conn *backend.Conn) error {
		rows, err = conn.Query(ctx, sql, args...)
		return err
	})
	return rows, err
}

// ScriptAs runs harmless statements under a client's login, on a backend that no client uses. It gives up
// after a second if the login is at its connection limit, since the caller may hold the only backend.
func (p *Pool) ScriptAs(ctx context.Context, login backend.Login, sql string) (rows [][]string, err error) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go p.whenLimited(ctx, login, giveUp)
	acquire := func() (*Lease, error) { return p.Acquire(ctx, Lookup, login, backend.Settings{}) }
	err = p.lookUp(context.WithoutCancel(ctx), acquire, backend.Settings{}, func(ctx context.Context, conn *backend.Conn) error {
		rows, err = conn.Script(ctx, sql)
		return err
	})
	return rows, err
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
		p.mu.Unlock()
		if limited {
			do()
		}
	}
}

// lookUp runs a harmless exchange under the given settings, and once more if it loses its backend.
func (p *Pool) lookUp(ctx context.Context, acquire func() (*Lease, error), settings backend.Settings, exchange func(context.Context, *backend.Conn) error) error {
	for range 2 {
		lease, err := acquire()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, p.upstream.Config().ConnectTimeout)
		if err = lease.Conn.Configure(ctx, settings); err == nil {
			err = exchange(ctx, lease.Conn)
		}
		cancel()
		lease.Release()
		if e, ok := errors.AsType[*wire.Error](err); err == nil || ok && !e.Fatal() {
			return err
		}
		p.log.Warn("a look-up lost its backend", "error", err)
	}
	return unavailable()
}
