package pool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/upstream/backend"
)

// Profile is what a session of some login and settings would find on a backend. It is shared: do not modify it.
type Profile struct {
	Params  []backend.Param // every ParameterStatus
	Version int             // server_version_num

	StatementTimeout         time.Duration
	LockTimeout              time.Duration
	IdleInTransactionTimeout time.Duration
	IdleSessionTimeout       time.Duration
	SynchronousCommit        string
	// TransactionTimeout is what RESET would give. It is zero on servers that have no such setting.
	TransactionTimeout time.Duration

	reloads *atomic.Uint64 // the pool's
	read    uint64         // its value before the profile was read
}

// Stale reports whether the server has since reloaded its configuration, or is another. It is cheap.
func (p *Profile) Stale() bool { return p.reloads != nil && p.reloads.Load() != p.read }

// Param returns one of Params, or "".
func (p *Profile) Param(name string) string { return backend.FindParam(p.Params, name) }

const (
	maxProfiles     = 4096
	applicationName = backend.ApplicationName

	profileSQL = "SHOW statement_timeout; SHOW lock_timeout; SHOW idle_in_transaction_session_timeout; " +
		"SHOW idle_session_timeout; SHOW synchronous_commit; "
	transactionTimeoutSQL = "; SELECT COALESCE((SELECT pg_catalog.concat(reset_val, 'ms') FROM pg_catalog.pg_show_all_settings() " +
		"WHERE name OPERATOR(pg_catalog.=) 'transaction_timeout'), '0')"
)

type profileKey struct {
	login    groupKey
	settings backend.Settings
	defaults *backend.Defaults
	startup  backend.Startup
	reloads  uint64
}

// Profile returns the profile of a login, at most Config.LoginCache old. An
// error is ctx's or a *wire.Error, such as the server's refusal of a setting.
//
// Clients often differ in application_name or a custom setting alone. These
// change nothing else in a profile, so such clients share one look-up.
func (p *Pool) Profile(ctx context.Context, login backend.Login, settings backend.Settings) (*Profile, error) {
	startup, _ := login.Startup.Split(func(name, _ string) bool { return backend.IsCustom(name) })
	key := profileKey{keyOf(login, backend.Internal), settings, login.Defaults, startup, p.reloads.Load()}
	var rename *string
	for name, value := range settings.All() {
		if name == applicationName && reportedAsIs(value) {
			rename = &value
		} else if !backend.IsCustom(name) {
			continue
		}
		key.settings = key.settings.Without(name)
	}
	p.mu.Lock()
	key.defaults = cmp.Or(key.defaults, p.group(login).defaults)
	p.unlock()

	profile, err := p.profiles.Get(ctx, key)
	if err == nil {
		p.reserve(ctx, login, startup != login.Startup)
	}
	if err != nil || rename == nil {
		return profile, err
	}
	renamed := *profile
	renamed.Params = slices.Clone(profile.Params)
	for i := range renamed.Params {
		if renamed.Params[i].Name == applicationName {
			renamed.Params[i].Value = *rename
		}
	}
	return &renamed, nil
}

// reportedAsIs reports whether the server neither cuts nor escapes an application_name.
func reportedAsIs(name string) bool {
	const maxLen = 63
	return len(name) <= maxLen && !strings.ContainsFunc(name, func(r rune) bool { return r < ' ' || r > '~' })
}

// loadProfile uses a look-up backend, which is free even when sessions hold all of theirs.
func (p *Pool) loadProfile(key profileKey) (profile *Profile, err error) {
	login := backend.Login{Database: key.login.database, User: key.login.user, Defaults: key.defaults, Startup: key.startup}
	if err := p.retryOptions(login); err != nil {
		return nil, err
	}
	acquire := func() (*Lease, error) { return p.Acquire(p.ctx, Lookup, login, key.settings) }
	err = p.lookUp(p.ctx, acquire, key.settings, func(ctx context.Context, conn *backend.Conn) error {
		if profile, err = readProfile(ctx, conn); err == nil {
			profile.reloads, profile.read = &p.reloads, key.reloads
		}
		return err
	})
	if e, refused := wire.Refusal(err); refused {
		return nil, backend.ExplainRights(e)
	}
	return profile, err
}

// retryOptions returns the server's refusal of a login's startup options, if any of them needs a right. It checks that only
// when a backend starts, so one that is open proves nothing.
func (p *Pool) retryOptions(login backend.Login) error {
	if login.Defaults == nil || login.Defaults.AnyoneMaySet(login.Startup.Settings()) {
		return nil
	}
	lease, err := p.acquireNew(p.ctx, Lookup, login)
	if err == nil {
		lease.Release()
	} else if refusal, ok := errors.AsType[*backend.Refusal](err); !ok || refusesOptions(refusal) {
		return err
	}
	return nil // any other refusal is for the trial login to find
}

func readProfile(ctx context.Context, conn *backend.Conn) (*Profile, error) {
	rows, err := conn.Script(ctx, profileSQL+backend.RightsSQL+transactionTimeoutSQL)
	if err != nil {
		return nil, err
	}
	profile := &Profile{Params: conn.Params(), Version: conn.Version}
	timeouts := []*time.Duration{
		&profile.StatementTimeout, &profile.LockTimeout, &profile.IdleInTransactionTimeout, &profile.IdleSessionTimeout,
	}
	values := slices.Concat(rows...)
	if len(values) != len(timeouts)+2 {
		return nil, fmt.Errorf("got %d settings for a profile", len(values))
	}
	for i, timeout := range timeouts {
		if *timeout, err = backend.ParseDuration(values[i]); err != nil {
			return nil, err
		}
	}
	profile.SynchronousCommit = values[len(timeouts)]
	profile.TransactionTimeout, err = backend.ParseDuration(values[len(timeouts)+1])
	return profile, err
}
