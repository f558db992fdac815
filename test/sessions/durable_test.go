package sessions

import (
	"bytes"
	"sync/atomic"
	"testing"

	"pgcarpool/internal/testkit/faultlink"
	"pgcarpool/internal/testkit/localpg"
	"pgcarpool/test/harness"
)

const writers = `INSERT INTO t (k) VALUES (1); INSERT INTO keyless VALUES ('old');
CREATE FUNCTION store() RETURNS int LANGUAGE sql AS $$ INSERT INTO keyless VALUES ('a') RETURNING 1 $$;
CREATE FUNCTION store_lazily() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SET LOCAL synchronous_commit = off; RETURN store(); END $$;
CREATE PROCEDURE store_and_commit() LANGUAGE plpgsql AS $$ BEGIN PERFORM store(); COMMIT; END $$;
CREATE FUNCTION relax() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET LOCAL synchronous_commit = off; RETURN NULL; END $$;
CREATE UNLOGGED TABLE staging (k int);
CREATE PROCEDURE store_and_note() LANGUAGE plpgsql AS $$ BEGIN PERFORM store(); COMMIT; INSERT INTO staging VALUES (1); END $$;
CREATE FUNCTION skip() RETURNS void LANGUAGE sql AS $$ INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING $$;
CREATE FUNCTION skip_parsed() RETURNS void BEGIN ATOMIC INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING; END;
CREATE PROCEDURE skip_and_commit() LANGUAGE plpgsql AS $$ BEGIN PERFORM store(), skip(); COMMIT; END $$;
CREATE FUNCTION store_large() RETURNS oid RETURN lo_from_bytea(0, 'a');
CREATE FUNCTION remark() RETURNS void LANGUAGE plpgsql AS $$ BEGIN COMMENT ON TABLE staging IS 'a'; END $$;
CREATE VIEW storing AS SELECT store();
CREATE TABLE relaxing (); CREATE CONSTRAINT TRIGGER relax AFTER INSERT ON relaxing INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION relax()`

// commits are ways to have a write confirmed, by what their client does first.
var commits = []struct{ before, messages string }{
	{"BEGIN; INSERT INTO keyless VALUES ('a')", "Q COMMIT"},
	{"BEGIN; INSERT INTO keyless VALUES ('a')", "P - COMMIT | B | E | S"},
	{"BEGIN; INSERT INTO keyless VALUES ('a')", "P - COMMIT | B | E | H"},
	{"BEGIN; INSERT INTO keyless VALUES ('a')", "Q COMMIT AND CHAIN"},
	{"BEGIN; SET LOCAL synchronous_commit = off; INSERT INTO keyless VALUES ('a')", "Q COMMIT"},
	{"BEGIN; INSERT INTO keyless VALUES ('a')", "Q COMMIT; BEGIN"},
	{"BEGIN; INSERT INTO keyless VALUES ('a')", "Q COMMIT; SELECT 1/0"},
	{"BEGIN; COMMENT ON TABLE t IS 'a'", "Q COMMIT"},
	{"", "Q UPDATE keyless SET v = v"},
	{"", "P - UPDATE keyless SET v = v | B | E | S"},
	{"", "P - INSERT INTO keyless VALUES ('a') | B | E | B | E | S"},
	{"", "P - INSERT INTO keyless VALUES ('today') | B | E | S"},
	{"", "P - COPY keyless FROM STDIN | B | E | S | d a\\n | c | S"},
	{"", "Q BEGIN; INSERT INTO keyless VALUES ('a'); COMMIT"},
	{"", "Q BEGIN; SET synchronous_commit = off; INSERT INTO keyless VALUES ('a'); COMMIT; SET synchronous_commit = on"},
	{"", "Q SELECT store()"},
	{"", "P - SELECT store() | B | E | S"},
	{"", "Q SELECT store_lazily()"},
	{"", "Q SELECT run('SELECT store()')"},
	{"", "Q TABLE storing"},
	{"PREPARE p AS SELECT store()", "Q EXECUTE p"},
	{"", "Q EXPLAIN ANALYZE INSERT INTO keyless VALUES ('a')"},
	{"SET exit_on_error = on", "Q SELECT store_lazily()"},
	{"", "Q SELECT lo_create(0)"},
	{"", "Q SELECT store_large()"},
	{"", "Q SELECT remark()"},
	{"", "P - CALL store_and_note() | B | E | S"},
	{"", "F 715 0"},
	{"", "Q CALL store_and_commit()"},
	{"", "P - CALL store_and_commit() | B | E | S"},
	{"", "P - CALL skip_and_commit() | B | E | P - BEGIN | B | E | P - ROLLBACK | B | E | S"},
	{"", "Q DO $$ BEGIN PERFORM store(); END $$"},
	{"", "Q COPY keyless FROM STDIN | d a\\n | c"},
	{"", "Q CREATE INDEX ON keyless (v)"},
	{"", "Q INSERT INTO relaxing DEFAULT VALUES"},
	// These store nothing, but say that a row is there.
	{"", "P - INSERT INTO t (k) VALUES ($1) ON CONFLICT DO NOTHING | B - 1 | E | S"},
	{"", "Q INSERT INTO t (k) SELECT 1 ON CONFLICT DO NOTHING"},
	{"", "Q WITH w AS (INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING RETURNING k) TABLE w"},
	{"BEGIN; INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING", "Q COMMIT"},
	{"BEGIN; INSERT INTO staging VALUES (1); INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING", "Q COMMIT"},
	{"", "P - SELECT skip() | B | E | S"},
	{"", "Q SELECT skip()"},
	{"", "Q SELECT skip_parsed()"},
	{"", "Q DO $$ BEGIN PERFORM skip(); END $$"},
}

