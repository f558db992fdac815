package backend

import (
	"context"
	"errors"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/credential"
)

// codeUnsupplied is not of class 28, since nothing speaks against the role's clients.
const codeUnsupplied = "58000"

// dialSupplied logs in as a role whose password the node has by itself. A client's secret is only tried, so that the server checks it.
func (d *Dialer) dialSupplied(ctx context.Context, source *credential.Source, h host, login Login, kind Kind, dial func(Login) (*Conn, error)) (c *Conn, err error) {
	if kind == Own || login.Secret.IsZero() {
		c, err = d.dialFetched(ctx, source, credential.Key{Role: login.User, Network: h.network, Address: h.address}, login, dial)
	} else {
		c, err = dial(login)
	}
	if err == nil {
		c.Supplied = c.Method != Trust
	}
	return c, err
}

// dialFetched fetches the password again if the server refuses it.
func (d *Dialer) dialFetched(ctx context.Context, source *credential.Source, key credential.Key, login Login, dial func(Login) (*Conn, error)) (*Conn, error) {
	var refused string
	for _, since := range []time.Time{{}, time.Now()} {
		text, err := source.Since(ctx, key, since)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		} else if err != nil {
			d.log.Error("cannot get a role's password", "setting", source.Setting(), "user", login.User, "error", err)
			return nil, &Refusal{Err: wire.Fatalf(codeUnsupplied, `the proxy could not get the password of user "%s"; its log gives the cause`, login.User)}
		}
		if text == refused {
			break
		}
		login.Secret = password.FromText(text)
		c, err := dial(login)
		// The methods that ask another service, such as pam, refuse a password with 28000.
		if r, ok := errors.AsType[*Refusal](err); !ok || r.Late || r.Method == Unreached || r.Err.Class() != "28" {
			return c, err
		}
		refused = text
	}
	e := wire.Fatalf(codeUnsupplied, `the database refuses the password that the proxy's %s gives for user "%s"`, source.Setting(), login.User)
	if oddity := credential.Oddity(refused); oddity != "" {
		e.Hint = "That password " + oddity + "."
	}
	return nil, &Refusal{Err: e}
}

// AskedOfClients is the method for which a login's backends need a client's secret.
func (c *Conn) AskedOfClients() Method {
	if c.Supplied {
		return Trust
	}
	return c.Method
}
