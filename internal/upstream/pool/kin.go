package pool

import (
	"context"
	"errors"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
	"github.com/pgcarpool/pgcarpool/internal/upstream/share"
)

// After an upgrade a node has several processes. They share its limits, the server's, and the secrets that work.

// Uses returns the pool's use of each of the node's limits, by its name.
func (p *Pool) Uses() map[string]share.Use {
	return locked(p, func() map[string]share.Use { return p.node.Uses(p.ledger, time.Now()) })
}

// Grant gives the pool its part of each limit, by the names of Uses. It has the whole of any other.
func (p *Pool) Grant(parts map[string]int) {
	p.mu.Lock()
	defer p.unlock()
	p.node.Grant(parts)
	p.resize()
}

// Holdings returns the backends that this process cannot give up.
func (p *Pool) Holdings() share.Holdings {
	return locked(p, func() share.Holdings { return p.node.Holdings(p.ledger) })
}

// Vet returns an error if config lowers a limit so far that the pins would shut all other clients out.
// kin returns the holdings of the node's other processes.
func (p *Pool) Vet(config Config, kin func() []share.Holdings) error {
	return p.node.Vet(config.Limits(), func() []share.Holdings { return append(kin(), p.Holdings()) })
}

// Plea asks the other processes for a place under the CONNECTION LIMIT of a role, or else of a database.
type Plea struct {
	ledger.Scope
	Holds int // what the asker would then have
}

// SetKin takes what calls Yield in the node's other processes.
func (p *Pool) SetKin(ask func(context.Context, Plea) bool) {
	p.mu.Lock()
	defer p.unlock()
	p.kin = ask
}

// kinMakeRoom takes a dial's error, and reports whether to dial again.
func (p *Pool) kinMakeRoom(key ledger.Key, err error) bool {
	refusal, refused := errors.AsType[*backend.Refusal](err)
	if !refused || refusal.Err.Code != ledger.CodeTooMany || refusal.ServerFull() {
		return false
	}
	plea := Plea{ledger.Scope{Database: key.Database}, 1}
	if refusal.Routine() == backend.RoutineOfRole {
		plea.Scope = ledger.Scope{Role: key.User}
	}
	p.mu.Lock()
	ask := p.kin
	for _, s := range p.ledger.Slots() {
		if plea.Has(s) && s.Conn() != nil {
			plea.Holds++
		}
	}
	p.unlock()
	ctx, cancel := context.WithTimeout(p.ctx, p.connectTimeout())
	defer cancel()
	return ask != nil && ask(ctx, plea)
}

// yieldWait bounds the wait for the end of a backend that is given up.
const yieldWait = 4 * time.Second

// Yield closes a backend for a process that has fewer, and reports whether it has.
func (p *Pool) Yield(plea Plea) bool {
	p.mu.Lock()
	defer p.unlock()
	began := time.Now()
	victim := p.ledger.Yieldable(plea.Scope, plea.Holds, began)
	if victim == nil {
		return false
	}
	for p.step(ledger.Spend{Slot: victim}); time.Since(began) < yieldWait; {
		if p.step(ledger.Yield(plea.Scope)); victim.Absent() {
			return true
		}
		p.unlock()
		time.Sleep(5 * time.Millisecond)
		p.mu.Lock()
	}
	return false
}

// Accepted is a login that the server has just accepted. Only the newest process takes logins. It tells the others which
// secrets work, and they try one once theirs is refused.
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

func (p *Pool) announce(a *login.Account) {
	if accepted := a.Login(); p.herald != nil && !a.Group().Key().Own {
		go p.herald(p.ctx, Accepted{accepted.Database, accepted.User, accepted.Secret.Export()})
	}
}

// Hear takes another process's login.
func (p *Pool) Hear(accepted Accepted) {
	p.mu.Lock()
	defer p.unlock()
	if a := p.accounts.Find(accepted.Database, accepted.User); a != nil {
		a.Hear(password.Import(accepted.Secret))
	}
}

// logInOrRotate makes d's login, if need be with the secret that its account has heard of.
func (p *Pool) logInOrRotate(d *dial) (*backend.Conn, error) {
	conn, err := p.upstream.DialWith(p.ctx, d.login, d.Request.Kind, d.options)
	if d.Request.Fresh || !wire.HasCode(err, "28P01") && !wire.HasCode(err, "28000") {
		return conn, err
	}
	other := d.login
	if other.Secret = locked(p, d.account.Heard); other.Secret.IsZero() || other == d.login {
		return nil, err
	}
	if conn, err = p.upstream.DialWith(p.ctx, other, d.Request.Kind, d.options); err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.unlock()
	d.login = other
	d.account.Rotate(other.Secret)
	return conn, nil
}
