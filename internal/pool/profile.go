package pool

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/wire"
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
}

// Param returns one of Params, or "".
func (p *Profile) Param(name string) string { return backend.FindParam(p.Params, name) }

const (
	maxProfiles     = 4096
	applicationName = "application_name"

	profileSQL = "SHOW statement_timeout; SHOW lock_timeout; SHOW idle_in_transaction_session_timeout; " +
		"SHOW idle_session_timeout; SHOW synchronous_commit; " + backend.RightsSQL
)

type profileKey struct {
	login             groupKey
	settings          backend.Settings
	epoch, generation uint64
}

// Profile returns the profile of a login, at most Config.LoginCache old. An
// error is ctx's or a *wire.Error, such as the server's refusal of a setting.
//
// Clients often differ in application_name or a custom setting alone. These
// change nothing else in a profile, so such clients share one look-up.
func (p *Pool) Profile(ctx context.Context, login backend.Login, settings backend.Settings) (*Profile, error) {
	key := profileKey{settings: settings}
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
	g := p.group(login)
	key.login, key.epoch, key.generation = g.key, g.epoch, p.generation
	p.mu.Unlock()

	profile, err := p.profiles.Get(ctx, key)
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

// loadProfile uses a look-up backend, which is free even when sessions hold all
// of theirs. A login that can open no more may still have one of those.
func (p *Pool) loadProfile(key profileKey) (profile *Profile, err error) {
	login := backend.Login{Database: key.login.database, User: key.login.user}
	acquire := func() (*Lease, error) {
		lease, err := p.Acquire(p.ctx, Lookup, login, key.settings)
		if isRefusal(err) {
			return p.Acquire(p.ctx, Replay, login, key.settings)
		}
		return lease, err
	}
	err = p.lookUp(p.ctx, acquire, key.settings, func(ctx context.Context, conn *backend.Conn) error {
		profile, err = readProfile(ctx, conn)
		return err
	})
	if e, refused := wire.Refusal(err); refused {
		return nil, backend.ExplainRights(e)
	}
	return profile, err
}

func readProfile(ctx context.Context, conn *backend.Conn) (*Profile, error) {
	rows, err := conn.Script(ctx, profileSQL)
	if err != nil {
		return nil, err
	}
	profile := &Profile{Params: conn.Params(), Version: conn.Version}
	timeouts := []*time.Duration{
		&profile.StatementTimeout, &profile.LockTimeout, &profile.IdleInTransactionTimeout, &profile.IdleSessionTimeout,
	}
	values := slices.Concat(rows...)
	if len(values) != len(timeouts)+1 {
		return nil, fmt.Errorf("got %d settings for a profile", len(values))
	}
	for i, timeout := range timeouts {
		if *timeout, err = backend.ParseDuration(values[i]); err != nil {
			return nil, err
		}
	}
	profile.SynchronousCommit = values[len(timeouts)]
	return profile, nil
}
