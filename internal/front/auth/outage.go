package auth

import (
	"context"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// configured admits the proxy's own user to the console while no server can be asked, by the password that the node's settings give it.
type configured struct {
	secret   backend.Secret
	verifier password.Verifier
}

// configuredAuthority returns nil if they give none, or one that the database has refused.
func (r *realm) configuredAuthority(secret backend.Secret, decoyKey string) authority {
	if refused := r.ownRefused.Load(); secret.IsZero() || refused != nil && *refused == secret {
		return nil
	}
	return configured{secret, password.Decoy([]byte(decoyKey), r.db.Own().User, 0).Of(secret)}
}

func (configured) try(context.Context, backend.Login) (logins.Admission, error) {
	return logins.Admission{Method: backend.SCRAM}, nil
}

func (c configured) lookUp(context.Context, string) (storedPassword, error) {
	return storedPassword{available: true, recalled: true, entry: entry{verifier: c.verifier, needed: true}}, nil
}

// passwordless is a host that may have a withdrawn password, and so admits only clients that need none.
type passwordless struct{ authority }

func (p passwordless) try(ctx context.Context, login backend.Login) (logins.Admission, error) {
	if !login.Secret.IsZero() {
		return logins.Admission{}, errUnchecked
	}
	return p.authority.try(ctx, login)
}

// inOutage returns who can judge a console login that is not remembered while there is no primary, or nil.
// A host that may be stale judges only the proxy's own user, and a password only if it has the one in the node's settings.
func (a *attempt) inOutage(ctx context.Context, user string) authority {
	r := a.realm
	own := user == r.db.Own().User
	var host pool.Candidate
	var byHost authority
	if r.candidate != nil {
		var found bool
		if host, found = r.candidate(own); found {
			byHost = stampedAuthority{liveAuthority: newLiveAuthority(host, r.live.query, nil, a.gate.log)}
		}
	}
	if host.Latest && byHost != nil || !own || !r.db.Down() {
		return byHost
	}
	login := backend.Login{Database: r.db.Home(), User: user, Secret: r.db.ConfiguredSecret(ctx)}
	bySettings := r.configuredAuthority(login.Secret, a.gate.decoyKey)
	if byHost == nil {
		return bySettings
	}
	admission, err := host.Verify(ctx, login, logins.Stamp{})
	switch trusts := admission.Method == backend.Trust; {
	case err == nil && trusts && !host.Behind, err == nil && !trusts && bySettings != nil: // or nobody could send USE
		return byHost
	case bySettings != nil:
		return bySettings
	}
	return passwordless{byHost}
}
