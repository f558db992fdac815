package sessions

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// What fewBackends allows.
const sessionBackends, pinnedBackends = 7, 4

// fillPool opens transactions on all of the backends that sessions may use.
func fillPool(t *testing.T, s *stage) []*harness.Client {
	return openTransactions(t, s, sessionBackends)
}

// fillPreparedPool is fillPool for a node that has had a Parse by itself, and so keeps one of those backends for the next.
func fillPreparedPool(t *testing.T, s *stage) []*harness.Client {
	holders, admin := openTransactions(t, s, sessionBackends-1), s.behind.As("postgres", "")
	locker := admin.Dial(t)
	locker.MustQuery(t, "BEGIN; LOCK last_made")
	harness.Must(t, s.proxied.Dial(t).Send(parseMessages(t, "P - TABLE last_made | S")))
	harness.Eventually(t, "the Parse to wait", func() bool {
		return locker.MustQuery(t, "SELECT FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))") != nil
	})
	return append(holders, locker)
}

func openTransactions(t *testing.T, s *stage, n int) (holders []*harness.Client) {
	// Until a node has flushed, sessions may have the flushes' place too.
	s.proxied.Exec(t, "INSERT INTO keyless VALUES ('first')", "DELETE FROM keyless WHERE v = 'first'")
	for range n {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "BEGIN; SELECT count(*) FROM private")
		holders = append(holders, c)
	}
	return holders
}

func eachQuietStage(t *testing.T, args []string, test func(t *testing.T, s *stage)) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		test(t, quietStage(t, pg, append(args, fewBackends...)...))
	})
}

func expectMerged(t *testing.T, s *stage, c *harness.Client) {
	t.Helper()
	if !s.proxy.Merges(t, func() { c.MustQuery(t, "INSERT INTO keyless VALUES ('merged')") }) {
		t.Fatal("the insert was not merged")
	}
}

func TestFullPoolGivesAClearErrorAndStillMerges(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "3s"}, func(t *testing.T, s *stage) {
		holders, c := fillPool(t, s), s.proxied.Dial(t)
		for _, step := range []harness.Step{harness.Query("UPDATE t SET v = 'a'"), harness.Extended("UPDATE t SET v = 'a'")} {
			if replies := c.Do(step); replies.Code() != "53300" || replies[len(replies)-1] != "ReadyForQuery I" {
				t.Fatalf("got:\n%v", replies)
			}
			expectMerged(t, s, c)
		}
		holders[0].MustQuery(t, "COMMIT")
		c.MustQuery(t, "UPDATE t SET v = 'a'")
	})
}

func TestWaitForABackendEndsOnCancelOrTimeout(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "10m"}, func(t *testing.T, s *stage) {
		patient, timed := s.proxied.Dial(t), s.proxied.With("statement_timeout", "1s").Dial(t)
		holders := fillPool(t, s)
		insert := harness.Query("INSERT INTO keyless SELECT 'never' WHERE true")
		harness.Must(t, patient.Send(insert))
		for _, replies := range []harness.Transcript{timed.Do(insert), cancelUntilAnswered(t, patient, s.proxy.Addr)} {
			if replies.Code() != canceled || replies.Broken() {
				t.Fatalf("got:\n%v", replies)
			}
		}
		for _, holder := range holders {
			holder.MustQuery(t, "COMMIT")
		}
		if got := patient.MustQuery(t, "SELECT v FROM keyless"); got != nil {
			t.Fatalf("the table holds %q", got)
		}
	})
}

// With every backend taken, these can be answered only without one.
func TestPingsAndResetsNeedNoBackend(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "3s"}, func(t *testing.T, s *stage) {
		tenant := s.proxied.With("application_name", "billing").Dial(t) // whose custom setting no reset removes
		for _, sql := range []string{"BEGIN; SET LOCAL app.tenant = '7'; COMMIT", "RESET ALL", ";"} {
			tenant.MustQuery(t, sql)
		}
		fillPool(t, s)
		tenant.MustQuery(t, "RESET ALL")
		c := s.connect(t, asIs)
		for _, step := range []harness.Step{
			harness.Query("-- ping"),
			harness.Query(";"),
			harness.Query("SELECT 1"),
			harness.Extended("SELECT 1"),
			parseMessages(t, "P - | B | Dp | E - 1 | S"),
			harness.Query("SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;"),
			harness.Query("DISCARD ALL"),
			harness.Query("SET default_transaction_isolation TO DEFAULT"),
			parseMessages(t, "Cs absent | S"),
			{harness.Sync()},
		} {
			s.same(t, step, c.direct.Do(step), c.proxied.Do(step))
		}

		prepare := parseMessages(t, "P pdo_stmt_1 INSERT INTO unseen (k) VALUES ($1) | S")
		steps := []harness.Step{prepare, parseMessages(t, "B pdo_stmt_1 1 | Dp | E | S"), harness.Query("DEALLOCATE pdo_stmt_1")}
		for _, db := range []harness.Target{s.direct, s.behind} {
			db.Exec(t, "CREATE TABLE unseen (id bigserial PRIMARY KEY, k int)")
		}
		s.same(t, steps, c.direct.Do(steps...), c.proxied.Do(steps...))
	})
}

// A client past the cap on pins must be told so: it may never believe that it holds a lock which it does not.
func TestPinsCannotStarveOthers(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "3s"}, func(t *testing.T, s *stage) {
		var granted []string
		for key := range pinnedBackends + 2 {
			replies := s.proxied.Dial(t).Query(fmt.Sprintf("SELECT pg_advisory_lock(%d)", key))
			if !replies.Failed() {
				granted = append(granted, fmt.Sprint(key))
			} else if replies.Code() != "53300" {
				t.Fatalf("got:\n%v", replies)
			}
		}
		if len(granted) != pinnedBackends {
			t.Fatalf("locks %q were granted", granted)
		}
		c := s.proxied.Dial(t)
		harness.Eventually(t, "exactly the granted locks to be held", func() bool {
			return slices.Equal(granted, c.MustQuery(t, `SELECT objid FROM pg_locks l JOIN pg_database d ON d.oid = l.database
				WHERE locktype = 'advisory' AND datname = current_database() ORDER BY 1`))
		})
		expectMerged(t, s, c)
	})
}

// Replicas that start together queue for one migration lock, and workers poll for another. They are many more than the pins.
func TestClientsQueueForPins(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "10m"}, func(t *testing.T, s *stage) {
		s.behind.Exec(t, "CREATE TABLE counter AS SELECT 0 AS n; GRANT ALL ON counter TO app")
		clients := make([]*harness.Client, 6*pinnedBackends)
		for i := range clients {
			clients[i] = s.proxied.Dial(t)
		}
		eachClient(t, clients, func(i int, c *harness.Client) error {
			for take := []string{"SELECT true FROM pg_advisory_lock(1)", "SELECT pg_try_advisory_lock(1)"}[i%2]; ; {
				if replies := c.Query(take); replies.Failed() {
					return fmt.Errorf("got:\n%v", replies)
				} else if replies.Rows()[0] == "t" {
					break
				}
			}
			n := c.Query("TABLE counter").Rows()
			// In one Query with the update, the unlock would come before the commit.
			if err := expectRows(c, harness.Query(fmt.Sprintf("UPDATE counter SET n = %s + 1", n[0]))); err != nil {
				return err
			}
			return expectRows(c, harness.Query("SELECT pg_advisory_unlock(1)"), "t")
		})
		expectValues(t, clients[0], "TABLE counter", fmt.Sprint(len(clients)))
	})
}
