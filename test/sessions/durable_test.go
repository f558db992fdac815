package sessions

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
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
CREATE FUNCTION skip_later() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM skip(); END $$;
CREATE PROCEDURE skip_and_commit() LANGUAGE plpgsql AS $$ BEGIN PERFORM store(), skip(); COMMIT; END $$;
CREATE FUNCTION store_large() RETURNS oid RETURN lo_from_bytea(0, 'a');
CREATE FUNCTION remark() RETURNS void LANGUAGE plpgsql AS $$ BEGIN COMMENT ON TABLE staging IS 'a'; END $$;
CREATE VIEW storing AS SELECT store();
CREATE TABLE relaxing (); CREATE CONSTRAINT TRIGGER relax AFTER INSERT ON relaxing INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION relax();
CREATE TABLE orders AS VALUES ('relax', 'SET LOCAL synchronous_commit = off'), ('store', 'SELECT store_lazily()'), ('skip', 'SELECT skip()'), ('read', 'TABLE t');
CREATE FUNCTION obey(what text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE (SELECT column2 FROM orders WHERE column1 = what); END $$;
CREATE FUNCTION obey() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM obey(TG_NAME); RETURN NULL; END $$;
CREATE TABLE obeying (); CREATE CONSTRAINT TRIGGER relax AFTER INSERT ON obeying INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION obey();
CREATE FUNCTION store_with(name text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config(name, 'off', true); RETURN store(); END $$;
CREATE FUNCTION skip_instead() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM skip(); RETURN NEW; END $$;
CREATE VIEW skipping AS SELECT 1 k; CREATE TRIGGER skip INSTEAD OF INSERT ON skipping FOR EACH ROW EXECUTE FUNCTION skip_instead();
CREATE TABLE again (k int PRIMARY KEY); INSERT INTO again VALUES (1);
CREATE FUNCTION skip_again() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.again VALUES (1) ON CONFLICT DO NOTHING; RETURN NULL; END $$;
CREATE TRIGGER skip AFTER UPDATE ON again EXECUTE FUNCTION skip_again();
INSERT INTO orders VALUES ('repeat', 'INSERT INTO again VALUES (1) ON CONFLICT DO NOTHING'); CREATE TRIGGER repeat AFTER DELETE ON again EXECUTE FUNCTION obey();
CREATE RULE skip AS ON DELETE TO skipping DO INSTEAD INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING`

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
	{"", "P - INSERT INTO keyless VALUES ('a') LIMIT ALL | B | E | B | E | S"},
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
	{"", "Q EXPLAIN ANALYZE CREATE TEMP TABLE explained AS SELECT 1"},
	{"", "P - EXPLAIN ANALYZE CREATE TEMP TABLE explained AS SELECT 1 | B | E - 1 | S"},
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
	{"BEGIN; INSERT INTO obeying DEFAULT VALUES", "Q COMMIT"},
	{"BEGIN; INSERT INTO obeying DEFAULT VALUES", "Q COMMIT AND CHAIN"},
	{"", "P - INSERT INTO obeying DEFAULT VALUES | B | E | S"},
	{"", "Q SELECT obey('store')"},
	{"", "Q SELECT store_with('synchronous_' || 'commit')"},
	{"", "P - CALL store_and_commit() | B | E | P - BEGIN | B | E | S"},
	{"", "Q BEGIN; INSERT INTO keyless VALUES ('a'); COMMIT; BEGIN"},
	// These store nothing, but say that a row is there.
	{"", "P - INSERT INTO t (k) VALUES ($1) ON CONFLICT DO NOTHING | B - 1 | E | S"},
	{"", "Q INSERT INTO t (k) SELECT 1 ON CONFLICT DO NOTHING"},
	{"", "Q WITH w AS (INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING RETURNING k) TABLE w"},
	{"BEGIN; INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING", "Q COMMIT"},
	{"BEGIN; INSERT INTO staging VALUES (1); INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING", "Q COMMIT"},
	{"", "P - SELECT skip() | B | E | S"},
	{"BEGIN; DECLARE held CURSOR WITH HOLD FOR SELECT skip_later()", "Q COMMIT"},
	{"", "Q SELECT skip()"},
	{"", "Q SELECT skip_parsed()"},
	{"", "Q DO $$ BEGIN PERFORM skip(); END $$"},
	{"", "Q WITH w AS (INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING RETURNING k) UPDATE staging SET k = w.k FROM w"},
	{"", "P - WITH w AS (INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING RETURNING k) DELETE FROM staging USING w | B | E | S"},
	{"", "Q COPY (INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING RETURNING k) TO STDOUT"},
	{"", "P - EXPLAIN ANALYZE INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING | B | E | S"},
	{"", "Q INSERT INTO skipping VALUES (1)"},
	{"", "P - DELETE FROM skipping | B | E | S"},
	{"", "P - SELECT obey('skip') | B | E | S"},
	{"", "Q WITH w AS (INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING) INSERT INTO staging VALUES (1)"},
	{"BEGIN; INSERT INTO staging VALUES (1); SELECT obey('repeat')", "Q COMMIT"},
	{"", "P - MERGE INTO t USING (VALUES (1)) new (k) ON t.k = new.k WHEN NOT MATCHED THEN INSERT (k) VALUES (new.k) | B | E | S"},
	{"", "Q SELECT obey('repeat')"},
	{"PREPARE m AS MERGE INTO t USING (VALUES (1)) new (k) ON t.k = new.k WHEN NOT MATCHED THEN INSERT (k) VALUES (new.k)", "Q EXECUTE m"},
	{"", "Q SELECT 2; SELECT obey('repeat')"},
	{"", "Q DO $$ BEGIN PERFORM obey('repeat'); END $$"},
	{"BEGIN; DECLARE held CURSOR WITH HOLD FOR SELECT obey('repeat')", "Q COMMIT"},
	{"", "P - UPDATE again SET k = k WHERE false | B | E | S"},
	{"BEGIN; DELETE FROM again WHERE false", "Q COMMIT"},
	{"BEGIN; INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING", "Q COMMIT AND CHAIN"},
	{"BEGIN; INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING", "Q COMMIT; BEGIN; TABLE t"},
	{"BEGIN; SELECT obey('repeat')", "P - COMMIT | B | E | P - BEGIN | B | E | P - TABLE t | B | E | S"},
}

// standbyStage has a server whose level is off, and whose synchronous standby has yet to come.
type standbyStage struct {
	*stage
	pg      *harness.Postgres
	watcher *harness.Client
}

func stageWithoutStandby(t *testing.T, install localpg.Install) standbyStage {
	pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{
		"synchronous_standby_names": "standby", "synchronous_commit": "off", "fsync": "off", "max_prepared_transactions": "1",
		"autovacuum": "off", // whose commits could be taken for a client's
	}})
	s := quietStage(t, pg)
	s.behind.Exec(t, dropAmbient, writers)
	return standbyStage{s, pg, s.behind.As("postgres", "").Dial(t)}
}

// expectWait checks that a step waits for the standby, and is no success once that wait is cancelled.
func expectWait(t *testing.T, s standbyStage, c *harness.Client, step harness.Step, name string) {
	t.Helper()
	if replies := s.cancelWaits(t, c, step); replies.Code() != "08007" || replies.Lines("CommandComplete") != nil || replies.Lines("FunctionCallResponse") != nil {
		t.Errorf("%s:\n%v", name, replies)
	}
}

// cancelWaits returns the replies to a step, and cancels each wait for the standby meanwhile.
func (s standbyStage) cancelWaits(t *testing.T, c *harness.Client, step harness.Step) harness.Transcript {
	t.Helper()
	answer := make(chan harness.Transcript, 1)
	go func() { answer <- c.Do(step) }()
	harness.Eventually(t, "an answer", func() bool {
		s.watcher.MustQuery(t, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
		return len(answer) > 0
	})
	return <-answer
}

// While the standby is away, an answer waits exactly if it is durable, and a cancelled wait is no success.
func TestNoSuccessLeavesBeforeItsCommitIsDurable(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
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
		each(func(c *harness.Client, step harness.Step, name string) { expectWait(t, s, c, step, name) })

		// What stores nothing does not wait.
		reader := s.proxied.Dial(t)
		for _, sql := range []string{
			"TABLE keyless", "SELECT stateless(1)", "SET work_mem = 5000", "BEGIN", "TABLE t", "COMMIT",
			"BEGIN", "INSERT INTO keyless VALUES ('a')", "ROLLBACK",
			"BEGIN", "DO 'BEGIN END'", "COMMENT ON TABLE t IS 'b'", "INSERT INTO t (k) VALUES (1) ON CONFLICT DO NOTHING", "ROLLBACK",
			"BEGIN; DO 'BEGIN PERFORM skip(); END'; ROLLBACK",
			"UPDATE keyless SET v = v WHERE false", "EXPLAIN DELETE FROM t", "DO 'BEGIN END'", "SELECT obey('read')", "SELECT 1 AS nothing",
			"MERGE INTO keyless USING (VALUES (1)) new ON false WHEN MATCHED THEN DELETE",
			"BEGIN; TABLE t; COMMIT", "TABLE t; COMMIT; BEGIN", "SELECT obey('read')", "COMMIT; BEGIN", "SELECT obey('read')", "COMMIT",
		} {
			reader.MustQuery(t, sql)
		}
		for _, sql := range []string{"UPDATE keyless SET v = v WHERE false", "DO 'BEGIN END'", "SELECT obey('read')"} {
			expectEnding(t, reader.Do(harness.Extended(sql)), "", "I")
		}
		expectEnding(t, reader.Do(harness.Query("SELECT skip(); SELECT 1/0")), "22012", "I")

		s.behind.Exec(t, "CREATE OR REPLACE FUNCTION stateless(n int) RETURNS int LANGUAGE sql AS 'SELECT store()'")
		expectWait(t, s, s.proxied.Dial(t), harness.Query("SELECT stateless(1)"), "a function that has just begun to write")

		expectEnding(t, reader.Do(harness.Query("SELECT newcomer()")), "42883", "I")
		s.behind.Exec(t, "CREATE FUNCTION newcomer() RETURNS int LANGUAGE sql AS 'SELECT store()'")
		expectWait(t, s, s.proxied.Dial(t), harness.Query("SELECT newcomer()"), "a function that has just been created")

		standby, err := s.pg.Standby(t.Context(), localpg.Options{})
		harness.Must(t, err)
		t.Cleanup(func() { harness.Must(t, standby.Stop()) })
		reader.MustQuery(t, "SELECT store()") // answered once the standby has caught up
		each(func(c *harness.Client, step harness.Step, name string) {
			if replies := c.Do(step); replies.Failed() && replies.Code() != "22012" || replies.Lines("NoticeResponse") != nil {
				t.Errorf("%s:\n%v", name, replies)
			}
		})
		expectValues(t, reader, "SHOW synchronous_commit", "on")
		expectValues(t, s.proxied.With("synchronous_commit", "local").Dial(t), "SHOW synchronous_commit", "local")
	})
}

// With a synchronous standby, a Query that reads by dynamic SQL goes in the extended protocol, which its replies must not show.
func TestDynamicReadAnswersAsAQuery(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		s.direct.Exec(t, dropAmbient, writers)
		c := s.connect(t, asIs)
		for _, sql := range []string{
			"SELECT obey('read'), k FROM t", "SELECT obey('read') WHERE false", "SELECT obey('read'), 1 / (k - 1) FROM t", "SELECT obey('read'), 1 / 0",
			"SELECT obey('read'), absent", "SELECT obey('read'), $1", "SELECT obey('read') FROM generate_series(1, 10000)",
			"SELECT run('DO $$ BEGIN RAISE NOTICE ''a''; END $$')", "SELECT run('SET application_name = dynamic')", "SHOW application_name",
		} {
			s.same(t, sql, c.direct.Query(sql), c.proxied.Query(sql))
		}
	})
}

// A definition changes behind the node's back, between two uses by one client.
func TestReplacedCodeCommitsDurably(t *testing.T) {
	t.Parallel()
	const lazily = "LANGUAGE plpgsql AS $$ BEGIN SET LOCAL synchronous_commit = off; PERFORM store(); "
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		for i, change := range []struct{ level, from, to, messages string }{
			{"off", "FUNCTION x() RETURNS int RETURN 1", "FUNCTION x() RETURNS int RETURN store()", "Q SELECT x()"},
			{"off", "VIEW x AS SELECT 1 n", "VIEW x AS SELECT store() n", "Q TABLE x"},
			{"on", "FUNCTION x() RETURNS int RETURN 1", "FUNCTION x() RETURNS int " + lazily + "RETURN 1; END $$", "Q SELECT x()"},
			{"on", "FUNCTION x() RETURNS void LANGUAGE sql AS ''", "FUNCTION x() RETURNS void RETURN skip()", "P - SELECT x() | B | E | S"},
			{"on", "VIEW x AS SELECT '' n", "VIEW x AS SELECT skip()::text n", "P - TABLE x | B | E | S"},
			{"on", "PROCEDURE x() LANGUAGE sql AS ''", "PROCEDURE x() " + lazily + "COMMIT; END $$", "P - CALL x() | B | E | S"},
		} {
			for j, before := range []string{"", "SELECT pg_advisory_lock_shared(1)", "LISTEN news"} {
				named := func(sql string) string {
					return regexp.MustCompile(`\bx\b`).ReplaceAllString(sql, fmt.Sprint("x", i, "_", j))
				}
				s.behind.Exec(t, named("CREATE "+change.from))
				c, step := s.proxied.With("synchronous_commit", change.level).Dial(t), parseMessages(t, named(change.messages))
				c.MustQuery(t, before)
				expectEnding(t, c.Do(step), "", "I")
				c.MustQuery(t, ";") // answered once its backend has been checked
				s.behind.Exec(t, named("CREATE OR REPLACE "+change.to))
				expectWait(t, s, c, step, before+" / "+change.to)
				c.Close()
			}
		}

		c := s.proxied.Dial(t)
		created := make(chan harness.Transcript, 1)
		go func() { created <- c.Query("CREATE TEMP VIEW own AS TABLE storing") }()
		standby, err := s.pg.Standby(t.Context(), localpg.Options{})
		harness.Must(t, err)
		replies := <-created
		lax := s.proxied.With("synchronous_commit", "off").Dial(t)
		lax.MustQuery(t, "CREATE TEMP VIEW own AS TABLE storing")
		harness.Must(t, standby.Stop())
		expectEnding(t, replies, "", "I")
		expectWait(t, s, c, harness.Query("TABLE own"), "a temporary view")
		expectWait(t, s, lax, harness.Query("TABLE own"), "a temporary view, at a low level")
		s.watcher.MustQuery(t, "ALTER SYSTEM SET synchronous_standby_names = ''") // or its backend could not drop the view and end
		s.watcher.MustQuery(t, "SELECT pg_reload_conf()")
	})
}

// A table gets a trigger behind the node's back, and the next commit leaves no idle backend on which to find that out.
func TestNewTriggerLeavesACommitDurable(t *testing.T) {
	t.Parallel()
	const relax, skip = "CONSTRAINT TRIGGER new AFTER INSERT ON %s INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION relax()",
		"TRIGGER new AFTER DELETE ON %s EXECUTE FUNCTION skip_instead()"
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		for i, change := range []struct{ trigger, write, messages string }{
			{relax, "INSERT INTO %s DEFAULT VALUES", "Q COMMIT AND CHAIN"},
			{relax, "INSERT INTO %s DEFAULT VALUES", "Q COMMIT; BEGIN"},
			{relax, "INSERT INTO %s DEFAULT VALUES", "Q COMMIT; BEGIN; SELECT 2"},
			{relax, "INSERT INTO %s DEFAULT VALUES", "P - COMMIT | B | E | H"},
			{relax, "INSERT INTO %s DEFAULT VALUES", "P - COMMIT | B | E | P - BEGIN | B | E | S"},
			{skip, "DELETE FROM %s", "Q COMMIT"},
			{skip, "DELETE FROM %s", "Q COMMIT AND CHAIN"},
		} {
			table, c := fmt.Sprint("x", i), s.proxied.Dial(t)
			s.behind.Exec(t, "CREATE TABLE "+table+" ()")
			write := "BEGIN; " + fmt.Sprintf(change.write, table)
			for _, sql := range []string{write, "ROLLBACK", ";"} { // the last is answered once the backend has been checked
				c.MustQuery(t, sql)
			}
			s.behind.Exec(t, "CREATE "+fmt.Sprintf(change.trigger, table))
			c.MustQuery(t, write)
			expectWait(t, s, c, parseMessages(t, change.messages), change.write+" / "+change.messages)
			c.Close()
		}
	})
}

// The ID of a prepared transaction is no new commit, neither when it is prepared nor when it ends.
func TestTwoPhaseCommitIsDurable(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		for _, sql := range []string{"BEGIN; SELECT store(); PREPARE TRANSACTION 'p'", "COMMIT PREPARED 'p'"} {
			c := s.proxied.Dial(t)
			c.MustQuery(t, "DO 'BEGIN END'")
			expectWait(t, s, c, harness.Query(sql), sql)
		}
	})
}

func TestCommitInTheMiddleOfARequestNeedsNoSecondBackend(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		db := harness.StartPostgres(t, localpg.Options{Install: install}).NewDatabase(t,
			"CREATE ROLE single LOGIN CONNECTION LIMIT 1; CREATE TABLE keyless (v text); GRANT ALL ON keyless TO single",
			"CREATE PROCEDURE store_and_commit() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO keyless VALUES ('a'); COMMIT; END $$")
		c := db.Via(harness.StartProxy(t, db.URL()).Addr).As("single", "").Dial(t)
		for _, commit := range []struct{ before, messages string }{
			{"BEGIN; INSERT INTO keyless VALUES ('a')", "Q COMMIT; BEGIN"},
			{"BEGIN", "Q INSERT INTO keyless VALUES ('a'); COMMIT AND CHAIN"},
			{"", "P - CALL store_and_commit() | B | E | P - BEGIN | B | E | S"},
		} {
			c.MustQuery(t, commit.before)
			expectEnding(t, c.Do(parseMessages(t, commit.messages)), "", "T")
			c.MustQuery(t, "ROLLBACK")
		}
		expectValues(t, c, "SELECT count(*) FROM keyless", "3")

		c.MustQuery(t, "BEGIN; TABLE keyless; COMMIT AND CHAIN")
		c.MustQuery(t, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; ROLLBACK")

		for _, messages := range []string{"Q COMMIT; BEGIN; TABLE keyless", "P - COMMIT AND CHAIN | B | E | P - TABLE keyless | B | E | S"} {
			c.MustQuery(t, "BEGIN; INSERT INTO keyless SELECT 'a' WHERE false ON CONFLICT DO NOTHING") // which calls for a wait
			expectEnding(t, c.Do(parseMessages(t, messages)), "", "T")
			expectValues(t, c, "SELECT name FROM pg_cursors")
			c.MustQuery(t, "ROLLBACK")
		}

		for _, messages := range []string{"P - COMMIT | B | E | H | S", "P - COMMIT | B | E | H"} {
			c.MustQuery(t, "BEGIN; INSERT INTO keyless SELECT 'a' WHERE false ON CONFLICT DO NOTHING") // which calls for a barrier
			if replies := c.Do(parseMessages(t, messages)); replies.Failed() || replies.Lines("CommandComplete") == nil {
				t.Fatalf("%s:\n%v", messages, replies)
			}
		}
		expectEnding(t, c.Do(parseMessages(t, "P - INSERT INTO keyless VALUES ('a') | B | E | S")), "", "I")
		expectValues(t, c, "SELECT count(*) FROM keyless", "4")
	})
}

func TestChainedCommitIsDurableAndKeepsItsModes(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"synchronous_commit": "off", "wal_writer_delay": "10s"}})
		for role, setup := range map[string]string{
			"single": "ALTER ROLE single CONNECTION LIMIT 1",
			"blind":  "REVOKE ALL ON FUNCTION pg_stat_get_activity FROM PUBLIC; DO 'BEGIN EXECUTE format(''REVOKE ALL ON FUNCTION %s FROM PUBLIC'', 3577::regprocedure); END'",
		} {
			db := pg.NewDatabase(t, "CREATE ROLE "+role+" LOGIN", setup,
				"CREATE TABLE t (k int PRIMARY KEY, at pg_lsn DEFAULT pg_current_wal_insert_lsn()); GRANT ALL ON t TO PUBLIC")
			c := db.Via(harness.StartProxy(t, db.URL()).Addr).As(role, "").Dial(t)
			for k, commit := range []struct {
				messages string
				modes    []string
			}{
				{"Q COMMIT AND CHAIN", []string{"repeatable read", "off", "off"}},
				{"P - COMMIT AND CHAIN | B | E | S", []string{"repeatable read", "off", "off"}},
				{"Q COMMIT; BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE", []string{"serializable", "on", "on"}},
			} {
				insert := fmt.Sprintf("INSERT INTO t VALUES (%d) ON CONFLICT DO NOTHING", k)
				db.Exec(t, insert)
				c.MustQuery(t, "BEGIN ISOLATION LEVEL REPEATABLE READ; "+insert)
				expectEnding(t, c.Do(parseMessages(t, commit.messages)), "", "T")
				if late := db.Rows(t, "SELECT k FROM t WHERE at >= pg_current_wal_flush_lsn()"); len(late) > 0 {
					t.Errorf("%s: rows %v are not durable", commit.messages, late)
				}
				expectValues(t, c, "SHOW transaction_isolation; SHOW transaction_read_only; SHOW transaction_deferrable", commit.modes...)
				c.MustQuery(t, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED") // it has no snapshot yet
				if strings.Contains(commit.messages, "CHAIN") {
					const chain = "ROLLBACK AND CHAIN; SHOW transaction_isolation"
					direct := db.Dial(t) // which modes that keeps depends on the version
					direct.MustQuery(t, "BEGIN ISOLATION LEVEL REPEATABLE READ; COMMIT AND CHAIN; SET TRANSACTION ISOLATION LEVEL READ COMMITTED")
					direct.Query("SELECT 1 / 0")
					c.Query("SELECT 1 / 0")
					expectValues(t, c, chain, direct.MustQuery(t, chain)...)
				}
				c.MustQuery(t, "ROLLBACK")
			}
		}
	})
}

func TestBarrierLastsAsLongAsItsClient(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := stageWithoutStandby(t, install)
		waiting := func(longerThan string) int {
			return len(s.watcher.MustQuery(t, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query_start < now() - interval '"+longerThan+"'"))
		}
		await := func(longerThan string) *harness.Client {
			c := s.proxied.Dial(t)
			harness.Must(t, c.Send(harness.Query("BEGIN; SELECT skip(); COMMIT; BEGIN; SELECT 2")))
			harness.Eventually(t, "a wait", func() bool { return waiting(longerThan) == 1 })
			return c
		}
		await("0").Close()
		harness.Eventually(t, "the end of all waits", func() bool { return waiting("0") == 0 })

		c := await("11 s") // which no look-up would
		standby, err := s.pg.Standby(t.Context(), localpg.Options{})
		harness.Must(t, err)
		t.Cleanup(func() { harness.Must(t, standby.Stop()) })
		var replies harness.Transcript
		for !replies.Broken() && replies.Lines("ReadyForQuery") == nil {
			replies = append(replies, c.Next())
		}
		expectEnding(t, replies, "", "T")
	})
}

// The check for a serializable transaction's conflicts comes after held cursors have run, so they outlive its failure.
func TestCommitThatFailsLateLeavesNoCursor(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c, rival := s.proxied.Dial(t), s.behind.Dial(t)
		c.MustQuery(t, "SELECT pg_advisory_lock(1)")
		const skew = "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO keyless SELECT count(*) FROM keyless"
		c.MustQuery(t, skew)
		rival.MustQuery(t, skew+"; COMMIT")
		expectEnding(t, c.Query("COMMIT AND CHAIN"), "40001", "I")
		expectValues(t, c, "SELECT name FROM pg_cursors")
	})
}

func TestBarrierOutwaitsItsClientsLockTimeout(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		db := script{undisturbed: true}.server(t, install).NewDatabase(t, "CREATE TABLE t (n int)")
		c, locker := db.Via(harness.StartProxy(t, db.URL()).Addr).With("lock_timeout", "20ms").Dial(t), db.Dial(t)
		c.MustQuery(t, "BEGIN; INSERT INTO t SELECT 1 WHERE false ON CONFLICT DO NOTHING")
		locker.MustQuery(t, "BEGIN; LOCK pg_language") // as VACUUM FULL does
		answer := make(chan harness.Transcript, 1)
		go func() { answer <- c.Query("COMMIT") }()
		harness.Eventually(t, "a long wait", func() bool {
			return len(answer) > 0 || locker.MustQuery(t, "SELECT FROM pg_locks WHERE waitstart < clock_timestamp() - interval '200 ms'") != nil
		})
		locker.MustQuery(t, "COMMIT")
		expectEnding(t, <-answer, "", "I")
	})
}

func TestCommitNeedsNoRight(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		createRoles(t, pg)
		db := pg.NewDatabase(t, "CREATE TABLE t (n int); GRANT ALL ON t TO app",
			"REVOKE ALL ON FUNCTION pg_current_xact_id_if_assigned, pg_current_snapshot, pg_stat_get_activity, lo_create FROM PUBLIC; REVOKE ALL ON LANGUAGE plpgsql FROM PUBLIC")
		c := db.Via(harness.StartProxy(t, db.URL()).Addr).As("app", "").With("synchronous_commit", "off").Dial(t)
		for messages, status := range map[string]string{"Q COMMIT": "I", "P - COMMIT | B | E | S": "I", "Q COMMIT AND CHAIN": "T", "Q COMMIT; BEGIN": "T"} {
			c.MustQuery(t, "BEGIN; INSERT INTO t VALUES (1)")
			expectEnding(t, c.Do(parseMessages(t, messages)), "", status)
			c.MustQuery(t, "ROLLBACK")
		}
		expectValues(t, c, "SELECT count(*) FROM t", "4")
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
		chaining := proxied().Dial(t)
		for _, sql := range []string{"BEGIN", "COPY t TO STDOUT", "COMMIT AND CHAIN", "EXPLAIN TABLE t", "COMMIT; BEGIN", "COMMIT"} {
			chaining.MustQuery(t, sql)
		}
	})
}

func TestSuccessLeavesWithTheErrorBehindIt(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := s.connect(t, asIs)
		play := func(c *harness.Client) (replies harness.Transcript) {
			harness.Must(t, c.Send(parseMessages(t, "P - INSERT INTO keyless SELECT 'a' | B | E | P - SELECT 1/0 | B | E")))
			for len(replies) == 0 || !replies.Broken() && !replies.Failed() {
				replies = append(replies, c.Next())
			}
			return replies
		}
		s.same(t, "a pipeline with no Sync", play(c.direct), play(c.proxied))
	})
}
