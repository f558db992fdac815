package sessions

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A crowd has made the plans that convoys share. Then a name gets a new meaning, and a newcomer must find that, as it would directly.
func TestSharedReadIsAsNew(t *testing.T) {
	const (
		reset = `DROP SCHEMA IF EXISTS app, play CASCADE; CREATE SCHEMA play AUTHORIZATION app; SET ROLE app; SET search_path = play;
CREATE TABLE r (id int PRIMARY KEY, a text); INSERT INTO r VALUES (1, 'old'), (2, 'Old');
CREATE FUNCTION f(numeric) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'old'; END$$;
CREATE FUNCTION reads(n int) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN PERFORM FROM r WHERE id = n; RETURN f(n); END$$;
RESET ROLE;`
		byKey    = "SELECT a FROM r WHERE id = $1"
		schema   = "CREATE SCHEMA app AUTHORIZATION app;"
		table    = "SET ROLE app; CREATE TABLE app.r AS SELECT 1 AS id, 'new' AS a"
		swap     = "SET ROLE app; ALTER TABLE r RENAME TO gone; "
		overload = "CREATE FUNCTION f(int) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'new'; END$$"
		enum     = "CREATE TYPE e AS ENUM ('x', 'y'); ALTER TABLE r ADD k e DEFAULT 'x'"
	)
	plays := []struct{ name, first, sql, change string }{
		{"table", schema, byKey, table},
		{"schema and table", "", byKey, schema + table},
		{"swap", "", byKey, swap + "CREATE TABLE r AS SELECT 1 AS id, 'new' AS a"},
		{"result", "", "SELECT * FROM r WHERE id = $1", "ALTER TABLE r ADD b int DEFAULT 7"},
		{"column's name", "", "SELECT * FROM r WHERE id = $1", "ALTER TABLE r RENAME a TO b"},
		{"parameter", "", byKey, "ALTER TABLE r ALTER id TYPE text USING '0' || id"},
		{"wider parameter", "", byKey, "ALTER TABLE r ALTER id TYPE bigint"},
		{"padded column", "", "SELECT id FROM r WHERE id = $1 AND a = 'old '", "ALTER TABLE r ALTER a TYPE char(5)"},
		{"column's place", "", byKey, "ALTER TABLE r RENAME a TO b; ALTER TABLE r ADD a text"},
		{"collation", "", byKey, `ALTER TABLE r ALTER a TYPE text COLLATE "POSIX"`},
		{"view", "", byKey, swap + "CREATE VIEW r AS SELECT 1 AS id, current_setting('transaction_read_only') AS a"},
		{"right", "ALTER TABLE r OWNER TO postgres; GRANT SELECT ON r TO app", byKey, "REVOKE SELECT ON r FROM app"},
		{"policy", "", byKey, "ALTER TABLE r ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"},
		{"label", enum, byKey + " AND k IS NOT DISTINCT FROM 'x'", "ALTER TYPE e RENAME VALUE 'x' TO 'z'"},
		{"type's name", "CREATE DOMAIN d AS int", "SELECT id::d FROM r WHERE id = $1", "ALTER DOMAIN d RENAME TO gone"},
		{"collation's name", `CREATE COLLATION c FROM "C"`, "SELECT a COLLATE c FROM r WHERE id = $1", "ALTER COLLATION c RENAME TO gone"},
		{"configuration's name", "CREATE TEXT SEARCH CONFIGURATION c (COPY = simple)", "SELECT to_tsvector('c', a) FROM r WHERE id = $1",
			"ALTER TEXT SEARCH CONFIGURATION c RENAME TO gone"},
		{"overload", "", "SELECT f(id) FROM r WHERE id = $1", overload},
		{"overload in a function", "", "SELECT reads($1)", overload},
		{"operator", "CREATE FUNCTION never(int, numeric) RETURNS bool LANGUAGE sql RETURN false", byKey + " AND id = id::numeric",
			"CREATE OPERATOR = (LEFTARG = int, RIGHTARG = numeric, FUNCTION = never)"},
		{"cast", "CREATE FUNCTION spell(int) RETURNS text IMMUTABLE LANGUAGE sql RETURN 'new'", "SELECT id::text FROM r WHERE id = $1",
			"CREATE CAST (int AS text) WITH FUNCTION spell(int)"},
	}
	eachRidingStage(t, nil, func(t *testing.T, s *stage) {
		play := func(db, server harness.Target, first, change string, step harness.Step, shared func() bool) harness.Transcript {
			admin, db := server.As("postgres", "").Dial(t), db.With("search_path", `"$user",play`)
			admin.MustQuery(t, reset+first)
			crowd, scout, newcomer := db.Dial(t), db.As("postgres", "").Dial(t), db.Dial(t)
			defer func() { admin.Close(); crowd.Close(); scout.Close(); newcomer.Close() }()
			for range 7 { // until the server has a generic plan
				crowd.Do(step)
			}
			harness.Eventually(t, "the crowd to ride: "+step.String(), func() bool { return !crowd.Do(step).Failed() && shared() })
			admin.MustQuery(t, change)
			if len(step) > 1 { // the node learns of the change on another backend
				scout.Do(harness.Query("BEGIN"), step, harness.Query("COMMIT"), harness.Query("SELECT 2"))
			}
			return newcomer.Do(step)
		}
		for _, p := range plays {
			sql := p.sql + " -- " + p.name // a form that has been refused would rest
			for _, step := range []harness.Step{
				harness.Extended(sql, 1), harness.Query(strings.ReplaceAll(sql, "$1", "1")), {harness.Parse("", sql), harness.DescribeStatement(""), harness.Sync()},
			} {
				before := s.reads(t, "merged")
				s.same(t, p.name, play(s.direct, s.direct, p.first, p.change, step, func() bool { return true }),
					play(s.proxied, s.behind, p.first, p.change, step, func() bool { return s.reads(t, "merged") > before }))
			}
		}
	})
}
