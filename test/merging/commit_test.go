package merging

import (
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestInterruptedCommitIsUncertain stops a flush inside its commit, by waiting for
// a standby that never comes. Its rows are committed but not replicated, so no
// client may be told of success or of failure, and none may be sent again.
func TestInterruptedCommitIsUncertain(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{
			"synchronous_standby_names": "absent", "synchronous_commit": "local", "log_min_duration_statement": "0",
		}})
		for _, interrupt := range []string{"pg_cancel_backend", "pg_terminate_backend"} {
			t.Run(interrupt, func(t *testing.T) {
				s := newStage(t, pg, []string{"CREATE TABLE t (v int)"})
				target := s.proxied().With("synchronous_commit", "on").With("client_min_messages", "error")
				const insert = "INSERT INTO t VALUES ($1)"
				clients := s.gather(target, harness.Extended(insert, 1), harness.Extended(insert, 2), harness.Extended(insert, 3))
				harness.Eventually(t, "every row to be answered", func() bool {
					s.admin("SELECT " + interrupt + "(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
					return s.metrics().Inserts("uncertain") == len(clients)
				})
				for _, client := range clients {
					expect(t, client, "08007")
				}
				harness.Eventually(t, "each row to be stored once", func() bool {
					return s.admin("SELECT coalesce(string_agg(v::text, ' ' ORDER BY v), '') FROM t")[0] == "1 2 3"
				})
			})
		}
	})
}

// TestCancelledFlushesStoreNothingTwice cancels flushes at random moments. With
// statement logging on, the server can report such a cancel after the commit.
func TestCancelledFlushesStoreNothingTwice(t *testing.T) {
	t.Parallel()
	// Slow rows make sure that flushes are hit, even on one core.
	t.Run("slow rows", func(t *testing.T) {
		const insert = "INSERT INTO t (token, v) VALUES ($1, length(md5(repeat('x', 100000)))) RETURNING id"
		cancelFlushes(t, insert, "random() / 200", untilHit)
	})
	// With quick rows most cancels miss, but far more of the hits are near a commit.
	t.Run("quick rows", func(t *testing.T) { cancelFlushes(t, loadInsert, "0", 200) })
}

const untilHit = 0 // as a number of volleys

// cancelFlushes sends volleys of cancels, with pauses of so many seconds, until
// enough flushes are hit or the volleys are spent. Then it audits the load.
func cancelFlushes(t *testing.T, insert, pause string, volleys int) {
	eachStage(t, []string{loadTable}, func(t *testing.T, s *stage) {
		s.admin(fmt.Sprintf("ALTER DATABASE %s SET log_min_duration_statement = 0", s.direct.Database))
		l := s.startLoad(64, insert, s.proxied())
		volley := func() (enough bool) {
			for range 20 {
				s.admin(`SELECT pg_cancel_backend(pid), pg_sleep(` + pause + `) FROM pg_stat_activity
					WHERE datname = current_database() AND application_name = 'pgcarpool flush'`)
			}
			m := s.metrics() // an uncertain outcome ends its client
			return m.Flushes("rolled_back") >= 50 || m.Inserts("uncertain") >= 32
		}
		if volleys == untilHit {
			harness.Eventually(t, "flushes to be cancelled", volley)
		}
		for range volleys {
			if volley() {
				break
			}
		}
		l.finish("57014", "08007")
	})
}
