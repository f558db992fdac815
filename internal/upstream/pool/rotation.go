package pool

import (
	"context"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// After an upgrade, only the newest process takes logins. It tells the others which secrets work, and they try one once theirs is refused.

// Accepted is a login that the server has just accepted.
type Accepted struct {
	Database, User string
	Secret         []byte
}

// SetHerald takes what calls Hear in the node's other processes.
func (p *Pool) SetHerald(tell func(context.Context, Accepted)) {
	p.mu.Lock()
	defer p.unlock()
	p.herald = tell
}

func (p *Pool) announce(g *group) {
	if g.heard = (backend.Secret{}); p.herald != nil && !g.key.own {
		go p.herald(p.ctx, Accepted{g.key.database, g.key.user, g.secret.Export()})
	}
}

// Hear takes another process's login.
func (p *Pool) Hear(a Accepted) {
	p.mu.Lock()
	defer p.unlock()
	if g := p.groups[groupKey{database: a.Database, user: a.User}]; g != nil {
		g.heard = password.Import(a.Secret)
	}
}

// logInOrRotate makes d's login, if need be with the secret that its group has heard of. The group's clients then stand as
// they do once one has brought a newer secret.
func (p *Pool) logInOrRotate(d *dial, options primary.DialOptions) (*backend.Conn, error) {
	conn, err := p.upstream.DialWith(p.ctx, d.login, d.slot.kind, options)
	if d.request.fresh || !wire.HasCode(err, "28P01") && !wire.HasCode(err, "28000") {
		return conn, err
	}
	g, login := d.slot.group, d.login
	p.mu.Lock()
	login.Secret = g.heard
	p.unlock()
	if login.Secret.IsZero() || login == d.login {
		return nil, err
	}
	if conn, err = p.upstream.DialWith(p.ctx, login, d.slot.kind, options); err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.unlock()
	d.login, g.secret = login, login.Secret
	g.standing.Require(g.secret)
	return conn, nil
}
