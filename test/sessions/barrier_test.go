package sessions

import (
	"strconv"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

var lazyServer = map[string]string{"synchronous_commit": "off", "wal_writer_delay": "10s", "autovacuum": "off"}

// One process crashes while a commit's reply is on its way. The server recovers under its old start time, and would take any barrier.
func TestBarrierDoesNotVouchForACommitFromBeforeACrash(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: lazyServer})
		db := pg.NewDatabase(t, "CREATE TABLE t (n int)", "CHECKPOINT")
		r, err := faultlink.Start(pg.Addr)
		harness.Must(t, err)
		t.Cleanup(r.Close)
		proxy := harness.StartProxy(t, db.Via(r.Addr()).URL())
		c, victim := db.Via(proxy.Addr).With("synchronous_commit", "off").Dial(t), db.Dial(t)
		held, release := holdMessage(t, r, func(m faultlink.Message) bool {
			return m.Is(faultlink.ToClient, 'C') && string(m.Body) == "INSERT 0 2\x00"
		})
		harness.Must(t, c.Send(harness.Query("INSERT INTO t VALUES (1), (2) LIMIT ALL")))
		harness.Eventually(t, "the commit", func() bool { return held() && victim.MustQuery(t, "TABLE t") != nil })

		pid, err := strconv.Atoi(victim.MustQuery(t, "SELECT pg_backend_pid()")[0])
		harness.Must(t, err)
		harness.Must(t, syscall.Kill(pid, syscall.SIGKILL))
		harness.Eventually(t, "the recovery", func() bool {
			return pg.Exec(t.Context(), "SELECT 1 / count(pg_last_wal_replay_lsn())") == nil
		})
		harness.Eventually(t, "the node to serve again", func() bool { return proxy.Ready() })
		release()
		if replies := c.Receive(); replies.Code() != "08007" || replies.Lines("CommandComplete") != nil {
			t.Errorf("the table has %q, and the client got:\n%v", db.Rows(t, "TABLE t"), replies)
		}
	})
}

// The log is never flushed to its end here, as on a busy server.
func TestLowSettingsCostABarrierOnlyWhereTheyMatter(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		db := harness.StartPostgres(t, localpg.Options{Install: install, Settings: lazyServer}).NewDatabase(t, "CREATE TABLE t (n int)")
		proxy, writer := harness.StartProxy(t, db.URL()), db.Dial(t)
		for _, play := range []struct {
			name, value, sql string
			waits            bool
		}{
			{"synchronous_commit", "off", "SHOW work_mem", false},
			{"synchronous_commit", "off", "SELECT count(*) FROM t", true}, // a mistaken proof would cost a row
			{"client_min_messages", "error", "UPDATE t SET n = 2 WHERE false", false},
			{"synchronous_commit", "off", "UPDATE t SET n = 2", true},
		} {
			c := db.Via(proxy.Addr).With(play.name, play.value).Dial(t)
			harness.Eventually(t, "a lease that no reading of definitions disturbs", func() bool {
				before := proxy.Metrics(t).Sum("pgcarpool_barriers_total")
				writer.MustQuery(t, "INSERT INTO t VALUES (1)")
				c.MustQuery(t, play.sql)
				return (proxy.Metrics(t).Sum("pgcarpool_barriers_total") > before) == play.waits
			})
		}
	})
}

// A pipeline with a read in it is not offered to the merge engine.
func TestUnofferedCountOfZeroWaitsOnlyIfItCouldMerge(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		s.behind.Exec(t, "CREATE TABLE jobs (k int PRIMARY KEY, v int)")
		const byKey, byRange = "P - DELETE FROM jobs WHERE k = 7 | B | E", "P - DELETE FROM jobs WHERE k > 7 | B | E"
		const poll = "P - UPDATE jobs SET v = 8 WHERE k = (SELECT k FROM jobs WHERE k > 7 LIMIT 1 FOR UPDATE SKIP LOCKED) | B | E"
		unoffered := func(messages string) harness.Step { return parseMessages(t, "P - SELECT 2 | B | E | "+messages+" | S") }
		for _, messages := range []string{byKey, byKey + " | " + byRange, byKey + " | P - SELECT 2 | B | E"} {
			if replies := s.cancelWaits(t, s.proxied.Dial(t), unoffered(messages)); replies.Code() != "08007" {
				t.Errorf("%s:\n%v", messages, replies)
			}
		}
		for _, messages := range []string{byRange, poll} {
			harness.Eventually(t, "the end of any study of "+messages, func() bool {
				return !s.cancelWaits(t, s.proxied.Dial(t), unoffered(messages)).Failed()
			})
		}
	})
}
