package catalog

import "github.com/pgcarpool/pgcarpool/internal/upstream/backend"

// Query runs LeavePathSQL, and in the same transaction a statement that takes one text parameter and returns one value.
// The value is nil if no row came back.
type Query func(sql, param string) ([]byte, error)

// LeavePathSQL sets the client's search_path aside, since any role may have put a namesake of what is built in there.
// The server then also prints every other name with its schema.
const LeavePathSQL = `SELECT WHERE pg_catalog.concat(pg_catalog.set_config('pgcarpool.path', pg_catalog.current_setting('search_path'), true),
  ` + toOwnPath + `) IS NULL`

const toOwnPath = `pg_catalog.set_config('search_path', '` + backend.OwnPath + `', true)`

// asClient returns the text of an expression that is computed under the client's search_path, though not parsed under it.
func asClient(expression string) string {
	return "((ARRAY[set_config('search_path', current_setting('pgcarpool.path'), true), (" + expression + ")::text, " + toOwnPath + "])[2])"
}
