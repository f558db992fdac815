package sessions

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// catalogChange gives an expression another value, or an error, in a session that begins after it.
type catalogChange struct{ name, setup, expression, change string }

// path has one schema where it can, since the node has to ask less about such a path.
func (c catalogChange) path() string {
	if strings.Contains(c.change, "early.") {
		return "early,play"
	}
	return "play"
}

func (c catalogChange) isQuery() bool { return strings.HasPrefix(c.expression, "(SELECT") }

// swapped returns the commands that swap the names a and b. rename has a place for the old name and one for the new.
func swapped(rename string) string {
	return fmt.Sprintf(rename+";"+rename+";"+rename, "a", "c", "b", "a", "c", "b")
}

func function(signature, result string) string {
	return fmt.Sprintf("CREATE OR REPLACE FUNCTION %s RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN '%s'; END$$;", signature, result)
}

const (
	tablesAB  = "CREATE TABLE a (id int PRIMARY KEY, v text); CREATE TABLE b (LIKE a INCLUDING ALL); INSERT INTO a VALUES (1, 'a'); INSERT INTO b VALUES (1, 'b');"
	fromA     = "(SELECT v FROM a WHERE id = 1)"
	rolesAB   = "CREATE ROLE a; CREATE ROLE b"
	enumsAB   = "CREATE TYPE a AS ENUM ('x', 'y'); CREATE TYPE b AS ENUM ('y', 'x');"
	stemming  = "CREATE TEXT SEARCH CONFIGURATION a (COPY = simple); CREATE TEXT SEARCH CONFIGURATION b (COPY = english)"
	leaveCrew = "REVOKE crew FROM app"
)

var catalogChanges = []catalogChange{
	{"a function's body", function("a()", "old"), "a()", function("a()", "new")},
	{"a function's name", function("a()", "a") + function("b()", "b"), "a()", swapped("ALTER FUNCTION %s RENAME TO %s")},
	{"an overload", function("a(numeric)", "old"), "a(1)", function("a(int)", "new")},
	{"a function earlier on the path", function("a()", "old"), "a()", function("early.a()", "new")},
	{"the right to an inlined function", "CREATE FUNCTION a() RETURNS int LANGUAGE sql RETURN 1; REVOKE ALL ON FUNCTION a FROM PUBLIC; GRANT ALL ON FUNCTION a TO crew", "a()", leaveCrew},
	{"an operator", function("a(int, numeric)", "new"), "1 + 1.0", "CREATE OPERATOR + (LEFTARG = int, RIGHTARG = numeric, FUNCTION = a)"},
	{"a cast", enumsAB + function("spell(a)", "new"), "'x'::a", "CREATE CAST (a AS text) WITH FUNCTION spell(a)"},
	{"a table's name", tablesAB, fromA, swapped("ALTER TABLE %s RENAME TO %s")},
	{"a table earlier on the path", tablesAB, fromA, "CREATE TABLE early.a AS TABLE b"},
	{"a column's name", "CREATE TABLE r AS SELECT 1 AS id, 'a' AS a, 'b' AS b", "(SELECT a FROM r WHERE id = 1)", swapped("ALTER TABLE r RENAME %s TO %s")},
	{"a view", "CREATE VIEW a AS SELECT 1 AS id, 'old' AS v", fromA, "CREATE OR REPLACE VIEW a AS SELECT 1 AS id, 'new' AS v"},
	{"a sequence's name", "CREATE SEQUENCE a; CREATE SEQUENCE b START 1000000", "nextval('a') < 1000000", swapped("ALTER SEQUENCE %s RENAME TO %s")},
	{"a partition", "CREATE TABLE a (id int); CREATE TABLE b (id int) PARTITION BY LIST (id)", "pg_partition_root('a')", "ALTER TABLE b ATTACH PARTITION a DEFAULT"},
	{"a policy's role", tablesAB + "ALTER TABLE a ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON a TO crew USING (true)", fromA, leaveCrew},
	{"row security without a policy", tablesAB + "ALTER TABLE a ENABLE ROW LEVEL SECURITY; ALTER ROLE app BYPASSRLS", fromA, "ALTER ROLE app NOBYPASSRLS"},
	{"the right to a schema", "CREATE SCHEMA a; GRANT USAGE ON SCHEMA a TO crew; CREATE TABLE a.r AS SELECT 1 AS id", "(SELECT id FROM a.r WHERE id = 1)", leaveCrew},
	{"a label", "CREATE TYPE e AS ENUM ('a', 'b')", "'a'::e < 'b'", swapped("ALTER TYPE e RENAME VALUE '%s' TO '%s'")},
	{"a label in an array", "CREATE TYPE e AS ENUM ('a', 'b')", "'{a}'::e[]", swapped("ALTER TYPE e RENAME VALUE '%s' TO '%s'") + "; ALTER TYPE e RENAME VALUE 'a' TO 'c'"},
	{"a type's name", enumsAB, "'x'::a < 'y'", swapped("ALTER TYPE %s RENAME TO %s")},
	{"a domain's check", "CREATE DOMAIN a AS text", "'x'::a", "ALTER DOMAIN a ADD CHECK (VALUE <> 'x') NOT VALID"},
	{"a composite's field", "CREATE TYPE pair AS (a text, b text)", "('(1,2)'::pair).a", swapped("ALTER TYPE pair RENAME ATTRIBUTE %s TO %s")},
	{"a row type's field", "CREATE TABLE pair (a text, b text)", "(ROW('1', '2')::pair).a", swapped("ALTER TABLE pair RENAME %s TO %s")},
	{"a collation's name", `CREATE COLLATION a FROM "C"`, "'x' COLLATE a < 'y'", "ALTER COLLATION a RENAME TO b"},
	{"a configuration's name", stemming, "to_tsvector('a', 'cats')", swapped("ALTER TEXT SEARCH CONFIGURATION %s RENAME TO %s")},
	{"a configuration's mapping", stemming, "to_tsvector('a', 'cats')", "ALTER TEXT SEARCH CONFIGURATION a ALTER MAPPING FOR asciiword WITH english_stem"},
	{"a dictionary", "CREATE TEXT SEARCH DICTIONARY a (TEMPLATE = simple)", "ts_lexize('a', 'the')", "ALTER TEXT SEARCH DICTIONARY a (STOPWORDS = english)"},
	{"a role in a string", rolesAB, "('{a}'::regrole[])[1]::oid", swapped("ALTER ROLE %s RENAME TO %s")},
	{"a role in a right", rolesAB, "'a=r/a'::aclitem", "ALTER ROLE a RENAME TO c"},
	{"a schema in a string", "CREATE SCHEMA a", "'a'::regnamespace", "ALTER SCHEMA a RENAME TO b"},
	{"a function in a string", function("a()", "a") + function("b()", "b"), "'a'::regproc::oid", swapped("ALTER FUNCTION %s RENAME TO %s")},
	{"a type in a string", enumsAB, "'a'::regtype::oid", swapped("ALTER TYPE %s RENAME TO %s")},
	{"tables in a string", tablesAB, "'{a}'::regclass[]::oid[]", swapped("ALTER TABLE %s RENAME TO %s")},
}

