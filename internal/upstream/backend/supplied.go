package backend

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/credential"
)

// codeUnsupplied is not of class 28, since nothing speaks against the role's clients.
const codeUnsupplied = "58000"

// dialSupplied logs in as a role whose password the node has by itself. A client's secret is only tried, so that the server checks it.
func (d *Dialer) dialSupplied(ctx context.Context, source *credential.Source, h host, login Login, kind Kind, dial func(Login) (*Conn, error)) (c *Conn, err error) {
	if kind == Own || login.Secret.IsZero() {
		c, err = d.dialFetched(ctx, source, h.key(login.User), login, dial)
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
		text, err := source.Accepted(key), error(nil)
		if text == "" || !since.IsZero() {
			text, err = source.Since(ctx, key, since)
		}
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
		if err == nil {
			source.NoteAccepted(key, text)
		}
		if !refusesPassword(err) {
			return c, err
		}
		source.NoteRefused(key, text)
		refused = text
	}
	return nil, refusalOfSupplied(source, login.User, refused)
}

// refusesPassword also counts 28000, with which the methods that ask another service, such as pam, refuse one.
func refusesPassword(err error) bool {
	r, refused := errors.AsType[*Refusal](err)
	return refused && !r.Late && r.Method != Unreached && r.Err.Class() == "28"
}

func refusalOfSupplied(source *credential.Source, user, text string) error {
	e := wire.Fatalf(codeUnsupplied, `the database refuses the password that the proxy's %s gives for user "%s"`, source.Setting(), user)
	if oddity := credential.Oddity(text); oddity != "" {
		e.Hint = "That password " + oddity + "."
	}
	return &Refusal{Err: e}
}

// Unsupplied reports whether a login has failed for the password that the node has by itself, whose source may soon catch up.
func (r *Refusal) Unsupplied() bool { return r.Err.Code == codeUnsupplied && r.Method == Unreached }

func (h host) key(role string) credential.Key {
	return credential.Key{Role: role, Network: h.network, Address: h.address}
}

// Supplies reports whether the node has a role's password by itself.
func (d *Dialer) Supplies(role string) bool { return d.target.Load().supplied.Covers(role) }

// TrySupplied fetches a role's password, and has the primary check it, unless another is known to work.
// It is no error if the server cannot be asked, or keeps the role out for another reason.
func (d *Dialer) TrySupplied(ctx context.Context, role string) error {
	return d.trySupplied(ctx, d.target.Load(), role)
}

func (d *Dialer) trySupplied(ctx context.Context, t *target, role string) error {
	h, listed := t.hostAt(d.Primary())
	if !listed {
		h = t.hosts[0]
	}
	text, err := t.supplied.Since(ctx, h.key(role), time.Now())
	if err != nil {
		return fmt.Errorf("%s: no password for role %q: %w", t.supplied.Setting(), role, err)
	} else if !listed || t.supplied.Accepted(h.key(role)) != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*d.config.ConnectTimeout)
	defer cancel()
	login := Login{Database: t.own.Database, User: role, Secret: password.FromText(text)}
	if err = d.knock(ctx, t, h, login); isRejected(err) {
		for _, login.Database = range d.databases(ctx, h) {
			if err = d.knock(ctx, t, h, login); !isRejected(err) {
				break
			}
		}
	}
	if refusesPassword(err) {
		return refusalOfSupplied(t.supplied, role, text)
	}
	return nil
}

// knock logs in and out.
func (d *Dialer) knock(ctx context.Context, t *target, h host, login Login) error {
	_, err := d.tryRoutes(t, h, func(h host) (*Conn, error) {
		c, err := connect(ctx, &d.target, h, t.directTLS, d.config.SessionSilence)
		if err != nil {
			return nil, err
		}
		defer c.Hangup()
		return nil, c.within(ctx, func() error {
			return c.logIn(t, login, map[string]string{"user": login.User, "database": login.Database})
		})
	})
	return err
}

// databases returns those of a host that take logins, if the proxy may list them.
func (d *Dialer) databases(ctx context.Context, h host) []string {
	c, err := d.DialAt(ctx, h.address, d.Own(), Own, settings.Set{}, func(*Conn) error { return nil })
	if err != nil {
		return nil
	}
	defer c.Quit()
	rows, _ := c.Query(ctx, "SELECT datname FROM pg_catalog.pg_database WHERE datallowconn")
	return slices.Concat(rows...)
}
