package catalog_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestResetsAreFoundInAnyDefinition(t *testing.T) {
	const resets = "set_config('TimeZone', NULL, true)"
	code := func(body string) string {
		return "CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS $$BEGIN " + body + "; END$$"
	}
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		conn := pg.NewDatabase(t, `CREATE EXTENSION citext; CREATE DOMAIN positive int CHECK (VALUE > 0);
			CREATE TABLE t (id serial, a text DEFAULT current_setting('app.user', true) CHECK (a <> '')); CREATE VIEW v AS TABLE t;
			CREATE FUNCTION usual() RETURNS trigger LANGUAGE plpgsql SET search_path = public AS $$DECLARE n int DEFAULT 1;
			BEGIN UPDATE t SET a = 'reset_at'; INSERT INTO t DEFAULT VALUES; RAISE EXCEPTION 'no'; END$$`).Pgx(t).PgConn()
		run := func(sql string) { harness.Must(t, conn.Exec(t.Context(), sql).Close()) }
		ask := func(sql string, args ...string) (rows [][]string, err error) {
			var params [][]byte
			for _, arg := range args {
				params = append(params, []byte(arg))
			}
			var result *pgconn.Result
			if result = conn.ExecParams(t.Context(), sql, params, nil, nil, nil).Read(); result.Err == nil {
				rows = [][]string{{string(result.Rows[0][0]), string(result.Rows[0][1]), string(result.Rows[0][2])}}
			}
			return rows, result.Err
		}
		var last catalog.Resets
		expect := func(what string, found bool) {
			for range 2 { // the second rests on the first
				var err error
				if last, err = catalog.ReadResets(ask, last, plain.KnownExtensions()); err != nil || last.Found != found {
					t.Fatalf("%s: %+v, %v", what, last, err)
				}
			}
		}
		for _, ddl := range []string{
			code("RESET ALL"), code("SET LOCAL lock_timeout TO DEFAULT"), code("SET TIME ZONE /* again */ LOCAL"), code("PERFORM " + resets), code("EXECUTE 'SELECT'"),
			code(`PERFORM U&"set\005fconfig"('TimeZone', NULL, true)`), code("PERFORM reset_val FROM pg_settings"), code("NULL; EXCEPTION WHEN others THEN NULL"),
			"CREATE FUNCTION f() RETURNS int LANGUAGE sql SET DateStyle = 'default' RETURN 1",
			"CREATE FUNCTION f() RETURNS text RETURN " + resets, "CREATE FUNCTION f(a text = " + resets + ") RETURNS text RETURN a",
			"CREATE FUNCTION f(text, text, bool) RETURNS text LANGUAGE internal AS 'set_config_by_name'",
			"CREATE VIEW w AS SELECT reset_val FROM pg_settings", "ALTER TABLE t ALTER a SET DEFAULT " + resets, "ALTER TABLE t ADD CHECK (a <> " + resets + ")",
			"CREATE POLICY p ON t USING (a = " + resets + ")", "CREATE TRIGGER g BEFORE INSERT ON t WHEN (" + resets + " = '') EXECUTE FUNCTION usual()",
			"ALTER DOMAIN positive ADD CHECK (" + resets + " = '')", "CREATE DOMAIN zone text DEFAULT " + resets,
		} {
			expect("the usual code", false)
			run("BEGIN; " + ddl)
			expect(ddl, true)
			run("ROLLBACK")
		}
	})
}