// planPlace is where the expression stands, as {}.
type planPlace struct {
	name, setup, sql string
	bound            bool // its names are found once, when it is defined, so not every change shows
}

func (p planPlace) writes() bool { return strings.HasPrefix(p.sql, "INSERT") }

const (
	computes = "CREATE FUNCTION computed() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN {}; END$$"
	logs     = "INSERT INTO log (id) VALUES ($1) RETURNING v"
)

var planPlaces = []planPlace{
	{name: "a read", sql: "SELECT {} FROM one WHERE id = $1"},
	{name: "a read's function", setup: computes, sql: "SELECT computed() FROM one WHERE id = $1"},
	{name: "a view", setup: "CREATE VIEW shown AS SELECT id, {} AS v FROM one", sql: "SELECT v FROM shown WHERE id = $1", bound: true},
	{name: "a write", sql: "INSERT INTO log VALUES ($1, {}) RETURNING v"},
	{name: "a write's function", setup: computes, sql: "INSERT INTO log VALUES ($1, computed()) RETURNING v"},
	{name: "a default", setup: "ALTER TABLE log ALTER v SET DEFAULT {}", sql: logs, bound: true},
	{name: "a trigger", sql: logs, setup: `CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.v := {}; RETURN NEW; END$$;
		CREATE TRIGGER fill BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION fill()`},
}

const newCatalog = `DROP SCHEMA IF EXISTS early, play, a, b CASCADE; DROP ROLE IF EXISTS a, b, c; GRANT crew TO app; ALTER ROLE app NOBYPASSRLS;
CREATE SCHEMA early; CREATE SCHEMA play; GRANT USAGE ON SCHEMA early, play TO PUBLIC; SET search_path = play;
CREATE TABLE one AS SELECT 1 AS id; CREATE TABLE log (id int, v text);`

