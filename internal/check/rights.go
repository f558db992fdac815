package check

import (
	"cmp"
	"context"
	"strings"

	"pgcarpool/internal/backend"
)

const (
	databasesSQL = `SELECT datname FROM pg_catalog.pg_database WHERE datallowconn AND NOT datistemplate ORDER BY 1`

	// lacksSQL lists each set of needed objects that some roles lack, after up to ten of those roles.
	lacksSQL = `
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
)

// rights looks for roles whose logins would be refused. Rights on the catalog are each database's own, so it visits
// them all. It only warns, as it cannot know which roles and databases will have clients.
func rights(ctx context.Context, upstream *backend.Upstream) (findings []Finding) {
	const s subject = "roles' rights"
	databases, err := queryIn(ctx, upstream, upstream.Own().Database, databasesSQL)
	if err != nil {
		return []Finding{s.is(Warning, "not tested: %v", err)}
	}
	var untested []string
	var firstCause error
	for _, database := range databases {
		lacks, err := queryIn(ctx, upstream, database[0], lacksSQL, backend.NeededTables, backend.NeededFunctions)
		if err != nil {
			untested, firstCause = append(untested, database[0]), cmp.Or(firstCause, err)
		}
		for _, lack := range lacks {
			findings = append(findings, s.is(Warning, "logins to database %q by %s will be refused; there, grant the use of %s", database[0], lack[0], lack[1]))
		}
	}
	if firstCause != nil {
		findings = append(findings, s.is(Warning, "not tested in %s; in the first, %v", strings.Join(untested, ", "), firstCause))
	}
	if len(findings) == 0 {
		return []Finding{s.is(OK, "in every database, each role that may log in has what the proxy's own queries need")}
	}
	return findings
}

// queryIn runs a query as the upstream URL's user.
func queryIn(ctx context.Context, upstream *backend.Upstream, database, sql string, args ...string) ([][]string, error) {
	login := upstream.Own()
	login.Database = database
	conn, err := upstream.Dial(ctx, login, backend.Internal)
	if err != nil {
		return nil, err
	}
	defer conn.Quit()
	return conn.Query(ctx, sql, args...)
}
