package access

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// footing is what a node knows of its standby at a failover.
type footing string

const (
	synchronous  footing = "synchronous"
	asynchronous footing = "asynchronous" // a client that was answered just before may be ended
	caughtUp     footing = "caught up"    // asynchronous, but it has all that a later health check saw
)

func eachFooting(t *testing.T, test func(*testing.T, footing)) {
	t.Parallel()
	for _, f := range []footing{synchronous, asynchronous, caughtUp} {
		t.Run(string(f), func(t *testing.T) { test(t, f) })
	}
}

func eachFailover(t *testing.T, test func(*testing.T, site, footing)) {
	eachFooting(t, func(t *testing.T, f footing) { eachSite(t, func(t *testing.T, s site) { test(t, s, f) }) })
}

// prepare goes between the start of the standby and that of the node.
func (f footing) prepare(t *testing.T, s site) {
	if f == synchronous {
		s.admin.Exec(t, "ALTER SYSTEM SET synchronous_standby_names = standby", "SELECT pg_reload_conf()")
		harness.Eventually(t, "a synchronous standby", func() bool {
			return s.admin.Value(t, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'") == "1"
		})
	}
}

// settle goes just before the fault.
func (f footing) settle(t *testing.T, s site) {
	if f == caughtUp {
		harness.AwaitCheck(t, s.admin)
		awaitStandby(t, s)
	}
}

// expectRow returns 1 if a client from before the failover got its row, and 0 if it was rightly ended.
func (f footing) expectRow(t *testing.T, what string, got harness.Transcript, want string) int {
	t.Helper()
	if f == asynchronous && got.Broken() && len(got.Lines("CommandComplete")) == 0 {
		return 0
	}
	if got.Failed() || strings.Join(got.Rows(), ",") != want {
		t.Errorf("%s: want %s, got:\n%s", what, want, got)
	}
	return 1
}
