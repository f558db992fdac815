package pool_test

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func pause(t *testing.T, p *pool.Pool) error {
	_, err := p.Pause(t.Context())
	return err
}

// A look-up has just opened a second backend of the node's own, which no health check has named yet.
func TestPauseKeepsTheBackendByWhichOthersCountTheNode(t *testing.T) {
	t.Parallel()
	pg := harness.StartPostgres(t, localpg.Options{})
	p, _, _ := startOn(t, pg, 24)
	watcher := pg.Admin().Dial(t)
	count := func(condition string) int {
		return len(watcher.MustQuery(t, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'client backend' AND "+condition))
	}
	const named = "application_name LIKE 'pgcarpool node %'"
	harness.Eventually(t, "the node to show", func() bool { return count(named) > 0 })

	watcher.MustQuery(t, "SELECT pg_advisory_lock(1)")
	looked := make(chan error, 2)
	for i := range cap(looked) {
		go func() {
			_, err := p.QueryOwn(t.Context(), "SELECT pg_advisory_xact_lock_shared(1)")
			looked <- err
		}()
		harness.Eventually(t, "a look-up to wait", func() bool { return count("wait_event = 'advisory'") > i || len(looked) > 0 })
	}
	watcher.MustQuery(t, "SELECT pg_advisory_unlock(1)")
	for range cap(looked) {
		if err := <-looked; err != nil {
			t.Log("a look-up has ended early, as on a stalled machine:", err)
		}
	}

	harness.Must(t, pause(t, p))
	harness.Eventually(t, "the node to close the rest", func() bool {
		if count(named) == 0 {
			t.Fatal("no backend shows the node")
		}
		return count("pid <> pg_backend_pid()") == 1
	})
}
