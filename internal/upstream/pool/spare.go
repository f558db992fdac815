package pool

import (
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A login can open backends only while its password works. So the pool opens one early for clients that have none.

// wantsSpare reports whether g has clients who depend on a password that still seems to work.
func (g *group) wantsSpare() bool {
	return g.members.Len() > g.pinned && !g.secret.IsZero() && g.refusal == nil
}

// leaves reports whether a pin must do without s, the last backend of its login's other clients. Once the server refuses
// the login, somebody will be ended, and that should be the fewest.
func (q *queue) leaves(s *slot) bool {
	g := q.group
	others := g.members.Len() - g.pinned - 1
	return q.pins && s.group == g && !g.secret.IsZero() && !g.limited() && (others > 1 || others == 1 && g.refusal == nil) && s.wanted() && s.isLast()
}

// reserve opens a backend with all of a client's parameters. One may be missing since the profile was read without its
// custom settings, or since all about its login was cached.
func (p *Pool) reserve(ctx context.Context, login backend.Login, hasCustoms bool) {
	p.mu.Lock()
	g := p.group(login)
	serves := func(s *slot) bool {
		return s.works() && s.startup == login.Startup && (s.defaults == nil || s.defaults.Same(login.Defaults))
	}
	needed := !g.has(func(s *slot) bool { return s.state == dialing && s.queue.defaults != nil || p.lives(s) }) || hasCustoms && g.checked && !g.has(serves)
	alone := g.checked && g.members.Len() > 1 && len(g.slots) == 1                             // the end of that one would look like a purge
	room := g.wantsSpare() && (len(p.slots)+p.waiting(Lookup))*(2-one(needed)) < p.budget.size // a second one needs half to be free
	p.unlock()
	if needed && room {
		p.openSpare(ctx, g, use{defaults: login.Defaults, startup: login.Startup})
	} else if alone && room {
		p.openSpare(ctx, g, use{defaults: login.Defaults})
	}
}

// replacePinned is the sweep's part. A pinned backend does not come back, so it is no longer the other clients'.
func (p *Pool) replacePinned(g *group) {
	crowded := 2*len(p.groups) > p.budget.size // or logins would take each other's last
	if g.pinned == 0 || !g.wantsSpare() || g.replacing || p.paused || p.closed || crowded || g.has((*slot).works) {
		return
	}
	g.replacing = true
	p.workers.Go(func() {
		p.openSpare(p.ctx, g, use{})
		select { // the server may go on refusing
		case <-p.ctx.Done():
		case <-time.After(lastBackoff):
		}
		p.mu.Lock()
		defer p.unlock()
		g.replacing = false
	})
}

func (p *Pool) openSpare(ctx context.Context, g *group, u use) {
	if lease, err := p.logInOnce(ctx, g, u); err == nil {
		lease.Release()
		_ = p.vet(g) // now, while the password is still its clients'; after an error, its first use asks again
	}
}

// logInOnce leases a new backend with g's newest secret.
func (p *Pool) logInOnce(ctx context.Context, g *group, u use) (*Lease, error) {
	u.class, u.kind = Lookup, backend.Internal
	p.mu.Lock()
	if u.defaults == nil { // or its secret would count as the newest
		u.defaults = g.defaults
	}
	return p.wait(ctx, &request{queue: g.queue(u), fresh: true, gentle: true, secret: g.secret, arrived: time.Now()})
}
