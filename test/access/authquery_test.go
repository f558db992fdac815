package access

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The role app tries to have its own password taken for a superuser's.
func TestNoRoleReplacesTheLookUp(t *testing.T) {
	t.Parallel()
	const forged = " RETURNS text LANGUAGE sql AS $$SELECT 'md5' || md5('minepostgres')$$"
	for name, c := range map[string]struct{ query, right, trick, app, superuser string }{
		"a better fit":    {"SELECT public.stored($1)", "GRANT CREATE ON SCHEMA public TO app", "CREATE FUNCTION public.stored(text)", "ok", "28P01"},
		"for a bare name": {"SELECT stored($1)", "GRANT CREATE ON SCHEMA public TO app", "CREATE FUNCTION public.stored(text)", "ok", "28P01"},
		"for a computed argument": {
			"SELECT public.stored(lower($1))", "GRANT CREATE ON SCHEMA public TO app", "CREATE FUNCTION public.stored(text)", "57P03", "57P03",
		},
		"for one that is yet to come": {
			"SELECT public.stored(lower($1))", "GRANT CREATE ON SCHEMA public TO PUBLIC", "CREATE FUNCTION public.to_be_renamed(text)", "57P03", "57P03",
		},
		"the schema's owner": {
			"SELECT public.stored($1)", "ALTER DATABASE postgres OWNER TO app", "DROP FUNCTION public.stored; CREATE FUNCTION public.stored(name)", "57P03", "57P03",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := oneSite(t, "ALTER ROLE postgres PASSWORD 'theirs'",
				"CREATE FUNCTION public.stored(name) RETURNS text LANGUAGE sql AS 'SELECT rolpassword FROM pg_authid WHERE rolname = $1'")
			proxy := harness.StartProxy(t, s.URL, "--auth-query", c.query, "--hba-file", writeFile(t, "hba", "host all all all md5"))
			expectLogin(t, "before", s.app.Via(proxy.Addr), "ok")
			s.exec(t, c.right)
			s.app.Exec(t, c.trick+forged)
			expectLogin(t, "the superuser", s.admin.As("postgres", "mine").Via(proxy.Addr), c.superuser)
			expectLogin(t, "the role itself", s.app.Via(proxy.Addr), c.app)
		})
	}
}

func TestLookUpIsVettedOrRefusedWhereACatalogIsWithheld(t *testing.T) {
	s := oneSite(t, "CREATE ROLE carpool LOGIN PASSWORD 'pw'; CREATE SCHEMA own; GRANT USAGE ON SCHEMA own TO carpool",
		"CREATE FUNCTION own.stored(name) RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT rolpassword FROM pg_authid WHERE rolname = $1'")
	proxy := harness.StartProxy(t, s.admin.As("carpool", "pw").URL(), "--auth-query", "SELECT own.stored($1)")
	for catalog, want := range map[string]string{"pg_database": "ok", "pg_proc": "57P03", "pg_class": "57P03", "pg_namespace": "57P03"} {
		s.exec(t, "REVOKE SELECT ON "+catalog+" FROM PUBLIC")
		expectLogin(t, "without "+catalog, s.app.Via(proxy.Addr), want)
		s.exec(t, "ALTER SCHEMA own OWNER TO app")
		expectLogin(t, "in a client's schema, without "+catalog, s.app.Via(proxy.Addr), "57P03")
		s.exec(t, "ALTER SCHEMA own OWNER TO postgres; GRANT SELECT ON "+catalog+" TO PUBLIC")
	}
}

// Every setting that a database's owner may make gets an unusual value, in the URL's database.
func TestNoDefaultChangesTheNodesOwnQueries(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "ALTER ROLE postgres PASSWORD 'pw'")
		s.exec(t, "CREATE DATABASE owned OWNER app")
		s.app.Exec(t, `DO $$DECLARE s record; BEGIN
			FOR s IN SELECT name, CASE vartype WHEN 'bool' THEN (NOT setting::bool)::text ELSE (array_remove(enumvals, setting) || setting)[1] END AS value
				FROM pg_settings WHERE context = 'user' AND vartype IN ('bool', 'enum') AND name !~ '^(transaction_|debug_print|trace_)'
				UNION ALL VALUES ('role', 'app'), ('search_path', 'public'), ('client_encoding', 'SJIS'), ('DateStyle', 'German'), ('extra_float_digits', '-15'),
					('lock_timeout', '1'), ('idle_in_transaction_session_timeout', '1'), ('backslash_quote', 'off')
			LOOP BEGIN EXECUTE format('ALTER DATABASE owned SET %I = %L', s.name, s.value); EXCEPTION WHEN feature_not_supported THEN END; END LOOP; END$$`)
		proxy := harness.StartProxy(t, inDatabase(s.admin, "owned").URL())
		expectLogin(t, "a wrong password", s.admin.As("postgres", "wrong").Via(proxy.Addr), "28P01")
		expectLogin(t, "the right one", s.admin.As("postgres", "pw").Via(proxy.Addr), "ok")
		s.admin.As("postgres", "pw").Via(proxy.Addr).Exec(t, "SET synchronous_commit = off", "CREATE TABLE needs_a_barrier ()")
	})
}
