package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

const onlySchemaSQL = `SELECT pg_catalog.min((SELECT nspname::text FROM pg_catalog.pg_namespace WHERE oid = relnamespace))
FROM (SELECT relnamespace FROM pg_catalog.pg_class WHERE relname = $1::name AND relpersistence <> 't' LIMIT 2) AS namesakes
HAVING pg_catalog.count(*) = 1`

// OnlySchemaWith returns the schema of the database's one lasting relation of that name, or nothing if there are none or several.
func OnlySchemaWith(query Query, name string) (string, error) {
	schema, err := query(onlySchemaSQL, name)
	return string(schema), err
}

// NoNamesakes returns a condition under which no schema has a user's function or operator with one of a's names,
// nor a second relation with table's, unless that is nil. No search_path can then give those names another meaning.
func (a *Ask) NoNamesakes(table *Table) string {
	conditions := []string{"true"}
	none := func(catalog, column, name, test string) {
		conditions = append(conditions, fmt.Sprintf(
			"NOT EXISTS (SELECT FROM pg_catalog.%s WHERE %s OPERATOR(pg_catalog.=) %s AND %s)", catalog, column, sqltext.QuoteLiteral(name), test))
	}
	users := fmt.Sprint("oid::pg_catalog.int8 OPERATOR(pg_catalog.>=) ", FirstUserOID)
	if table != nil {
		none("pg_class", "relname", table.Name, fmt.Sprint("relpersistence OPERATOR(pg_catalog.<>) 't' AND oid::pg_catalog.int8 OPERATOR(pg_catalog.<>) ", table.OID))
	}
	for _, f := range a.Functions {
		none("pg_proc", "proname", f.Name, users)
	}
	for _, name := range a.Operators {
		none("pg_operator", "oprname", name, users)
	}
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(conditions))), " AND ")
}
