package sessions

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// awaitLockWait waits until someone waits for a table's lock.
func awaitLockWait(t *testing.T, db harness.Target, table string) {
	t.Helper()
	harness.Eventually(t, "a wait for "+table, func() bool {
		return db.Value(t, `SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database
			WHERE datname = current_database() AND relation = '`+table+`'::regclass AND NOT granted`) == "1"
	})
}

func TestNoMigrationComesBetweenAFlushedParseAndItsBind(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c, migrator := s.proxied.Dial(t), s.behind.Dial(t)
		c.Do(parseMessages(t, "P - TABLE keyless | Ds | H"))
		harness.Must(t, migrator.Send(harness.Query("ALTER TABLE keyless ADD n int")))
		awaitLockWait(t, s.behind, "keyless")
		expectEnding(t, c.Do(parseMessages(t, "B | E | S")), "", "I")
		expectEnding(t, migrator.Receive(), "", "I")
	})
}

func TestClientsThatIdleAfterAFlushedParseKeepNobodyOut(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		var clients []*harness.Client
		for range 20 {
			c := s.proxied.Dial(t)
			if replies := c.Do(parseMessages(t, "P s TABLE keyless | Ds s | H")); replies.Failed() {
				t.Fatal(replies)
			}
			clients = append(clients, c)
		}
		for _, c := range clients {
			expectEnding(t, c.Do(parseMessages(t, "B s | E | S")), "", "I")
		}
	})
}

func TestCommitAfterPrepareDoesNotWaitForAMigration(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c, migrator := s.proxied.Dial(t), s.behind.Dial(t)
		c.MustQuery(t, "BEGIN; PREPARE q (numeric) AS SELECT count(*) + $1 / 2 FROM keyless")
		harness.Must(t, migrator.Send(harness.Query("BEGIN; ALTER TABLE keyless ADD n int")))
		awaitLockWait(t, s.behind, "keyless")
		c.MustQuery(t, "COMMIT")
		migrator.Receive()
		migrator.MustQuery(t, "COMMIT")
		expectValues(t, c, "EXECUTE q (1)", "0.50000000000000000000")
	})
}

// Only the waiting client can release the locks of its prepared transaction.
func TestPrepareTransactionDoesNotWaitForItsOwnLocks(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"max_prepared_transactions": "2", "fsync": "off"}})
		s := quietStage(t, pg, "--backend-wait", "1h")
		c := s.proxied.Dial(t)
		c.MustQuery(t, "INSERT INTO child SELECT FROM generate_series(1, 5)")
		for _, work := range []string{"LOCK keyless; PREPARE q AS SELECT count(*) FROM keyless", "TRUNCATE child RESTART IDENTITY; INSERT INTO child SELECT"} {
			for _, sql := range []string{"BEGIN", work, "PREPARE TRANSACTION 'own'", "SELECT 2", "COMMIT PREPARED 'own'"} {
				c.MustQuery(t, sql)
			}
		}
		expectValues(t, c, "SELECT lastval(); EXECUTE q", "1", "0")
		s.awaitPins(t, 0)
	})
}

func TestExecuteTakesNoSnapshotBeforeTheLockInItsQuery(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c, writer := s.proxied.Dial(t), s.behind.Dial(t)
		c.MustQuery(t, "PREPARE q AS SELECT count(*) FROM keyless")
		writer.MustQuery(t, "BEGIN; INSERT INTO keyless VALUES ('late')")
		c.MustQuery(t, "BEGIN ISOLATION LEVEL REPEATABLE READ")
		harness.Must(t, c.Send(harness.Query("LOCK keyless; EXECUTE q")))
		awaitLockWait(t, s.behind, "keyless")
		writer.MustQuery(t, "COMMIT")
		if got := c.Receive().Rows(); len(got) != 1 || got[0] != "1" {
			t.Errorf("got %q", got)
		}
	})
}

// The server reads no more while it writes a large result.
func TestLargeStatementIsParsedAgainBehindALargeResult(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		large := "DELETE FROM keyless WHERE v = '" + strings.Repeat("x", 16<<20) + "'"
		c.Do(harness.Step{&pgproto3.Parse{Name: "s", Query: large}, harness.Sync()})
		c.MustQuery(t, ";") // answered once the backend is back
		s.proxied.Dial(t).MustQuery(t, "BEGIN; TABLE keyless")
		expectEnding(t, c.Do(parseMessages(t, "P - SELECT repeat('x', 1000) FROM generate_series(1, 20000) | B | E | B s | E | S")), "", "I")
	})
}

