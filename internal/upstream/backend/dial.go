package backend

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// DialAt logs in at one of the hosts, with the login's present defaults. vet may turn the backend down, and its queries count
// as part of the login. If the error is an *Unanswered, the caller must await or abandon it.
func (d *Dialer) DialAt(ctx context.Context, address string, login Login, kind Kind, params settings.Set, vet func(*Conn) error) (*Conn, error) {
	t := d.target.Load()
	h, listed := t.hostAt(address)
	if !listed {
		return nil, errors.New("upstream no longer lists it")
	}
	return d.dialDurably(login, kind, params, func(params settings.Set) (*Conn, error) { return d.dialHost(ctx, t, h, login, kind, params, vet) })
}

// cancelledLogins bounds the tries of a login. A cancel that hits one was meant for no client.
const cancelledLogins = 5

func (d *Dialer) dialHost(ctx context.Context, t *target, h host, login Login, kind Kind, params settings.Set, vet func(*Conn) error) (*Conn, error) {
	dialIn := func(t *target, login Login) (*Conn, error) {
		return d.tryRoutes(t, h, func(h host) (c *Conn, err error) {
			for range cancelledLogins {
				if c, err = d.dialRoute(ctx, t, h, login, kind, params, vet); !wire.HasCode(err, wire.CodeCancelled) {
					break
				}
			}
			return c, err
		})
	}
	dial := func(login Login) (*Conn, error) {
		if kind != Own || login.Database != t.own.Database {
			return dialIn(t, login)
		}
		return d.dialOwn(t, h, func(t *target) (*Conn, error) {
			login.Database = t.own.Database
			return dialIn(t, login)
		})
	}
	own := kind == Own && login.User == t.own.User
	if own {
		dial = d.reportingRefusals(h, dial)
	}
	if t.supplied.Covers(login.User) {
		return d.dialSupplied(ctx, t.supplied, h, login, kind, dial)
	} else if own {
		return h.password.logIn(login, dial)
	}
	return dial(login)
}

// tryRoutes logs in without TLS if pg_hba.conf rejects a login with it, and sslmode allows, as libpq does.
// It does not after a failed handshake, since libpq's might have succeeded.
func (d *Dialer) tryRoutes(t *target, h host, logIn func(host) (*Conn, error)) (*Conn, error) {
	c, err := d.withNewCertificates(t, h, logIn)
	if h.mayBePlain && isMismatch(err) {
		return nil, fmt.Errorf("%w; change the server's certificate or ciphers, or give sslmode=disable to go without TLS", err)
	}
	if h.tls != nil && h.mayBePlain && isRejected(err) {
		h.tls = nil
		if plain, plainErr := logIn(h); !isRejected(plainErr) {
			return plain, plainErr
		}
	}
	return c, err
}

// isRejected reports whether pg_hba.conf has no way in for a login.
func isRejected(err error) bool {
	r, ok := errors.AsType[*Refusal](err)
	return ok && r.Err.Code == "28000" && r.Method == Unreached
}

func (d *Dialer) dialRoute(ctx context.Context, t *target, h host, login Login, kind Kind, params settings.Set, vet func(*Conn) error) (*Conn, error) {
	bounded, cancel := context.WithTimeout(ctx, d.config.ConnectTimeout)
	defer cancel()
	c, err := connect(bounded, &d.target, h, t.directTLS, d.config.SessionSilence)
	if err == nil {
		deadline, _ := bounded.Deadline()
		err = c.within(ctx, func() error {
			c.SetDeadline(deadline)
			defer c.SetDeadline(time.Time{})
			startup := startupParams(t, login, params, d.config.SessionSilence)
			if err := c.logIn(t, login, startup); err != nil {
				return err
			}
			if err := d.inspect(c, login, kind); err != nil {
				return err
			}
			_, c.blind = c.Defaults.Set().Overlay(settings.WholeStartup(startup).Settings()).Get(ReadOnlyDefault)
			c.blind = c.blind && !t.standby
			if err := vet(c); err != nil {
				return err
			}
			if err := c.readReplayed(); err != nil {
				return err
			}
			if err := d.equip(c, kind); err != nil {
				return err
			}
			return c.readStartRole(settings.WholeStartup(startup).Settings())
		})
		if err == nil {
			return c, nil
		}
		if errors.Is(err, os.ErrDeadlineExceeded) && kind != Own && h.address == d.Primary() {
			return nil, &Unanswered{c}
		} else if errors.Is(err, os.ErrDeadlineExceeded) {
			c.Close()
		}
		c.Hangup()
	}
	if IsTimeout(err) && ctx.Err() == nil {
		err = fmt.Errorf("no answer within connect-timeout (%s): %w", d.config.ConnectTimeout, err)
	}
	return nil, err
}

// IsTimeout reports whether a dial or a query has got no answer in time.
func IsTimeout(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)
}

// StartedSQL is when the server started, in microseconds. A restored or promoted server hands out transaction IDs
// again, so a version that is made of a catalog row's xmin must include it.
const StartedSQL = "(pg_catalog.date_part('epoch', pg_catalog.pg_postmaster_start_time()) OPERATOR(pg_catalog.*) 1e6)::pg_catalog.int8"

// LoadedSQL is when a backend last read the server's configuration, in microseconds.
const LoadedSQL = "(pg_catalog.date_part('epoch', pg_catalog.pg_conf_load_time()) OPERATOR(pg_catalog.*) 1e6)::pg_catalog.int8"
