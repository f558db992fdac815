package pool

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// OpenReplication opens a replication connection, which the pool does not keep, but closes once it leaves that server.
// Call end when it is closed.
// The error is a *backend.Refusal if the server said no, and else a *wire.Error or that of ctx.
func (p *Pool) OpenReplication(ctx context.Context, login backend.Login, kind backend.Replication, startup map[string]string,
) (conn *backend.Conn, end func(), err error) {
	loggedIn, err := p.enterLogin(ctx, login, kind)
	if err != nil {
		return nil, nil, err
	}
	defer loggedIn()
	return p.openSender(ctx, login, kind, startup)
}

// TryReplication is OpenReplication for a login alone. It tries one at a time, or strangers could take the server's few WAL senders.
func (p *Pool) TryReplication(ctx context.Context, login backend.Login, kind backend.Replication) (backend.Method, error) {
	loggedIn, err := p.enterLogin(ctx, login, kind)
	if err != nil {
		return backend.Unreached, err
	}
	defer loggedIn()
	select {
	case p.senderTrial <- struct{}{}:
		defer func() { <-p.senderTrial }()
	case <-ctx.Done():
		return backend.Unreached, ctx.Err()
	}
	conn, end, err := p.openSender(ctx, login, kind, nil)
	if err != nil {
		return backend.Unreached, err
	}
	conn.Quit()
	end()
	return conn.Method, nil
}

// enterLogin is Enter for a WAL sender's login, if that fires a trigger.
func (p *Pool) enterLogin(ctx context.Context, login backend.Login, kind backend.Replication) (leave func(), err error) {
	if kind != backend.Logical || !p.stamps.Triggered(login.Database) {
		return func() {}, nil
	}
	p.mu.Lock()
	defer p.unlock()
	if err := p.awaitGate(ctx); err != nil {
		return nil, err
	}
	p.senderLogins++
	return func() {
		p.mu.Lock()
		defer p.unlock()
		p.senderLogins--
	}, nil
}

func (p *Pool) openSender(ctx context.Context, login backend.Login, kind backend.Replication, startup map[string]string,
) (conn *backend.Conn, end func(), err error) {
	if err = p.holdPlace(ctx); err == nil {
		if conn, err = p.upstream.DialReplication(ctx, login, kind, startup); err == nil {
			err = p.findSender(ctx, conn)
		}
		if _, refused := errors.AsType[*backend.Refusal](err); err != nil && (!refused || conn != nil) {
			p.log.Warn("cannot open a replication connection", "error", err)
			err = gate.Unavailable()
		}
	}
	if err != nil {
		p.countSenders(-1)
		return nil, nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { p.closeWhenLeft(ctx, conn, login.Database) })
	return conn, func() {
		stop()
		watcher.Wait()
		p.countSenders(-1)
	}, nil
}

// findSender gives a WAL sender its generation, or closes it if the primary has no such process. One address may lead to several servers.
func (p *Pool) findSender(ctx context.Context, sender *backend.Conn) error {
	err := p.WithOwn(ctx, uncancelled(func(ctx context.Context, own *backend.Conn) error {
		rows, err := own.Query(ctx, "SELECT FROM pg_catalog.pg_stat_get_wal_senders() WHERE pid = $1", fmt.Sprint(sender.PID))
		if withheld := wire.HasCode(err, "42501"); len(rows) > 0 || withheld {
			sender.Generation = own.Generation
			return nil
		}
		return err
	}))
	if err == nil && sender.Generation == 0 {
		err = errors.New("another server than the primary has answered at its address")
	}
	if err != nil {
		sender.Quit()
	}
	return err
}

// closeWhenLeft keeps a consumer from waiting for ever on a demoted server, which keeps its sockets open.
func (p *Pool) closeWhenLeft(ctx context.Context, conn *backend.Conn, database string) {
	for tick := time.Tick(primary.CheckInterval); p.upstream.Generation() == conn.Generation && p.serves(database); {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
	conn.Close()
}

// serves is false once a standby has been promoted, or the database has moved.
func (p *Pool) serves(database string) bool {
	p.mu.Lock()
	defer p.unlock()
	return (!p.gate.Fenced() || !p.upstream.Config().Standby) && !p.gate.Barred(database)
}

func (p *Pool) countSenders(change int) {
	p.mu.Lock()
	defer p.unlock()
	p.node.CountSenders(change)
	p.resize()
}

// holdPlace takes a place out of a given max-backends, and waits until a backend has made way.
func (p *Pool) holdPlace(ctx context.Context) error {
	p.countSenders(1)
	for began := time.Now(); ctx.Err() == nil; time.Sleep(ledger.TickInterval) {
		fit, ever := p.node.SendersFit(locked(p, func() int { return len(p.ledger.Slots()) }))
		if fit {
			return nil
		} else if !ever || time.Since(began) > p.Patience(Lookup) {
			break
		}
	}
	e := wire.Errorf(ledger.CodeTooMany, "the proxy has no room for another replication connection")
	e.Hint = "They count towards max-backends, and may take a quarter of it. Raise it, or connect to the database directly."
	return e
}
