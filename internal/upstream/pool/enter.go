package pool

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// awaitGate holds back a client that keeps its connection between transactions, by the rule by which others wait in Acquire.
// It needs p.mu, and releases that while it waits.
func (p *Pool) awaitGate(ctx context.Context) error {
	if !p.gate.State().Stops() {
		return nil
	}
	for limit, late := time.After(p.ledger.Patience(Session)), false; p.gate.State().Stops(); {
		switch state := p.gate.State(); {
		case ctx.Err() != nil:
			return ctx.Err()
		case state == gate.Draining:
			return gate.ErrDrained
		case late:
			if p.metrics.countRefusal(ledger.TimedOut); state != gate.Paused {
				return gate.Unavailable()
			}
			return gate.ErrPaused
		}
		changed := p.gate.Changed()
		p.unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		case <-limit:
			late = true
		}
		p.mu.Lock()
	}
	return nil
}

// process is a server process of the node's.
type process struct {
	login backend.Login
	conn  *backend.Conn
	ended *func() // see Enter
}

// Enter is Rouse for a connection that has no lease. A pause waits until leave is called, and calls ended if it has ended the process.
func (p *Pool) Enter(ctx context.Context, login backend.Login, conn *backend.Conn, ended func()) (leave func(), err error) {
	p.mu.Lock()
	defer p.unlock()
	if err := p.awaitGate(ctx); err != nil {
		return nil, err
	}
	if conn.Generation != p.upstream.Generation() { // it is about to be closed
		return nil, gate.Unavailable()
	}
	if p.gate.Barred(login.Database) {
		return nil, gate.ErrBarred
	}
	one := process{login, conn, &ended}
	p.entered = append(p.entered, one)
	return func() {
		p.mu.Lock()
		defer p.unlock()
		p.entered = slices.DeleteFunc(p.entered, func(other process) bool { return other == one })
	}, nil
}

func (p *Pool) closeEntered(match func(process) bool) {
	for _, one := range p.entered {
		if match(one) {
			one.conn.Close()
		}
	}
}

// Terminate has the server end a leased backend of a login, which no exception handler can prevent as it can a cancel.
// The caller must keep the lease from ending meanwhile. It reports whether the process has been signalled.
func (p *Pool) Terminate(ctx context.Context, login backend.Login, conn *backend.Conn) bool {
	p.mu.Lock()
	slots := p.ledger.Slots()
	i := slices.IndexFunc(slots, func(s *ledger.Slot) bool { return s.Conn() == conn && p.ledger.Current(s) })
	if i >= 0 {
		p.noteEnd(slots[i], logins.End{}) // it is no sign of a purge
	}
	p.unlock()
	return i >= 0 && p.terminate(ctx, process{login, conn, nil})
}

func (p *Pool) terminate(ctx context.Context, one process) bool {
	sql := fmt.Sprintf(terminateSQL, one.conn.PID, sqltext.QuoteLiteral(one.login.User))
	rows, _ := p.QueryOwn(ctx, sql+" AND pg_catalog.pg_has_role(usesysid, 'USAGE')")
	if len(rows) == 0 && ctx.Err() == nil { // the proxy's role lacks the right
		rows, _ = p.ScriptAs(ctx, one.login, "SET LOCAL ROLE NONE; "+sql)
	}
	return len(rows) == 1
}

const terminateSQL = `SELECT pg_catalog.pg_terminate_backend(pid) FROM pg_catalog.pg_stat_get_activity(%d)
WHERE pg_catalog.nameeq(pg_catalog.pg_get_userbyid(usesysid), %s)`
