package auth

import (
	"context"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
)

// maxReplicationTrials keeps strangers from taking the server's few WAL senders.
const maxReplicationTrials = 1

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
	kind   backend.Replication
	trials chan struct{} // one element for each trial under way
}

func (r replicationAuthority) try(ctx context.Context, login backend.Login) (logins.Admission, error) {
	select {
	case r.trials <- struct{}{}:
		defer func() { <-r.trials }()
	case <-ctx.Done():
		return logins.Admission{}, ctx.Err()
	}
	r.checks.WithLabelValues("login").Inc()
	conn, end, err := r.db.OpenReplication(ctx, login, r.kind, nil)
	if err != nil {
		return orAsked(logins.Admission{}, err, login)
	}
	conn.Quit()
	end()
	admission := logins.Admission{Method: conn.Method}
	if conn.Method == backend.Trust {
		admission.Identified, err = r.db.HasIdentRule(ctx)
	}
	return admission, err
}