func TestProxyAnswersNothingThatTheServerRefuses(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := s.connect(t, asIs)
		for _, sql := range []string{"UNLISTEN caf\xe9", "SELECT 1 -- caf\xe9", "BEGIN -- caf\xe9"} {
			for _, step := range []harness.Step{harness.Query(sql), harness.Extended(sql)} {
				s.same(t, sql, c.direct.Do(step), c.proxied.Do(step))
			}
		}
		for _, play := range []struct{ first, elsewhere, refused, code string }{
			{"SELECT nextval('spare')", "SELECT", "DELETE FROM t WHERE id IN lastval()", "42601"},
			{"SELECT", "SELECT", "INSERT INTO t VALUES currval('spare')", "42601"},
			{"SELECT", "SELECT", "SELECT pg_catalog. 1", "42601"},
			{"SELECT nextval('spare')", "REVOKE ALL ON spare FROM app, other", "SELECT lastval()", "42501"},
			{"SELECT nextval('t_id_seq')", "DROP TABLE t CASCADE", "SELECT lastval()", undrawn},
			{
				"SET ROLE other", "REVOKE ALL ON FUNCTION pg_advisory_unlock_all FROM PUBLIC; GRANT ALL ON FUNCTION pg_advisory_unlock_all TO app",
				"SELECT pg_advisory_unlock_all()", "42501",
			},
		} {
			c.proxied.MustQuery(t, play.first)
			c.proxied.MustQuery(t, ";") // answered once the backend is back
			s.behind.As("postgres", "").Exec(t, play.elsewhere)
			expectEnding(t, c.proxied.Query(play.refused), play.code, "I")
		}
	})
}

// pgbench runs statements without blocking, but blocks a thread, and all of its connections, to prepare one.
func TestParseBehindAPreparedBeginWaitsForNoBackend(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "3s"}, func(t *testing.T, s *stage) {
		holders, c := fillPool(t, s), s.proxied.Dial(t)
		expectEnding(t, c.Do(parseMessages(t, "P begin BEGIN | S")), "", "I")
		expectEnding(t, c.Do(parseMessages(t, "B begin | E | S")), "53300", "E")
		c.MustQuery(t, "ROLLBACK")
		holders[0].MustQuery(t, "COMMIT")
		expectEnding(t, c.Do(parseMessages(t, "B begin | E | S")), "", "T")
		expectEnding(t, c.Do(parseMessages(t, "P s TABLE keyless | S")), "", "T")
	})
}

func TestPreparedTimesLeaveRoomForOtherPins(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "3s"}, func(t *testing.T, s *stage) {
		for range sessionBackends + 1 {
			expectEnding(t, s.proxied.Dial(t).Do(parseMessages(t, "P s SELECT 'today'::date | S")), "", "I")
		}
		s.proxied.Dial(t).MustQuery(t, "SELECT pg_advisory_lock(1)")
	})
}

// A prepared 'now' is never read again: past the cap on pins, its statement is not made.
func TestPreparedNowTakesItsPinFirst(t *testing.T) {
	eachQuietStage(t, []string{"--backend-wait", "3s"}, func(t *testing.T, s *stage) {
		var holder *harness.Client
		for range pinnedBackends {
			holder = s.proxied.Dial(t)
			expectEnding(t, holder.Do(parseMessages(t, "P s SELECT 'now'::timestamptz < now() | S")), "", "I")
			expectValues(t, holder, "EXECUTE s", "t")
		}
		c := s.proxied.Dial(t)
		expectEnding(t, c.Do(parseMessages(t, "P s SELECT 'now'::timestamptz | S")), "53300", "I")
		expectEnding(t, c.Query("SELECT nextval('spare'); PREPARE s AS SELECT timestamp 'now'"), "53300", "I")
		expectEnding(t, c.Do(harness.Extended("SELECT 'now'::timestamptz")), "", "I")
		expectValues(t, c, "SELECT is_called FROM spare", "f")

		holder.MustQuery(t, "DEALLOCATE s")
		c.MustQuery(t, "PREPARE s AS SELECT 'now'::timestamptz < now()")
		expectValues(t, c, "EXECUTE s", "t")
	})
}

// The node must parse a statement to list more than its name. A migration that has its table costs a wait, and no error.
func TestListingWaitsForAStatementsTable(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c, migration := s.proxied.Dial(t), s.behind.Dial(t)
		c.Do(parseMessages(t, "P s TABLE keyless | S"))
		migration.MustQuery(t, "BEGIN; LOCK keyless")
		if got := c.Query("SELECT name FROM pg_prepared_statements"); !slices.Equal(got.Rows(), []string{"s"}) {
			t.Errorf("the names are:\n%v", got)
		}
		listed := make(chan harness.Transcript)
		go func() { listed <- c.Query("SELECT statement FROM pg_prepared_statements") }()
		harness.Eventually(t, "the listing to wait", func() bool {
			return s.behind.Value(t, "SELECT count(*) FROM pg_locks l JOIN pg_database d ON d.oid = database WHERE NOT granted AND datname = current_database() AND waitstart < now() - interval '20 ms'") == "1"
		})
		migration.MustQuery(t, "COMMIT")
		if got := <-listed; !slices.Equal(got.Rows(), []string{"TABLE keyless"}) {
			t.Errorf("the texts are:\n%v", got)
		}
	})
}
