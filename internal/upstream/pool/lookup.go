package pool

import (
	"context"
	"errors"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// maxUnknown bounds the logins that wait to be tried for the first time.
const maxUnknown = 1000

var errBusy = wire.Errorf(ledger.CodeTooMany, "too many different logins are being checked; try again")

// try leases a new backend with exactly this login, for a look-up of which r has the particulars. Logins that
// have clients go first, so that a flood of wrong names or passwords does not hold them up.
func (p *Pool) try(ctx context.Context, login backend.Login, r ledger.Request) (*Lease, error) {
	p.mu.Lock()
	a := p.accounts.Find(login.Database, login.User)
	r.Urgent = r.Kind == backend.Own || a != nil && a.Count() > 0 && (login.Secret.IsZero() || login.Secret == a.Login().Secret)
	if !r.Urgent && p.ledger.Waiting(Lookup) >= maxUnknown {
		p.unlock()
		return nil, errBusy
	}
	r.Group = p.accounts.Open(backend.Login{Database: login.Database, User: login.User}, r.Kind).Group()
	r.Class, r.Fresh, r.Secret = Lookup, true, login.Secret
	return p.lease(ctx, &r, time.Now())
}

// acquireOwn leases a backend of the proxy's own login for a look-up. After a refusal it dials anew, since the password may have changed.
func (p *Pool) acquireOwn(ctx context.Context, r Request) (*Lease, error) {
	if r.Class, r.Login, r.own = Lookup, p.Own(), true; !r.New {
		if lease, err := p.Acquire(ctx, r); !loginRefused(err) {
			return lease, err
		}
	}
	return p.try(ctx, p.Own(), ledger.Request{Kind: backend.Own})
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
	return p.lookUp(ctx, func() (*Lease, error) { return p.acquireOwn(ctx, Request{}) }, exchange)
}

// WhileOwnServed returns a context that also ends once the node has no backend of its own, and the server refuses it one.
func (p *Pool) WhileOwnServed(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if p.lacksOwn.Load() {
		cancel()
		return ctx, cancel
	}
	watch := time.AfterFunc(ledger.TickInterval, func() {
		defer cancel()
		for tick := time.Tick(ledger.TickInterval); ctx.Err() == nil && !p.lacksOwn.Load(); {
			<-tick
		}
	})
	return ctx, func() { watch.Stop(); cancel() }
}

// withOwnElsewhere is WithOwn in another database.
func (p *Pool) withOwnElsewhere(exchange func(context.Context, *backend.Conn) error) error {
	return p.WithOwnIn(p.ctx, p.upstream.OtherDatabase(), exchange)
}

// WithOwnIn is WithOwn in any database. In another than the URL's it takes a new backend, which is closed at once.
func (p *Pool) WithOwnIn(ctx context.Context, database string, exchange func(context.Context, *backend.Conn) error) error {
	own := p.Own()
	if own.Database == database {
		return p.WithOwn(ctx, exchange)
	}
	own.Database = database
	acquire := func() (*Lease, error) { return p.try(ctx, own, ledger.Request{Kind: backend.Own}) }
	return p.lookUp(ctx, acquire, func(ctx context.Context, conn *backend.Conn) error {
		defer conn.Quit()
		return exchange(ctx, conn)
	})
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
	acquire := func() (*Lease, error) {
		lease, err := p.Acquire(ctx, aside(login))
		if err == nil {
			lease.readsCatalog = true
		}
		return lease, err
	}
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
	var r ledger.Request
	p.describe(&r, new(aside(login)))
	return p.ledger.Foresee(r, time.Now())
}

// SoonLends reports whether WithLogin is worth a wait for a backend that is busy.
func (p *Pool) SoonLends(login backend.Login) bool {
	p.mu.Lock()
	defer p.unlock()
	var r ledger.Request
	p.describe(&r, new(aside(login)))
	return p.ledger.SoonLends(r, time.Now())
}

func aside(login backend.Login) Request {
	return Request{Class: Lookup, Login: login, lenders: ledger.FlushLenders}
}

// stopAbandoned cancels the statement of a closed backend. One that waits for a standby would not notice the close.
func (p *Pool) stopAbandoned(conn *backend.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), p.connectTimeout())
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
		if p.limited(login) {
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
		ctx, cancel := context.WithTimeout(ctx, p.connectTimeout())
		err = exchange(ctx, lease.Conn)
		cancel()
		lease.Release()
		if e, ok := errors.AsType[*wire.Error](err); err == nil || ok && !e.Fatal() {
			return err
		}
		p.log.Warn("a look-up lost its backend", "error", err)
	}
	return gate.Unavailable()
}
