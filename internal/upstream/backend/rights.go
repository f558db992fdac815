package backend

import (
	"regexp"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Hardened databases withhold system views from their roles. So the proxy's own queries call the functions behind
// those views, and of the catalog's tables they cannot do without only three.

// These are the objects in pg_catalog without which a role's login is refused, each as a FROM clause would use it.
var (
	neededTables    = []string{"pg_db_role_setting", "pg_depend", "pg_sequence"}
	neededFunctions = []string{
		"current_setting('', true)", "set_config('', '', true)", "pg_show_all_settings()", "pg_get_object_address('', '{}', '{}')",
		"pg_lock_status()", "pg_cursor()", "pg_prepared_statement()", "pg_listening_channels()", "pg_advisory_unlock_all()", "setseed(0)",
	}
)

// NeededTables and NeededFunctions name those objects, with commas between them.
var (
	NeededTables    = strings.Join(neededTables, ", ")
	NeededFunctions = regexp.MustCompile(`\(.*?\)`).ReplaceAllString(strings.Join(neededFunctions, ", "), "")
)

// RightsSQL fails if the role lacks one of those rights. It returns no row, and lifts the timeouts. It opens a table, by
// currtid2, only to get the server's denial, since a login must not wait for a catalog's lock.
var RightsSQL = neutral + `SELECT FROM pg_catalog.unnest('{` + NeededTables + `}'::pg_catalog.text[]) name
WHERE CASE WHEN NOT pg_catalog.has_any_column_privilege(name, 'SELECT') THEN pg_catalog.currtid2(name, '(0,1)') IS NULL END;
SELECT FROM pg_catalog.` + strings.Join(neededFunctions, " UNION ALL SELECT FROM pg_catalog.") + " LIMIT 0" // a join would take milliseconds to plan

// MayRunBlocksSQL is true if the role may use DO.
const MayRunBlocksSQL = `CASE WHEN pg_catalog.to_regprocedure('pg_catalog.plpgsql_inline_handler(pg_catalog.internal)') IS NOT NULL
THEN pg_catalog.has_language_privilege('plpgsql', 'USAGE') END`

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
