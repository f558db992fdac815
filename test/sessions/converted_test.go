package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A backend that has served flushes in between is no new one, though the sessions know nothing of it any more.
func TestBackendThatHasFlushedIsNotTakenForNew(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, outside, other, own, shows string }{
		"it has shown DDL": {
			outside: `CREATE VIEW enter_acme AS SELECT set_config('app.novel', 'acme', false);
				CREATE FUNCTION enter(tenant text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('TABLE %I', 'enter_' || tenant); END$$`,
			other: "TABLE keyless", own: "SELECT enter('acme')", shows: "SHOW app.novel",
		},
		"it has had a temporary table": {
			other: "BEGIN; CREATE TEMP TABLE scratch (n int) ON COMMIT DROP; INSERT INTO scratch VALUES (1); COMMIT",
			own:   "SET temp_buffers = '16MB'", shows: "SHOW temp_buffers",
		},
		"it has loaded a library": {
			before: "SET plpgsql.mine = 'one'", other: "DO $$BEGIN END$$", own: "SELECT 2", shows: "SHOW plpgsql.mine",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
				s := quietStage(t, pg)
				role := s.behind.Database + "_single"
				pg.Admin().Exec(t, "CREATE ROLE "+role+" LOGIN CONNECTION LIMIT 1 IN ROLE app") // so one backend serves every use
				other, own, direct := s.proxied.As(role, "").Dial(t), s.proxied.As(role, "").Dial(t), s.direct.Dial(t)
				if c.before != "" {
					s.same(t, c.before, direct.Query(c.before), own.Query(c.before))
				}
				other.MustQuery(t, "TABLE keyless")
				if c.outside != "" {
					s.direct.Exec(t, c.outside)
					s.behind.Exec(t, c.outside)
				}
				other.MustQuery(t, c.other)
				harness.Eventually(t, "a row to merge", func() bool {
					other.MustQuery(t, "INSERT INTO keyless VALUES ('a')")
					return s.proxy.Metrics(t).Inserts("merged") > 0
				})
				for _, sql := range []string{c.own, c.shows} {
					s.same(t, sql, direct.Query(sql), own.Query(sql))
				}
			})
		})
	}
}
