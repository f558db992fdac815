package backend

import (
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
)

// A role's first default may come and go during a login, which leaves nothing in the catalog. But the backend knows where
// each of its settings is from, unless that is a custom one.

// startedWithSQL gives the names of the defaults that a backend has started with, and its first role. It first undoes Alike, which hides some.
const startedWithSQL = `SELECT CASE WHEN pg_catalog.concat(pg_catalog.set_config('search_path', NULL, true), pg_catalog.set_config('client_encoding', NULL, true),
  pg_catalog.set_config('statement_timeout', NULL, true), pg_catalog.set_config('lock_timeout', NULL, true)) IS NOT NULL
THEN (SELECT pg_catalog.string_agg(name, ' ') FROM pg_catalog.pg_show_all_settings() WHERE source IN ('global', 'database', 'user', 'database user')) END,
pg_catalog.set_config('role', NULL, true)`

// noteStrays takes the row of startedWithSQL.
func (d *Defaults) noteStrays(row []string, startup settings.Startup) {
	names := strings.Fields(row[0])
	if _, given := startup.Settings().Get(settings.Role); row[1] != "none" && !given && !startup.HasSwitches() {
		names = append(names, settings.Role)
	}
	d.strays = slices.ContainsFunc(names, func(name string) bool {
		_, set := d.set.Get(name)
		return !set
	})
}

// HasStrayDefault reports whether c has started with a default that was gone when it read them.
func (c *Conn) HasStrayDefault() bool { return c.Defaults.strays }
