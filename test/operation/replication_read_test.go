package operation

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// No statement fits in ahead of these commits, so only the catalog tells a read from a skip.
func TestOnlyAProvedReadOnAReplicationConnectionSparesItsStandby(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s, _, logical := logicalSite(t, install, map[string]string{"synchronous_commit": "local", "synchronous_standby_names": "cdc", "autovacuum": "off"})
		s.direct.Exec(t, createSee, "SELECT see(1)", "CREATE VIEW seeing AS SELECT see(1)::text")
		reader := logical.Dial(t)
		for _, sql := range []string{"BEGIN; SELECT 1; COMMIT", "BEGIN; SELECT count(*) FROM seen; COMMIT; TABLE events"} {
			reader.MustQuery(t, sql)
		}
		for _, sql := range []string{"BEGIN; TABLE seeing; COMMIT", "BEGIN; SELECT add(); COMMIT"} {
			client, answer := logical.Dial(t), make(chan harness.Transcript, 1)
			go func() { answer <- client.Query(sql) }()
			harness.Eventually(t, "an answer", func() bool {
				s.direct.Exec(t, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
				return len(answer) > 0
			})
			wantCode(t, <-answer, "08007")
		}
	})
}