// While the standby is away, an answer waits exactly if it is durable, and a cancelled wait is no success.
func TestNoSuccessLeavesBeforeItsCommitIsDurable(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{
			"synchronous_standby_names": "standby", "synchronous_commit": "off", "fsync": "off",
		}})
		s := quietStage(t, pg)
		s.behind.Exec(t, dropAmbient, writers)
		watcher := s.behind.Dial(t)
		each := func(test func(c *harness.Client, step harness.Step, name string)) {
			for _, db := range []harness.Target{
				s.proxied, s.proxied.With("synchronous_commit", "local"), s.proxied.With("synchronous_commit", "on"),
				s.proxied.With("synchronous_commit", "on").With("client_min_messages", "error"),
			} {
				for _, commit := range commits {
					c := db.Dial(t)
					c.MustQuery(t, commit.before)
					test(c, parseMessages(t, commit.messages), db.URL()+": "+commit.before+" / "+commit.messages)
					c.Close()
				}
			}
		}
		expectWait := func(c *harness.Client, step harness.Step, name string) {
			answer := make(chan harness.Transcript, 1)
			go func() { answer <- c.Do(step) }()
			harness.Eventually(t, "an answer", func() bool {
				watcher.MustQuery(t, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
				return len(answer) > 0
			})
			if replies := <-answer; replies.Code() != "08007" || replies.Lines("CommandComplete") != nil || replies.Lines("FunctionCallResponse") != nil {
				t.Errorf("%s:\n%v", name, replies)
			}
		}
		each(expectWait)

		// What stores nothing does not wait.
		reader := s.proxied.Dial(t)
		for _, sql := range []string{
			"TABLE keyless", "SELECT stateless(1)", "SET work_mem = 5000", "BEGIN", "TABLE t", "COMMIT",
			"BEGIN", "INSERT INTO keyless VALUES ('a')", "ROLLBACK",
			"BEGIN", "DO 'BEGIN END'", "COMMENT ON TABLE t IS 'b'", "INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING", "ROLLBACK",
			"BEGIN; DO 'BEGIN PERFORM skip(); END'; ROLLBACK",
		} {
			reader.MustQuery(t, sql)
		}
		expectEnding(t, reader.Do(harness.Extended("UPDATE keyless SET v = v WHERE false")), "", "I")

		s.behind.Exec(t, "CREATE OR REPLACE FUNCTION stateless(n int) RETURNS int LANGUAGE sql AS 'SELECT store()'")
		expectWait(s.proxied.Dial(t), harness.Query("SELECT stateless(1)"), "a function that has just begun to write")

		expectEnding(t, reader.Do(harness.Query("SELECT newcomer()")), "42883", "I")
		s.behind.Exec(t, "CREATE FUNCTION newcomer() RETURNS int LANGUAGE sql AS 'SELECT store()'")
		expectWait(s.proxied.Dial(t), harness.Query("SELECT newcomer()"), "a function that has just been created")

		standby, err := pg.Standby(t.Context(), localpg.Options{})
		harness.Must(t, err)
		t.Cleanup(func() { harness.Must(t, standby.Stop()) })
		reader.MustQuery(t, "SELECT store()") // answered once the standby has caught up
		each(func(c *harness.Client, step harness.Step, name string) {
			if replies := c.Do(step); replies.Failed() && replies.Code() != "22012" || replies.Lines("NoticeResponse") != nil {
				t.Errorf("%s:\n%v", name, replies)
			}
		})
		expectValues(t, reader, "SHOW synchronous_commit", "off")
	})
}

func TestWhatWritesNothingDoesNotWaitForTheStandby(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install})
		db := pg.NewDatabase(t, "CREATE TABLE t (v text)")
		proxied := func() harness.Target { return db.Via(harness.StartProxy(t, db.URL()).Addr) }
		early, admin := proxied().Dial(t), db.Dial(t)
		early.MustQuery(t, "TABLE t")
		admin.MustQuery(t, "ALTER SYSTEM SET synchronous_standby_names = 'away'")
		admin.MustQuery(t, "SELECT pg_reload_conf()")
		defer func() { // or the database could not be dropped
			admin.MustQuery(t, "ALTER SYSTEM RESET synchronous_standby_names")
			admin.MustQuery(t, "SELECT pg_reload_conf()")
		}()
		harness.Eventually(t, "the reload", func() bool { return admin.MustQuery(t, "SHOW synchronous_standby_names")[0] == "away" })
		expectEnding(t, early.Do(harness.Query("UPDATE t SET v = v")), "", "I")
		for _, sql := range []string{"EXPLAIN UPDATE t SET v = v", "DO 'BEGIN PERFORM FROM t; END'"} {
			expectEnding(t, proxied().Dial(t).Do(harness.Query(sql)), "", "I")
			expectEnding(t, proxied().Dial(t).Do(harness.Extended(sql)), "", "I")
		}
	})
}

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
		for _, sql := range []string{"INSERT INTO t VALUES ($1)", "INSERT INTO t VALUES ($1), ('more')"} {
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
				return len(hit) > 0 && admin.MustQuery(t, "SELECT FROM pg_stat_activity WHERE wait_event = 'ClientRead' AND backend_xid IS NOT NULL AND query ~ 'synchronous_commit'") != nil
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
