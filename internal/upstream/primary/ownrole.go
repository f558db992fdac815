package primary

import (
	"context"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A restore may drop the proxy's own role and make it again. Its backends then go on as the dropped one, which has no rights.

// Replaced reports whether a role of the proxy's own backends has gone, and another can log in by its name. c must be one of those.
// While the role exists this needs no lock.
func (u *Upstream) Replaced(ctx context.Context, c *backend.Conn, role string) bool {
	ctx, cancel := context.WithTimeout(ctx, u.Config().ConnectTimeout)
	defer cancel()
	ask := func(sql, arg string) []string {
		rows, _ := c.QueryIfAllowed(ctx, sql, arg) // a lost backend fails the next check
		return slices.Concat(rows...)
	}
	return slices.Contains(ask("SELECT pg_catalog.pg_get_userbyid($1)", role), "unknown (OID="+role+")") &&
		slices.Contains(ask("SELECT rolcanlogin FROM pg_catalog.pg_roles WHERE pg_catalog.nameeq(rolname, $1)", u.Own().User), "t")
}
