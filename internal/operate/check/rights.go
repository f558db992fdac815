package check

import (
	"context"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// lacksSQL lists each set of needed objects that some roles lack, after up to ten of those roles.
const lacksSQL = `
WITH needed AS (
	SELECT oid, relname AS name, true AS is_table FROM pg_catalog.pg_class
	WHERE relnamespace = 'pg_catalog'::pg_catalog.regnamespace AND relname = ANY (pg_catalog.string_to_array($1, ', '))
	UNION ALL
	SELECT oid, proname, false FROM pg_catalog.pg_proc
	WHERE pronamespace = 'pg_catalog'::pg_catalog.regnamespace AND proname = ANY (pg_catalog.string_to_array($2, ', '))
), lacks AS (
	SELECT rolname, pg_catalog.string_agg(DISTINCT name, ', ' ORDER BY name) AS objects FROM pg_catalog.pg_roles r, needed n
	WHERE rolcanlogin AND pg_catalog.has_database_privilege(r.oid, pg_catalog.current_database(), 'CONNECT')
		AND NOT CASE WHEN is_table THEN pg_catalog.has_table_privilege(r.oid, n.oid, 'SELECT')
			ELSE pg_catalog.has_function_privilege(r.oid, n.oid, 'EXECUTE') END
	GROUP BY rolname
)
SELECT pg_catalog.array_to_string((pg_catalog.array_agg(rolname ORDER BY rolname))[:10], ', ')
	|| CASE WHEN pg_catalog.count(*) > 10 THEN ' and others' ELSE '' END, objects
FROM lacks GROUP BY objects ORDER BY objects`

const rolesRights subject = "roles' rights"

// needs are the rights that clients' roles should have, and what follows without them. The warning takes a database and roles.
var needs = []struct{ tables, functions, warning string }{
	{tables: backend.NeededTables, functions: backend.NeededFunctions, warning: "logins to database %q by %s will be refused"},
	{
		tables: catalog.Tables, functions: "pg_is_other_temp_schema",
		warning: "nothing can be proved plain in database %q for %s, so each of their clients keeps a backend",
	},
}

// rights looks for roles that lack some. It only warns, as it cannot know which roles will have clients.
func rights(ctx context.Context, conn *backend.Conn, database string) (findings []Finding, err error) {
	for _, need := range needs {
		lacks, err := conn.Query(ctx, lacksSQL, need.tables, need.functions)
		if err != nil {
			return findings, err
		}
		for _, lack := range lacks {
			findings = append(findings, rolesRights.is(Warning, need.warning+"; there, grant the use of %s", database, lack[0], lack[1]))
		}
	}
	return findings, nil
}
