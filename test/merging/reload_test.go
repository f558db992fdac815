package merging

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each write is its client's first after a reload, and comes before the node's next health check if the machine is quick.
func TestWritesFollowAReloadAtOnce(t *testing.T) {
	t.Parallel()
	const (
		values = "('01/02/2030 00:00', '-1 2:00')"
		row    = "INSERT INTO t VALUES " + values
		tail   = " RETURNING extract(epoch FROM at), extract(epoch FROM span)"
	)
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := newStage(t, harness.StartPostgres(t, localpg.Options{Install: install}), []string{"CREATE TABLE t (at timestamptz, span interval)"})
		for _, round := range []struct{ own, name, value, sql string }{
			{"", "TimeZone", "Asia/Tokyo", row},
			{"", "TimeZone", "America/Lima", row + ", " + values},
			{"", "DateStyle", "ISO, DMY", row},
			{"", "IntervalStyle", "sql_standard", row},
			{"SET TimeZone = 'Europe/Rome'", "TimeZone", "Africa/Cairo", row},
			{"SET TimeZone = 'Europe/Rome'", "DateStyle", "ISO, MDY", row},
		} {
			direct, proxied, sql := s.direct.Dial(t), s.proxied().Dial(t), round.sql+tail
			direct.MustQuery(t, round.own+";")
			proxied.MustQuery(t, round.own+";")
			merges := func() bool {
				before := s.metrics()
				proxied.MustQuery(t, sql)
				return s.metrics().Since(before).Inserts("merged") > 0
			}
			harness.Eventually(t, "a write to merge", merges)
			s.admin("ALTER SYSTEM SET " + round.name + " = '" + round.value + "'")
			s.admin("SELECT pg_reload_conf()")
			harness.Eventually(t, "a new backend to have the reload", func() bool { return s.direct.Value(t, "SHOW "+round.name) == round.value })
			if got, want := proxied.MustQuery(t, sql), direct.MustQuery(t, sql); !slices.Equal(got, want) {
				t.Errorf("%+v: got %v, want %v", round, got, want)
			}
			harness.Eventually(t, "writes to merge again", merges)
		}
	})
}
