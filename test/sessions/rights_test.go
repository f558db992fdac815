package sessions

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// hardenedStage is a quiet stage on whose twins a superuser has run sql.
func hardenedStage(sql string) stageMaker {
	return func(t *testing.T, pg *harness.Postgres, args ...string) *stage {
		s := quietStage(t, pg, args...)
		for _, db := range []harness.Target{s.direct, s.behind} {
			db.As(pg.Admin().User, "").Exec(t, sql)
		}
		return s
	}
}

func TestHardenedCatalog(t *testing.T) {
	t.Parallel()
	ordinary := readScripts(t, "testdata/hardened.txt")[0].lines
	for name, c := range map[string]struct {
		sql  string
		more []line
		args []string
	}{
		"system views, roles and databases": {
			`REVOKE ALL ON pg_settings, pg_roles, pg_user, pg_database, pg_locks, pg_cursors, pg_prepared_statements,
				pg_stat_activity, pg_auth_members, pg_tablespace FROM PUBLIC`,
			lines("+ INSERT INTO t (k) VALUES (3)", "SELECT lastval() + 0", "d: SELECT set_secret('new')", "d: SHOW app.secret"), nil,
		},
		"all tables but three": {
			`REVOKE ALL ON ALL TABLES IN SCHEMA pg_catalog FROM PUBLIC; GRANT SELECT ON pg_db_role_setting, pg_depend, pg_sequence TO PUBLIC`,
			lines("INSERT INTO t (k) VALUES (3)", "SELECT lastval()", "SELECT lastval() + currval('t_id_seq')"),
			[]string{"--unproved-code", "share"},
		},
		"functions' sources, from another role": {
			`REVOKE ALL ON pg_proc FROM PUBLIC; GRANT SELECT ON pg_proc TO app`,
			lines("outside CREATE FUNCTION novel() RETURNS text RETURN set_config('app.novel', 'mine', false)",
				"b: SELECT novel()",
				"d: SELECT novel()", "d: SHOW app.novel"), nil,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
				play(t, hardenedStage(c.sql)(t, pg, c.args...), slices.Concat(ordinary, c.more), true)
			})
		})
	}
}

// Nothing but a definition names these settings before they are made.
func TestClosedCatalogLosesNoSettingOfAFunction(t *testing.T) {
	t.Parallel()
	script := lines(
		"outside CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int)",
		"outside CREATE FUNCTION novel() RETURNS text LANGUAGE sql AS $$SELECT set_config('app.novel', 'mine', false)$$",
		"SELECT novel()", "b: SELECT current_setting('app.' || 'novel', true)", "SHOW app.novel",
		"outside CREATE OR REPLACE FUNCTION novel() RETURNS text RETURN set_config('app.newer', 'mine', false)",
		"SELECT novel()", "SHOW app.newer",
		"outside CREATE FUNCTION counted() RETURNS bigint RETURN (SELECT count(*) FROM keyless)",
		"outside CREATE TABLE typed (n int); GRANT ALL ON typed TO PUBLIC",
		"outside CREATE FUNCTION blank() RETURNS typed RETURN ROW(0)::typed",
		"outside CREATE FUNCTION blanks() RETURNS typed[] RETURN '{(0)}'::typed[]",
		"outside CREATE FUNCTION none_typed() RETURNS SETOF typed LANGUAGE plpgsql AS $$BEGIN SET app.typed = 'mine'; END$$",
		"SELECT count(*) FROM none_typed()", "SHOW app.typed",
		"c: BEGIN", "c: LOCK keyless, typed",
		"outside CREATE OR REPLACE FUNCTION novel() RETURNS text LANGUAGE plpgsql AS $$BEGIN SET app.newest = 'mine'; RETURN ''; END$$",
		"SELECT novel()", "SHOW app.newest")
	for name, sql := range map[string]string{
		"pg_cast":    "REVOKE ALL ON pg_cast FROM PUBLIC",
		"pg_trigger": "REVOKE ALL ON pg_trigger FROM PUBLIC",
		"pg_proc":    "REVOKE ALL ON pg_proc FROM PUBLIC",
		"all":        "REVOKE ALL ON ALL TABLES IN SCHEMA pg_catalog FROM PUBLIC; GRANT SELECT ON pg_db_role_setting, pg_depend, pg_sequence TO PUBLIC",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
				play(t, hardenedStage(sql)(t, pg), script, true)
			})
		})
	}
}

func TestLoginNamesAMissingRight(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		createRoles(t, pg)
		proxy := harness.StartProxy(t, pg.URL)
		for _, object := range []string{
			"TABLE pg_db_role_setting", "TABLE pg_depend", "TABLE pg_sequence",
			"FUNCTION current_setting(text)", "FUNCTION current_setting(text, bool)",
			"FUNCTION set_config", "FUNCTION pg_show_all_settings", "FUNCTION pg_lock_status", "FUNCTION pg_cursor",
			"FUNCTION pg_prepared_statement",
		} {
			db := pg.NewDatabase(t, "REVOKE ALL ON "+object+" FROM PUBLIC")
			name, _, _ := strings.Cut(strings.Fields(object)[1], "(")
			_, err := pgconn.Connect(t.Context(), db.As("app", "").Via(proxy.Addr).URL())
			e, ok := errors.AsType[*pgconn.PgError](err)
			if !ok || e.Code != "42501" || !strings.HasSuffix(e.Message, name) || !strings.Contains(e.Hint, name) {
				t.Errorf("without %s: %v", object, err)
			}
			harness.Eventually(t, "the log to name "+name, func() bool {
				return regexp.MustCompile(`login refused.*` + db.Database + `.*` + name).MatchString(proxy.Log(t))
			})
		}
	})
}

func lines(rows ...string) (script []line) {
	for _, row := range rows {
		script = append(script, parseLine("line", row))
	}
	return script
}

func TestCommitUnderARoleThatMayNotSeeLocks(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, "REVOKE ALL ON FUNCTION pg_lock_status FROM PUBLIC; CREATE TABLE history (k int PRIMARY KEY); GRANT ALL ON history TO PUBLIC")
		c := db.Via(quietStage(t, pg).proxy.Addr).Dial(t)
		for _, work := range []string{"INSERT INTO history VALUES (1)", "INSERT INTO history VALUES (1) ON CONFLICT DO NOTHING", "TABLE history"} {
			for _, sql := range []string{"BEGIN", "SET LOCAL ROLE pg_monitor", work, "COMMIT"} {
				c.MustQuery(t, sql)
			}
		}
		expectValues(t, c, "TABLE history", "1")
	})
}

// The login has none of its roles' rights, as PostgREST's has not.
func TestValueThatOnlyALocalRoleMayReadFollowsItsClient(t *testing.T) {
	eachLoneNode(t, func(t *testing.T, s *stage, pg *harness.Postgres) {
		pg.Admin().Exec(t, "CREATE ROLE gate LOGIN NOINHERIT IN ROLE other")
		c := s.proxied.As("gate", "").Dial(t)
		for _, value := range []string{"100", "101"} {
			c.MustQuery(t, "BEGIN; SELECT set_config('role', 'other', true); SELECT nextval('spare'); COMMIT")
			expectEnding(t, c.Query("SELECT currval('spare')"), "42501", "I")
			expectValues(t, c, "BEGIN; SET LOCAL ROLE other; SELECT currval('spare'); SELECT lastval(); COMMIT", value, value)
		}
	})
}
