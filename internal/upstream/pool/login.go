package pool

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// This file lends backends to package login, which judges what they answer.

// Stamp reads a login's stamp, by one cheap query.
func (p *Pool) Stamp(ctx context.Context, database, user string) (logins.Stamp, error) {
	stamp, err := p.stamps.Read(ctx, database, user)
	p.mu.Lock()
	defer p.unlock()
	if a := p.accounts.Find(database, user); a != nil {
		a.Complete(&stamp)
	}
	return stamp, err
}

// Verify opens a new backend with exactly this login, whose role had the stamp before.
// The error is a *backend.Refusal if the server said no.
func (p *Pool) Verify(ctx context.Context, login backend.Login, before logins.Stamp) (logins.Admission, error) {
	began := time.Now()
	lease, err := p.try(ctx, login, ledger.Request{Kind: backend.Internal, RoleHash: before.Role, Gentle: true})
	if wire.HasCode(err, ledger.CodeTooMany) && p.mayMakeRoom(ctx, login) {
		lease, err = p.try(ctx, login, ledger.Request{Kind: backend.Internal, RoleHash: before.Role})
	}
	if err != nil {
		return logins.Admission{}, err
	}
	conn := lease.Conn
	admission := logins.Admission{Method: conn.Method, Supplied: conn.Supplied, Defaults: lease.slot.Defaults(), Warnings: conn.Warnings, Identified: conn.Identified}
	asksRules := conn.Method == backend.Trust && !conn.TellsIdentity()
	if own := p.Own(); login.User == own.User && login.Database == own.Database && conn.Param("is_superuser") == "off" && p.unused(login) {
		conn.Quit() // mostly for the console, and all nodes share this role's connection limit
	} else if role, database := before.Rights.Limits(); max(role, database) > 0 && locked(p, lease.slot.HasIdleTwin) {
		conn.Quit() // where each login needs a trial, these would fill the limit
	}
	lease.Release()
	p.mu.Lock()
	p.account(login).LearnRights(before.Rights, began)
	p.unlock()
	if asksRules {
		admission.Identified, err = p.HasIdentRule(ctx, login, backend.NoReplication)
	}
	return admission, err
}

// HasIdentRule is login.HasIdentRule.
func (p *Pool) HasIdentRule(ctx context.Context, login backend.Login, kind backend.Replication) (bool, error) {
	return logins.HasIdentRule(ctx, p.QueryOwn, login, kind)
}

func (p *Pool) unused(login backend.Login) bool {
	return locked(p, func() bool { return p.account(login).Count() == 0 })
}

// limited reports whether a login is at a connection limit.
func (p *Pool) limited(login backend.Login) bool {
	p.mu.Lock()
	defer p.unlock()
	a := p.accounts.Find(login.Database, login.User)
	return a != nil && a.Group().Limited()
}

const shutSQL = `SELECT 1 FROM pg_catalog.pg_roles WHERE rolname = $1 AND rolconnlimit = 0
UNION ALL SELECT 1 FROM pg_catalog.pg_database WHERE datname = $2 AND datconnlimit = 0`

// mayMakeRoom reports whether a login is at a connection limit under which a new backend could take an old one's place.
func (p *Pool) mayMakeRoom(ctx context.Context, login backend.Login) bool {
	if !p.limited(login) {
		return false
	}
	shut, _ := p.QueryOwn(ctx, shutSQL, login.User, login.Database) // if the catalogs are withheld, only a trial tells
	return len(shut) == 0
}

// Profile returns the profile of a client that is logging in, at most Config.LoginCache old.
// An error is ctx's or a *wire.Error, such as the server's refusal of a setting.
func (p *Pool) Profile(ctx context.Context, login backend.Login, settings settings.Set) (*logins.Profile, error) {
	var since time.Time
	if needsRight(login) {
		since = time.Now()
	}
	profile, err := p.profile(ctx, login, settings, since)
	if err == nil {
		p.reserve(ctx, login, logins.WithoutCustoms(login) != login.Startup)
	}
	return profile, err
}

// needsRight reports whether the server may refuse a login's startup options to some roles.
func needsRight(login backend.Login) bool {
	return login.Defaults != nil && (login.Startup.HasSwitches() || !login.Defaults.AnyoneMaySet(logins.WithoutCustoms(login).Settings()))
}

func (p *Pool) profile(ctx context.Context, login backend.Login, settings settings.Set, since time.Time) (*logins.Profile, error) {
	p.mu.Lock()
	login.Defaults = cmp.Or(login.Defaults, p.account(login).Defaults())
	p.unlock()
	return p.profiles.Get(ctx, login, settings, since)
}

// lookUpAs is a login.LookUp. It gets a backend even when sessions hold all of theirs.
func (p *Pool) lookUpAs(login backend.Login, settings settings.Set, exchange func(context.Context, *backend.Conn) error) error {
	if err := p.retryOptions(login); err != nil {
		return err
	}
	acquire := func() (*Lease, error) {
		return p.Acquire(p.ctx, Request{Class: Lookup, Login: login, Settings: settings, lenders: ledger.SessionLenders})
	}
	return p.lookUp(p.ctx, acquire, uncancelled(func(ctx context.Context, conn *backend.Conn) error {
		conn.Lent = true
		if err := conn.Configure(ctx, settings); err != nil {
			return err
		}
		return exchange(ctx, conn)
	}))
}

// retryOptions returns the server's refusal of a login's startup options, if any of them needs a right. It checks that only
// when a backend starts, so one that is open proves nothing.
func (p *Pool) retryOptions(login backend.Login) error {
	if !needsRight(login) {
		return nil
	}
	lease, err := p.Acquire(p.ctx, Request{Class: Lookup, Login: login, New: true})
	if err == nil {
		lease.Release()
	} else if refusal, ok := errors.AsType[*backend.Refusal](err); !ok || ledger.RefusesOptions(refusal) {
		return err
	}
	return nil // any other refusal is for the trial login to find
}

// ProfileUnlessHeld is Profile for a client that can go on without it. It does not wait while clients hold all the
// backends that a connection limit allows, since their transactions may last. The look-up goes on, for a later call.
func (p *Pool) ProfileUnlessHeld(ctx context.Context, login backend.Login, settings settings.Set) (*logins.Profile, error) {
	ctx, stop := context.WithTimeout(ctx, p.Patience(Session))
	defer stop()
	if p.allHeld(login) {
		stop()
	}
	go func() {
		for poll := time.Tick(100 * time.Millisecond); ctx.Err() == nil; {
			if <-poll; ctx.Err() == nil && p.allHeld(login) {
				stop()
			}
		}
	}()
	return p.profile(ctx, login, settings, time.Time{})
}

func (p *Pool) allHeld(login backend.Login) bool {
	p.mu.Lock()
	defer p.unlock()
	g := p.account(login).Group()
	return g.Limited() && !g.Has(func(s *ledger.Slot) bool { return !s.Out() || s.Kind() != backend.General })
}
