package backend

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/conninfo"
	"github.com/pgcarpool/pgcarpool/internal/upstream/credential"
)

// ownPassword is that of the proxy's own login at one host.
type ownPassword struct {
	text   atomic.Pointer[string]
	read   func() (string, error)
	source string // for errors
}

func newOwnPassword(file string, info *conninfo.Info, h conninfo.Host) (*ownPassword, error) {
	p := &ownPassword{read: func() (string, error) { return info.Password(h) }, source: "the password of upstream"}
	if file != "" {
		p.read, p.source = func() (string, error) { return credential.ReadFile(file) }, "upstream-password-file"
	}
	text, err := p.read()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", p.source, err)
	}
	p.text.Store(&text)
	return p, nil
}

// logIn dials with the password. If the server refuses it, its file may have a newer one: a mounted secret changes with no signal.
func (p *ownPassword) logIn(login Login, dial func(Login) (*Conn, error)) (*Conn, error) {
	try := func(text string) (*Conn, error) {
		login.Secret = password.FromText(text)
		c, err := dial(login)
		if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Err.Code == "28P01" {
			refusal.Err = p.explain(refusal.Err, login.User, text)
		}
		return c, err
	}
	old := p.text.Load()
	c, err := try(*old)
	if refusal, ok := errors.AsType[*Refusal](err); !ok || refusal.Err.Class() != "28" {
		return c, err
	}
	text, unread := p.read()
	if unread != nil || text == *old {
		return nil, err
	}
	if c, err = try(text); err == nil {
		p.text.Store(&text)
	}
	return c, err
}

// ConfiguredSecret returns the password that the settings and their files now give the proxy's own login, at the first host.
// One that cannot be read is none.
func (d *Dialer) ConfiguredSecret(ctx context.Context) Secret {
	var text string
	t := d.target.Load()
	if h := t.hosts[0]; t.supplied.Covers(t.own.User) {
		text, _ = t.supplied.Since(ctx, h.key(t.own.User), time.Now())
	} else {
		text, _ = h.password.read()
	}
	return password.FromText(text)
}

// OnOwnRefusal has note called with each secret that the primary refuses for the proxy's own login.
func (d *Dialer) OnOwnRefusal(note func(Secret)) { d.ownRefused.Store(&note) }

// reportingRefusals wraps the dial of the proxy's own login at a host. Another than the primary may lag behind a change of password.
func (d *Dialer) reportingRefusals(h host, dial func(Login) (*Conn, error)) func(Login) (*Conn, error) {
	return func(login Login) (*Conn, error) {
		c, err := dial(login)
		refusal, refused := errors.AsType[*Refusal](err)
		if note := d.ownRefused.Load(); note != nil && refused && refusal.Bars() && h.address == d.Primary() && login.Database == d.Own().Database {
			(*note)(login.Secret)
		}
		return c, err
	}
}

// keepPasswords has a new target go on with those in use, until they are refused. Hosts that are given the primary's share that.
func (t *target) keepPasswords(old *target, primary string) {
	var shared string
	if h, listed := t.hostAt(primary); listed {
		shared = *h.password.text.Load()
	}
	for _, h := range t.hosts {
		from := h.address
		if t.source.PasswordFile != "" || shared != "" && *h.password.text.Load() == shared {
			from = primary
		}
		if earlier, known := old.hostAt(from); known {
			h.password.text.Store(earlier.password.text.Load())
		}
	}
}

// explain adds what the operator may have missed to the refusal of a password.
func (p *ownPassword) explain(e *wire.Error, user, text string) *wire.Error {
	if text == "" {
		return wire.Fatalf(e.Code, `the database asks for the password of user "%s", and none is set; `+
			"give it in the upstream URL or in upstream-password-file, or set PGPASSWORD", user)
	}
	if oddity := credential.Oddity(text); oddity != "" {
		return wire.Fatalf(e.Code, "%s; note that %s %s", e.Message, p.source, oddity)
	}
	return e
}
