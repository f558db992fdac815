package auth

import (
	"context"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
)

// parseReplication reads the startup parameter. It refuses what it does not know, since host
// rules must see the same kind of connection as the server.
func parseReplication(value string) (backend.Replication, error) {
	if value == string(backend.Logical) {
		return backend.Logical, nil
	}
	switch strings.ToLower(value) {
	case "false", "f", "off", "no", "n", "0":
		return backend.NoReplication, nil
	case "true", "t", "on", "yes", "y", "1":
		return backend.Physical, nil
	}
	return backend.NoReplication, wire.Fatalf("22023", `invalid value for parameter "replication": "%s"`, value)
}

// replicationAuthority tries logins as replication connections, for which the database has rules of its own.
type replicationAuthority struct {
	stampedAuthority
	kind backend.Replication
}

func (r replicationAuthority) try(ctx context.Context, login backend.Login) (logins.Admission, error) {
	r.checks.WithLabelValues("login").Inc()
	method, err := r.db.TryReplication(ctx, login, r.kind)
	if err != nil {
		return orAsked(logins.Admission{}, err, login)
	}
	admission := logins.Admission{Method: method}
	if method == backend.Trust {
		admission.Identified, err = r.db.HasIdentRule(ctx, login, r.kind)
	}
	return admission, err
}
