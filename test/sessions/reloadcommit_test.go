package sessions

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The server reads its configuration again between any two messages.
func TestReloadJustBeforeACommitLeavesItDurable(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{
			"synchronous_standby_names": "standby", "synchronous_commit": "off", "fsync": "off",
		}})
		db := pg.NewDatabase(t, "CREATE TABLE t (v text)")
		r, err := faultlink.Start(pg.Addr)
		harness.Must(t, err)
		t.Cleanup(r.Close)
		proxied, admin := db.Via(harness.StartProxy(t, db.Via(r.Addr()).URL()).Addr), db.Dial(t)
		reload := func(level string) {
			admin.MustQuery(t, "ALTER SYSTEM SET synchronous_commit = "+level)
			admin.MustQuery(t, "SELECT pg_reload_conf()")
			harness.Eventually(t, "the reload", func() bool { return admin.MustQuery(t, "SHOW synchronous_commit")[0] == level })
		}
		for _, sql := range []string{"INSERT INTO t VALUES ($1)", "INSERT INTO t VALUES ($1), ('more')", "INSERT INTO t VALUES ($1), ('more') LIMIT ALL"} {
			reload("on")
			var carrier atomic.Pointer[faultlink.Link]
			rule, hit := faultlink.Once(func(m faultlink.Message) bool {
				if m.Is(faultlink.ToServer, 'B') && bytes.Contains(m.Body, []byte("precious")) {
					carrier.Store(m.Link)
				}
				return m.Is(faultlink.ToServer, 'S') && m.Link == carrier.Load()
			}, faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Freeze})
			r.SetRule(rule)
			answer, c := make(chan harness.Transcript, 1), proxied.Dial(t)
			go func() { answer <- c.Do(harness.Extended(sql, "precious")) }()
			harness.Eventually(t, "all but the Sync to have run", func() bool {
				return len(hit) > 0 && admin.MustQuery(t, "SELECT FROM pg_stat_activity WHERE wait_event = 'ClientRead' AND backend_xid IS NOT NULL AND query ~ 'synchronous_commit|more'") != nil
			})
			reload("off")
			carrier.Load().Resume()
			harness.Eventually(t, "an answer", func() bool {
				admin.MustQuery(t, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
				return len(answer) > 0
			})
			expectEnding(t, <-answer, "08007", "I")
		}
	})
}
