package merging

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The study takes three times study-wait. A machine that stalls may rightly end the crowd's patience too.
// A try on a new node follows that.
func TestCrowdOutwaitsASlowStudy(t *testing.T) {
	const clients, wait, sql = 200, 300 * time.Millisecond, "INSERT INTO t (k) VALUES ($1)"
	eachNamed(t, map[string]func(client int) harness.Step{
		"rows":   func(int) harness.Step { return harness.Query("INSERT INTO t (k) VALUES (1)") },
		"parses": func(int) harness.Step { return harness.Step{&pgproto3.Parse{Name: "s", Query: sql}, &pgproto3.Sync{}} },
		"rows of twenty forms": func(client int) harness.Step {
			return harness.Query(fmt.Sprintf("INSERT INTO t (k) VALUES (1) RETURNING k AS k%d", client%20))
		},
	}, func(t *testing.T, step func(int) harness.Step) {
		eachStage(t, []string{"CREATE TABLE t (k int)"}, func(t *testing.T, s *stage) {
			harness.Eventually(t, "a crowd that needs no backend of its own", func() bool {
				reads, held := s.watchCatalogReads("--max-backends", "4", "--study-wait", wait.String()), make(chan struct{})
				crowd := s.crowd(s.proxied(), clients).clients
				reads.held.Store(&held)
				for i, c := range crowd {
					harness.Must(t, c.Send(step(i)))
				}
				harness.Eventually(t, "a study", func() bool { return reads.count.Load() > 0 })
				time.Sleep(3 * wait)
				close(held)
				for _, c := range crowd {
					if replies := c.Receive(); replies.Failed() {
						t.Fatalf("a client got:\n%v", replies)
					}
				}
				m := s.metrics()
				return m.Sum("pgcarpool_session_leases_total")+m.Sum("pgcarpool_replay_seconds_count") < clients/10
			})
		})
	})
}
