package pool

import (
	"context"
	"errors"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// CompleteStartup returns a new client's startup parameters with what the server would now add to them, so that all of
// its backends start alike. An error is ctx's or a *wire.Error.
func (p *Pool) CompleteStartup(ctx context.Context, login backend.Login) (settings.Startup, error) {
	deciding, partial := p.upstream.PartialDateStyle(login)
	if !partial {
		return login.Startup, nil
	}
	style, err := p.dateStyles.Get(ctx, login, deciding)
	return login.Startup.Replacing(settings.DateStyle, style), err
}

// readDateStyle needs a new backend, since one from before a reload keeps what it got then.
func (p *Pool) readDateStyle(login backend.Login) (string, error) {
	lease, err := p.Acquire(p.ctx, Request{Class: Lookup, Login: login, New: true})
	if refusal, ok := errors.AsType[*backend.Refusal](err); ok {
		return "", refusal.Err
	} else if err != nil {
		return "", err
	}
	defer lease.Release()
	defer lease.Conn.Quit() // no client has these parameters
	return lease.Conn.Param("DateStyle"), nil
}
