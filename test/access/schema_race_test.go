package access

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Job queues install themselves like this. The loser's backend has cached that the schema is absent, and
// PostgreSQL corrects that only on a connection that has yet to run any DDL.
func TestReplicasRaceToCreateASchemaOnBackendsThatHaveRunDDL(t *testing.T) {
	const (
		lock   = "BEGIN; SELECT to_regclass('jobs.version'); SELECT pg_advisory_xact_lock(1)"
		create = "CREATE SCHEMA IF NOT EXISTS jobs"
	)
	eachSite(t, func(t *testing.T, s site) {
		proxied := s.admin.Via(harness.StartProxy(t, s.URL).Addr)
		race := func(loser *harness.Client, first string, rest ...harness.Step) string {
			winner := s.admin.Dial(t)
			winner.MustQuery(t, "DROP SCHEMA IF EXISTS jobs")
			winner.MustQuery(t, lock)
			harness.Must(t, loser.Send(harness.Query(first)))
			harness.Eventually(t, "the loser to wait", func() bool {
				return s.admin.Value(t, "SELECT count(*) FROM pg_locks WHERE NOT granted") == "1"
			})
			winner.MustQuery(t, create+"; COMMIT")
			return append(loser.Receive(), loser.Do(rest...)...).String()
		}
		for _, c := range []struct {
			first string
			rest  []harness.Step
		}{
			{lock + "; " + create + "; COMMIT; SELECT misspelt", nil},
			{lock, []harness.Step{harness.Query(create), harness.Query("COMMIT")}},
			{lock, []harness.Step{harness.Extended(create), harness.Query("COMMIT")}},
		} {
			proxied.Exec(t, "DROP TABLE IF EXISTS absent")
			expect(t, c.first, race(proxied.Dial(t), c.first, c.rest...), race(s.admin.Dial(t), c.first, c.rest...))
		}
	})
}
