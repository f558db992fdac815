package check

import (
	"context"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/session/options"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

// ownBackends tests the roles in own-backend, and says how many of their clients fit a node with so many backends.
func ownBackends(ctx context.Context, upstream *primary.Upstream, roles []string, backends int) (findings []Finding) {
	const s subject = "own-backend"
	if len(roles) == 0 {
		return nil
	}
	var rows [][]string
	err := visit(ctx, upstream, upstream.Own().Database, func(conn *backend.Conn) (err error) {
		rows, err = conn.Query(ctx, "SELECT rolname FROM pg_catalog.pg_roles WHERE rolcanlogin")
		return err
	})
	if err != nil {
		return []Finding{s.is(Warning, "not tested: %v", err)}
	}
	logins := slices.Concat(rows...)
	for _, role := range roles {
		if role == options.AllRoles {
			findings = append(findings, s.is(Warning, "* stands for all roles, so no write merges"))
		} else if !slices.Contains(logins, role) {
			findings = append(findings, s.is(Warning, "no role named %q may log in; give each role as its clients do, and not a group", role))
		}
	}
	return append(findings, s.is(OK, "a node with %d backends takes %d such clients, less its other pins", backends, pool.MostPins(backends)))
}
