package pool

import (
	"cmp"
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// A login can open backends only while its password works. So the pool opens one early for clients that have none.

// reserve opens a backend with all of a client's parameters. One may be missing since the profile was read without its
// custom settings, or since all about its login was cached.
func (p *Pool) reserve(ctx context.Context, login backend.Login, hasCustoms bool) {
	p.mu.Lock()
	a := p.account(login)
	g, taken, size := a.Group(), len(p.ledger.Slots())+p.ledger.Waiting(Lookup), p.ledger.Size()
	needed := !g.Has(func(s *ledger.Slot) bool { return s.OpensForClient() || a.Lives(s) }) ||
		hasCustoms && a.Checked() && !g.Has(func(s *ledger.Slot) bool { return s.Serves(login) })
	alone := a.Checked() && a.Count() > 1 && len(g.Slots()) == 1 // the end of that one would look like a purge
	wanted := a.WantsSpare()
	p.unlock()
	if wanted && needed && taken < size {
		p.openSpare(ctx, a, login)
	} else if wanted && alone && 2*taken < size {
		p.openSpare(ctx, a, backend.Login{Defaults: login.Defaults})
	}
}

// replacePinned is the sweep's part. A pinned backend does not come back, so it is no longer the other clients'.
func (p *Pool) replacePinned(a *logins.Account) {
	g := a.Group()
	if g.Pins() == 0 || !a.WantsSpare() || p.replacing[a] || p.gate.Paused() || p.gate.Closed() || p.ledger.Crowded() || g.Has((*ledger.Slot).Works) {
		return
	}
	p.replacing[a] = true
	p.workers.Go(func() {
		p.openSpare(p.ctx, a, backend.Login{})
		select { // the server may go on refusing
		case <-p.ctx.Done():
		case <-time.After(primary.LastBackoff):
		}
		p.mu.Lock()
		defer p.unlock()
		delete(p.replacing, a)
	})
}

func (p *Pool) openSpare(ctx context.Context, a *logins.Account, like backend.Login) {
	if lease, err := p.logInOnce(ctx, a, like); err == nil {
		lease.Release()
		_ = p.vet(a) // now, while the password is still its clients'; after an error, its first use asks again
	}
}

// logInOnce leases a new backend with a login's newest secret, and the defaults and parameters of like.
func (p *Pool) logInOnce(ctx context.Context, a *logins.Account, like backend.Login) (*Lease, error) {
	p.mu.Lock()
	return p.lease(ctx, &ledger.Request{
		Group: a.Group(), Class: Lookup, Kind: backend.Internal, Fresh: true, Gentle: true, Secret: a.Login().Secret,
		Startup: like.Startup, Defaults: cmp.Or(like.Defaults, a.Defaults()), // without any, its secret would count as the newest
	}, time.Now())
}
