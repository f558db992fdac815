package pool

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// Deaf reports whether the primary answers, and yet the node has no backend of its own there, nor can it open one.
func (p *Pool) Deaf() bool { return locked(p, p.deaf) }

func (p *Pool) deaf() bool {
	own := p.ledger.Group(ledger.Key{Database: p.Own().Database, User: p.Own().User, Own: true})
	_, full := p.ledger.Full()
	return !p.gate.Down() && !p.gate.Closed() && (full || own != nil && own.Refusal() != nil || p.monitor.Health() != nil) && !p.ledger.Has(isWorkingOwn)
}

func isWorkingOwn(s *ledger.Slot) bool {
	return s.Kind() == backend.Own && s.Conn() != nil && s.Works()
}

// HoldUnlessHeard lets transactions begin only if the process has just read the order for all nodes, or has a backend of its own to show it.
func (p *Pool) HoldUnlessHeard(hasRead bool) {
	p.mu.Lock()
	defer p.unlock()
	if !p.gate.SetUnheard(!hasRead && !p.ledger.Has(isWorkingOwn)) {
		return
	}
	if p.gate.Unheard() && p.deaf() && p.ledger.Has(func(s *ledger.Slot) bool { return s.Kind().ServesClients() }) {
		p.note(slog.LevelWarn, "no transaction begins until the node can read the order for all nodes, on a backend of its own or of a client's login")
	}
	p.dispatch()
}

// StandIn runs use on a backend of the clients' login that has the most unpinned ones, if it can get one. spare says that they have another, or are paused.
func (p *Pool) StandIn(ctx context.Context, use func(c *backend.Conn, spare func() bool)) {
	var login backend.Login
	most := -1
	p.mu.Lock()
	_, full := p.ledger.Full()
	for a := range p.accounts.All() {
		g := a.Group()
		shared := len(slices.DeleteFunc(slices.Clone(g.Slots()), (*ledger.Slot).Pinned))
		if !g.Key().Own && a.Count() > 0 && (shared > most || shared == most && rand.N(2) == 0) { // another may have room
			login, most = backend.Login{Database: g.Key().Database, User: g.Key().User, Defaults: a.Defaults()}, shared
		}
	}
	if p.unlock(); most < 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, p.connectTimeout())
	defer cancel()
	want := Request{Class: Lookup, Login: login}
	if most == 1 && full { // no other may open
		want.lenders = ledger.SessionLenders
	}
	lease, err := p.Acquire(ctx, want)
	if err != nil {
		return
	}
	defer lease.Release()
	if lease.Conn.Lent = true; lease.Conn.Configure(ctx, settings.Set{}) == nil {
		use(lease.Conn, func() bool {
			return locked(p, func() bool { return lease.slot.Kind() == backend.Internal && (!lease.slot.IsLast() || p.gate.Paused()) })
		})
	}
}

// Context ends when the pool is closed.
func (p *Pool) Context() context.Context { return p.ctx }

// QueryOftenOrAs is QueryOften for what any role may ask. While the node can have no backend of its own, a client's login asks.
func (p *Pool) QueryOftenOrAs(ctx context.Context, login backend.Login, sql string, args ...string) (rows [][]string, err error) {
	if login.User == "" || !p.Deaf() {
		return p.QueryOften(ctx, sql, args...)
	}
	ctx, cancel := context.WithTimeout(ctx, p.connectTimeout())
	defer cancel()
	err = p.WithLogin(ctx, login, func(ctx context.Context, conn *backend.Conn) (err error) {
		rows, err = conn.QueryPreparedBehind(ctx, []string{"SELECT WHERE pg_catalog.set_config('search_path', 'pg_catalog', true) IS NULL"}, sql, args...)
		return err
	})
	return rows, err
}
