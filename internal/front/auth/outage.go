package auth

import (
	"context"

	"github.com/pgcarpool/pgcarpool/internal/pg/password"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
)

// configured admits the proxy's own user to the console while no server can be asked, by the password that the node's settings give it.
type configured struct {
	secret   backend.Secret
	verifier password.Verifier
}

// configuredAuthority returns nil if they give none, or one that the database has refused.
func (r *realm) configuredAuthority(decoyKey string) authority {
	secret := r.db.ConfiguredSecret()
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

// inOutage returns who can judge a console login that is not remembered while there is no primary, or nil.
func (a *attempt) inOutage(user string) authority {
	r := a.realm
	own := user == r.db.Own().User
	if r.candidate != nil {
		if db, judges := r.candidate(own); judges {
			return stampedAuthority{liveAuthority: newLiveAuthority(db, r.live.query, nil, a.gate.log)}
		}
	}
	if own && r.db.Down() {
		return r.configuredAuthority(a.gate.decoyKey)
	}
	return nil
}
