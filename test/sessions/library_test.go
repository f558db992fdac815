package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A client makes a library's setting on a backend that has not loaded that, and then moves to one that has.
func TestLibrarysSettingThatIsMadeBeforeItIsLoadedEndsNoSession(t *testing.T) {
	t.Parallel()
	const (
		name   = "pg_trgm.similarity_threshold"
		set    = "SET " + name + " = 0.5; "
		schema = "CREATE EXTENSION pg_trgm; CREATE TABLE t AS SELECT 'hello' s; GRANT ALL ON t TO app"
	)
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		for sql, isValid := range map[string]bool{
			set + "RESET " + name: true,
			set + "RESET ALL":     true,
			set + "SELECT set_config('" + name + "', nullif('', ''), false)":                        true,
			"DO $$BEGIN " + set + "RESET " + name + "; END$$":                                       true,
			"DO $$BEGIN " + set + "PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN NULL; END$$": true,
			"SET " + name + " = 'high'":                                                             false,
		} {
			t.Run("", func(t *testing.T) {
				s := stageWith(t, pg, schema)
				c, other, console := s.connect(t, asIs), s.proxied.Dial(t), s.console(t)
				both := func(sql string) { s.same(t, harness.Query(sql), c.direct.Query(sql), c.proxied.Query(sql)) }
				both(sql)
				console.MustQuery(t, "PAUSE") // which closes its backends
				console.MustQuery(t, "RESUME")
				other.MustQuery(t, "SELECT * FROM t WHERE s % 'help'")
				other.MustQuery(t, ";") // answered once its backend is free
				if both("TABLE t"); isValid {
					both("SELECT s % 'help', show_limit() FROM t")
				}
			})
		}
	})
}
