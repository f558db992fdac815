package sessions

import (
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A backend that hears of an ANALYZE at its mark reads the table anew in its next transaction. That is no reason for a sweep.
func TestAnalyzeCostsAnIdleBackendNoSweep(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, script{undisturbed: true}.server(t, install))
		c := s.proxied.Dial(t)
		sweepsAfter := func(ddl string) int {
			s.behind.Exec(t, ddl)
			time.Sleep(500 * time.Millisecond) // a mark's life
			before := s.probes(t, "tripped")
			for _, sql := range []string{"BEGIN", "SELECT set_config('lock_timeout', '0', true) WHERE false", "INSERT INTO keyless VALUES ('a')", "COMMIT", ";"} {
				c.MustQuery(t, sql)
			}
			return s.probes(t, "tripped") - before
		}
		harness.Eventually(t, "a transaction with no sweep", func() bool { return sweepsAfter("ANALYZE keyless") == 0 })

		if sweepsAfter("ALTER TABLE keyless ADD CHECK (set_config('work_mem', '4321', false) IS NOT NULL)") == 0 {
			t.Error("a new constraint cost no sweep")
		}
		expectValues(t, c, "SHOW work_mem", "4321kB")
		expectValues(t, s.proxied.Dial(t), "SHOW work_mem", "4MB")
	})
}

// A read in the extended protocol ends with a Sync, which the check must not share.
func TestFailedCheckFailsNoStatement(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, script{undisturbed: true}.server(t, install))
		c, admin := s.proxied.Dial(t), s.behind.As("postgres", "").Dial(t)
		admin.MustQuery(t, "BEGIN; LOCK keyless")
		harness.Must(t, c.Send(harness.Step{harness.Parse("", "TABLE keyless"), harness.Bind(""), harness.Execute(0), harness.Sync()}))
		harness.Eventually(t, "the read to wait", func() bool { return s.behind.Value(t, "SELECT count(*) FROM pg_locks WHERE NOT granted") != "0" })
		admin.MustQuery(t, "REVOKE EXECUTE ON FUNCTION pg_stat_get_xact_blocks_fetched FROM PUBLIC; COMMIT")
		if replies := c.Receive(); replies.Failed() {
			t.Error(replies)
		}
	})
}
