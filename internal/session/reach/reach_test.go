package reach_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/session/reach"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/wire"
	"pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const schema = `
CREATE FUNCTION pure(int) RETURNS int LANGUAGE sql RETURN $1 + 1;
CREATE FUNCTION tenant() RETURNS text LANGUAGE sql AS $$SELECT set_config('app.tenant', '7', false)$$;
CREATE FUNCTION outer_call() RETURNS void LANGUAGE plpgsql AS $$BEGIN PERFORM tenant(); PERFORM outer_call(); END$$;
CREATE FUNCTION any_setting(n text) RETURNS text LANGUAGE sql AS $$SELECT set_config(n, '7', false)$$;
CREATE TABLE plain (a int);
CREATE TABLE keyed (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, a int);
CREATE TABLE log (id serial);
CREATE TABLE child (parent int REFERENCES keyed ON DELETE CASCADE);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log DEFAULT VALUES; RETURN NULL; END$$;
CREATE TRIGGER audit AFTER DELETE ON child FOR EACH ROW EXECUTE FUNCTION audit();
CREATE VIEW locking AS SELECT pg_try_advisory_lock(1);
CREATE VIEW above AS SELECT * FROM locking;
CREATE VIEW writable AS SELECT * FROM log`

func asker(t *testing.T, db harness.Target) reach.Ask {
	conn := db.Pgx(t).PgConn()
	return func(sql string, args ...string) (rows [][]string, err error) {
		if len(args) > 0 {
			sql = strings.Replace(sql, "$1", sqltext.QuoteLiteral(args[0]), 1)
		}
		results, err := conn.Exec(t.Context(), strings.Join(append(reach.Shield(), sql), ";")).ReadAll()
		for _, result := range results {
			for _, values := range result.Rows {
				row := make([]string, len(values))
				for i, v := range values {
					row[i] = string(v)
				}
				rows = append(rows, row)
			}
		}
		return rows, err
	}
}

func footprint(sql string) *classify.Footprint {
	var s classify.Summary
	s.Classify([]byte(sql), sqltext.Dialect{StandardStrings: true})
	return &s.Footprint
}

func resolve(c *reach.Catalog, sql string) *reach.Reach {
	var r reach.Reach
	c.Resolve(footprint(sql), &r)
	return &r
}

func TestResolve(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		c := reach.NewCatalog()
		harness.Must(t, c.Refresh(asker(t, pg.NewDatabase(t, schema))))
		for _, want := range []struct {
			sql       string
			effects   classify.Effects
			settings  string
			sequences int
		}{
			{sql: "SELECT pure(a), now() FROM keyed, child"},
			{sql: "INSERT INTO plain VALUES (1)"},
			{sql: "UPDATE log SET id = 1"},
			{sql: "UPDATE log SET id = DEFAULT", sequences: 1},
			{sql: "INSERT INTO writable DEFAULT VALUES", sequences: 1},
			{sql: "DELETE FROM keyed", sequences: 1},
			{sql: "INSERT INTO keyed (a) VALUES (nextval('log_id_seq'))", sequences: 2},
			{sql: "SELECT outer_call()", settings: "app.tenant"},
			{sql: "SELECT any_setting('a.b')", effects: classify.Opaque},
			{sql: "TABLE above", effects: classify.Holds},
		} {
			got := resolve(c, want.sql)
			if got.Effects != want.effects || strings.Join(got.Settings, " ") != want.settings || len(got.Sequences) != want.sequences {
				t.Errorf("%s: got %+v", want.sql, got)
			}
		}
	})
}

func TestVerifySeesAReplacedFunction(t *testing.T) {
	db := harness.Newest(t).NewDatabase(t, schema)
	ask, call, c := asker(t, db), footprint("SELECT pure(a) FROM keyed"), reach.NewCatalog()
	var watch reach.Watch
	harness.Must(t, c.Verify(ask, call, &watch))
	if !watch.Covers(call) || c.Unvetted(call) {
		t.Error("what has just been verified needs verifying")
	}
	if other := footprint("SELECT never_met()"); watch.Covers(other) || !c.Unvetted(other) {
		t.Error("a new name needs no verifying")
	}

	reading := c.Reading()
	db.Exec(t, `CREATE TEMP TABLE keyed (id serial CHECK (id > 0)); ANALYZE; TRUNCATE public.keyed CASCADE;
		CREATE FUNCTION unused() RETURNS void LANGUAGE sql AS 'SET app.y = 1'`)
	watch.Trip()
	if harness.Must(t, c.Verify(ask, call, &watch)); c.Reading() != reading {
		t.Error("the catalog was read again for changes that the statement does not reach")
	}

	db.Exec(t, "CREATE OR REPLACE FUNCTION pure(int) RETURNS int LANGUAGE sql AS 'SET app.x = 1; SELECT 1'")
	if watch.Trip(); watch.Covers(call) {
		t.Error("a tripped watch covers a call")
	}
	harness.Must(t, c.Verify(ask, call, &watch))
	if got := resolve(c, "SELECT pure(1)"); !slices.Equal(got.Settings, []string{"app.x"}) {
		t.Errorf("got %+v", got)
	}
}

func TestWatchIsQuietUntilADefinitionIsRead(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, schema)
		backend := db.Dial(t)
		quietAfter := func(sql string) bool {
			for _, arming := range new(reach.Watch).Arm() {
				backend.MustQuery(t, arming)
			}
			backend.MustQuery(t, sql)
			return backend.MustQuery(t, "SELECT EXISTS ("+reach.QuietSQL+")")[0] == "t"
		}
		const work = "INSERT INTO keyed (a) VALUES (pure(1))"
		for _, ddl := range []string{
			"CREATE OR REPLACE FUNCTION pure(int) RETURNS int LANGUAGE sql RETURN 2",
			"ALTER TABLE keyed ADD CHECK (a > 0)",
		} {
			harness.Eventually(t, "a quiet backend", func() bool { return quietAfter(work) })
			if db.Exec(t, ddl); quietAfter(work) {
				t.Errorf("quiet after %s", ddl)
			}
		}
		if backend.MustQuery(t, "SET track_counts = off"); quietAfter("SELECT") {
			t.Error("quiet although nothing is counted")
		}
	})
}

func TestFailedRefresh(t *testing.T) {
	c := reach.NewCatalog()
	harness.Must(t, c.Refresh(asker(t, harness.Newest(t).NewDatabase(t, schema))))
	failing := func(code string) reach.Ask {
		return func(string, ...string) ([][]string, error) { return nil, wire.Errorf(code, "no") }
	}
	if err := c.Refresh(failing("57014")); err == nil || len(resolve(c, "SELECT tenant()").Settings) != 1 {
		t.Errorf("a cancelled check gave %v, and must leave what was known", err)
	}
	if err := c.Refresh(failing("42501")); !errors.Is(err, reach.ErrForbidden) || len(resolve(c, "SELECT tenant()").Settings) != 1 {
		t.Errorf("a forbidden check gave %v, and must leave what other roles know", err)
	}
}
