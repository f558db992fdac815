package backend

import (
	"strings"

	"pgcarpool/internal/pg/wire"
)

// Hardened databases withhold system views from their roles. So the proxy's own queries call the functions behind
// those views, and of the catalog's tables they cannot do without only three.

// needed lists the objects in pg_catalog without which a role's login is refused, each as a FROM clause would use it.
var needed = []string{
	"pg_db_role_setting", "pg_depend", "pg_sequence",
	"current_setting('', true)", "set_config('', '', true)", "pg_show_all_settings()", "pg_get_object_address('', '{}', '{}')",
	"pg_lock_status()", "pg_cursor()", "pg_prepared_statement()", "pg_listening_channels()", "pg_advisory_unlock_all()", "setseed(0)",
}

// NeededTables and NeededFunctions name those objects, with commas between them.
var (
	NeededTables    = neededNames(false)
	NeededFunctions = neededNames(true)
)

// RightsSQL fails if the role lacks one of those rights. It runs nothing, and lifts the timeouts.
var RightsSQL = neutral + "SELECT FROM pg_catalog." + strings.Join(needed, ", pg_catalog.") + " LIMIT 0"

func neededNames(functions bool) string {
	var names []string
	for _, use := range needed {
		if name, _, isFunction := strings.Cut(use, "("); isFunction == functions {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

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
