package merging

import (
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A default keeps its objects when their schema is renamed, and a statement's names find those of the schema that takes its place.
func TestMergedRowsFollowASwapOfSchemas(t *testing.T) {
	const objects = `CREATE SCHEMA %[1]s; CREATE SEQUENCE %[1]s.numbers START %[2]d000000;
		CREATE FUNCTION %[1]s.f() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN %[3]s; END$$;
		CREATE OPERATOR %[1]s.# (FUNCTION = %[4]s, LEFTARG = int, RIGHTARG = int); CREATE DOMAIN %[1]s.short AS varchar(%[2]d)`
	const timed = "left(to_char(now(), 'YYYY'), 1) || "
	eachNamed(t, map[string]struct{ column, value string }{
		"a sequence":             {"text DEFAULT " + timed + "nextval('api.numbers')", "DEFAULT"},
		"a sequence by itself":   {"bigint DEFAULT nextval('api.numbers')", "DEFAULT"},
		"a function":             {"text DEFAULT " + timed + "api.f()", "DEFAULT"},
		"an operator":            {"text DEFAULT " + timed + "(5 OPERATOR(api.#) 3)", "DEFAULT"},
		"a domain":               {"text DEFAULT " + timed + "'ab'::api.short", "DEFAULT"},
		"a domain's default":     {"numbered", "DEFAULT"},
		"a function on the path": {"text", "f()"},
	}, func(t *testing.T, c struct{ column, value string }) {
		t.Parallel()
		harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
			one, other := pg.NewTwins(t, fmt.Sprintf(objects, "api", 1, "'old'", "int4pl"), fmt.Sprintf(objects, "next", 2, "set_config('app.x', 'new', false)", "int4mi"),
				"CREATE DOMAIN numbered AS text DEFAULT "+timed+"(5 OPERATOR(api.#) 3)", "CREATE TABLE t (v "+c.column+")")
			s := bareStage(t, other, fewBackends...)
			direct, proxied := one.With("search_path", "public,api").Dial(t), s.proxied().With("search_path", "public,api").Dial(t)
			insert := "INSERT INTO t VALUES (" + c.value + ") RETURNING left(v::text, 3)" // without the last digits of a draw
			harness.Eventually(t, "a row to merge", func() bool { return s.proxy.Merges(t, func() { proxied.MustQuery(t, insert) }) })
			for _, db := range []harness.Target{one, other} {
				db.Exec(t, "ALTER SCHEMA api RENAME TO old; ALTER SCHEMA next RENAME TO api")
			}
			harness.Compare(t, direct, proxied, harness.Query(insert), harness.Query("SELECT current_setting('app.x', true)"))
		})
	})
}
