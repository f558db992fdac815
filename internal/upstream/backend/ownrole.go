package backend

import (
	"context"
	"slices"
)

// A restore may drop the proxy's own role and make it again. Its backends then go on as the dropped one, which has no rights.

// Replaced reports whether a role of the proxy's own backends has gone, and another can log in by its name. c must be one of those.
// While the role exists this needs no lock.
func (d *Dialer) Replaced(ctx context.Context, c *Conn, role string) bool {
	ctx, cancel := context.WithTimeout(ctx, d.config.ConnectTimeout)
	defer cancel()
	ask := func(sql, arg string) []string {
		rows, _ := c.QueryIfAllowed(ctx, sql, arg) // a lost backend fails the next check
		return slices.Concat(rows...)
	}
	return slices.Contains(ask("SELECT pg_catalog.pg_get_userbyid($1)", role), "unknown (OID="+role+")") &&
		slices.Contains(ask("SELECT rolcanlogin FROM pg_catalog.pg_roles WHERE pg_catalog.nameeq(rolname, $1)", d.Own().User), "t")
}

// Role returns the OID of the role that c has logged in as.
func (c *Conn) Role() string { return c.Defaults.role }

// Database returns the OID of the database that c has logged in to.
func (c *Conn) Database() string { return c.Defaults.database }