// planPath is a way for a statement to meet other clients' plans.
type planPath struct {
	name   string
	fits   func(planPlace) bool
	block  bool
	shared func(t *testing.T, s *stage) int // counts the statements that have gone that way
}

var planPaths = []planPath{
	{"lease", func(planPlace) bool { return true }, true, func(t *testing.T, s *stage) int { return s.shared(t, "guarded") }},
	{"convoy", func(p planPlace) bool { return !p.writes() }, false, func(t *testing.T, s *stage) int { return s.reads(t, "merged") }},
	{"flush", planPlace.writes, false, func(t *testing.T, s *stage) int { return s.gauge(t, "pgcarpool_inserts_total", `outcome="merged"`) }},
}

// Some clients make the plans of a statement, with an expression in its text, and again in some other place. Then one object changes, and new clients must get what they do directly.
func TestPlansFollowEveryKindOfChange(t *testing.T) {
	t.Parallel()
	const seed = 64
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		for i, path := range planPaths {
			t.Run(path.name, func(t *testing.T) {
				t.Parallel()
				pg := script{undisturbed: true}.server(t, install) // of its own, since roles belong to it
				s := stageWith(t, pg, "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC; ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO PUBLIC", allRide)
				pg.Admin().Exec(t, "CREATE ROLE crew")
				random := rand.New(rand.NewPCG(seed, uint64(install.Major*len(planPaths)+i)))
				for _, c := range catalogChanges {
					places := slices.DeleteFunc(slices.Clone(planPlaces), func(p planPlace) bool {
						return !path.fits(p) || p.name == "a default" && c.isQuery()
					})
					s.playChange(t, path, places[0], c, random.IntN(2) == 1)
					s.playChange(t, path, pick(random, places[1:]), c, random.IntN(2) == 1)
				}
				if path.shared(t, s) == 0 {
					t.Error("no statement took that path")
				}
			})
		}
	})
}

// playChange plays one. If busy, the older clients go on between the new ones' Parse and their run, and otherwise those are the first to meet the change.
func (s *stage) playChange(t *testing.T, path planPath, place planPlace, c catalogChange, busy bool) {
	what := c.name + " in " + place.name
	fill := strings.NewReplacer("{}", "("+c.expression+")::text").Replace
	sql := fill(place.sql) + " -- " + what     // a form that has been refused would rest
	if place.name == "a read" && c.isQuery() { // by itself it may be bare
		sql = strings.Replace(strings.Trim(c.expression, "()"), "id = 1", "id = $1", 1) + " -- " + what
	}
	admin := s.behind.As("postgres", "").Dial(t)
	defer admin.Close()
	admin.MustQuery(t, newCatalog+c.setup+";"+fill(place.setup))

	steps := []harness.Step{parseMessages(t, "B s 1 | E | S")}
	if path.block {
		steps = []harness.Step{harness.Query("BEGIN"), steps[0], harness.Query("COMMIT")}
	}
	var all []*harness.Client
	defer func() {
		for _, client := range all {
			client.Close()
		}
	}()
	connect := func(db harness.Target) (clients []*harness.Client, replies harness.Transcript) {
		for range 2 { // so that blocks need two backends, and a Parse renews the copy on only one
			client := db.With("search_path", c.path()).Dial(t)
			all, clients = append(all, client), append(clients, client)
			replies = append(replies, client.Do(harness.Step{harness.Parse("s", sql), harness.Sync()})...)
		}
		return clients, replies
	}
	run := func(clients []*harness.Client) (replies harness.Transcript) {
		for _, step := range steps {
			for _, client := range clients {
				replies = append(replies, client.Do(step)...)
			}
		}
		return replies
	}
	newcomers := func(db harness.Target, older []*harness.Client) harness.Transcript {
		clients, replies := connect(db)
		run(older) // which may keep their own plans
		return append(replies, run(clients)...)
	}

	before := newcomers(s.behind, nil)
	older, _ := connect(s.proxied)
	for range 8 { // until the server has a generic plan
		if replies := run(older); replies.Failed() {
			t.Fatalf("%s fails before its change: %v", what, replies)
		}
	}
	if admin.MustQuery(t, c.change); !busy {
		older = nil
	}
	got, want := newcomers(s.proxied, older), newcomers(s.behind, nil)
	if s.same(t, what, want, got); before.Failed() || !place.bound && slices.Equal(before, want) {
		t.Errorf("%s does not show its change: %v", what, before)
	}
}
