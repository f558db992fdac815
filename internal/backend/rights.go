package backend

import "pgcarpool/internal/wire"

// Hardened databases withhold system views from their roles. So the proxy's own queries call the functions behind
// those views, and of the catalog's tables they cannot do without only three.

// NeededTables and NeededFunctions are the objects in pg_catalog without which a role's login is refused.
const (
	NeededTables    = "pg_db_role_setting, pg_depend, pg_sequence"
	NeededFunctions = "current_setting, set_config, pg_show_all_settings, pg_get_object_address, pg_lock_status, pg_cursor, pg_prepared_statement"
)

// RightsSQL fails if the role lacks a right that sessions need. It runs nothing, and lifts the timeouts.
const RightsSQL = neutral + `SELECT FROM pg_catalog.pg_depend, pg_catalog.pg_sequence,
pg_catalog.set_config('', '', true), pg_catalog.current_setting('', true),
pg_catalog.pg_lock_status(), pg_catalog.pg_cursor(), pg_catalog.pg_prepared_statement() LIMIT 0`

// ExplainRights turns the server's denial of a table or function to one of the proxy's own queries into a FATAL
// error that says whose query it was. It returns any other error as it is.
func ExplainRights(e *wire.Error) *wire.Error {
	if routine(e) != "aclcheck_error" {
		return e
	}
	e = e.WithSeverity("FATAL")
	e.Detail = "pgcarpool needs this right for queries of its own, which run as the same role."
	e.Hint = "Grant SELECT on " + NeededTables + "; and EXECUTE on " + NeededFunctions + "."
	return e
}
