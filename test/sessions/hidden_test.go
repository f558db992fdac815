package sessions

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const (
	createReport = "CREATE TABLE report AS SELECT 'SELECT 2' AS command"

	// heldSQL lists the locks on tables and the snapshots that the clients of a database hold.
	heldSQL = `SELECT relname || ' ' || mode FROM pg_locks JOIN pg_class c ON c.oid = relation JOIN pg_stat_activity USING (pid)
		WHERE datname = current_database() AND usename = 'app' AND relnamespace = 'public'::regnamespace AND relkind = 'r'
		UNION SELECT 'a snapshot' FROM pg_stat_activity WHERE datname = current_database() AND state = 'idle in transaction' AND backend_xmin IS NOT NULL ORDER BY 1`
)

// Each transaction follows another client's function, and has a new client with a prepared statement that it does not use.
func TestHiddenStatementsTakeNoSnapshotAndKeepNoLock(t *testing.T) {
	moves := []string{
		"SELECT stateless(1)", runCommand, "TABLE keyless", "LOCK keyless", "SET LOCAL work_mem = '8MB'", "SET work_mem = '9MB'",
		"SET LOCAL ROLE other", "SET LOCAL TimeZone = 'Asia/Tokyo'", "SHOW work_mem", "SAVEPOINT s", "COMMIT AND CHAIN", "ROLLBACK AND CHAIN",
		"SET LOCAL cpu_tuple_cost = 0.012345678",
	}
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		watchers, other := pair{s.direct.Dial(t), s.behind.Dial(t)}, s.proxied.Dial(t)
		watchers.direct.MustQuery(t, createReport+"; GRANT ALL ON report TO other")
		watchers.proxied.MustQuery(t, createReport+"; GRANT ALL ON report TO other")
		for seed := range uint64(30) {
			random, c := rand.New(rand.NewPCG(seed, 0)), s.connect(t, asIs)
			script := []harness.Step{parseMessages(t, "P unused TABLE child | S"), harness.Query("BEGIN ISOLATION LEVEL REPEATABLE READ")}
			for range 8 {
				sql := pick(random, moves)
				script = append(script, pick(random, []harness.Step{harness.Query(sql), harness.Extended(sql)}))
			}
			other.MustQuery(t, "SELECT stateless(1)")
			for i, step := range append(script, harness.Query("ROLLBACK")) {
				s.same(t, step, c.direct.Do(step), c.proxied.Do(step))
				if want, got := watchers.direct.MustQuery(t, heldSQL), watchers.proxied.MustQuery(t, heldSQL); !slices.Equal(want, got) {
					t.Errorf("after %v the client holds %q, and directly %q", script[:min(i+1, len(script))], got, want)
				}
			}
			c.direct.Close()
			c.proxied.Close()
		}
	})
}

func TestHiddenStatementsFreeNoLock(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		s.behind.Exec(t, createReport)
		other, migration := s.proxied.Dial(t), s.behind.Dial(t)
		for _, call := range []string{"stateless(1)", "run((TABLE report))", "lastval()"} {
			c := s.proxied.Dial(t)
			c.MustQuery(t, "SELECT nextval('spare')")
			c.Do(parseMessages(t, "P unused TABLE child | S"))
			other.MustQuery(t, "SELECT stateless(1)")
			c.Do(parseMessages(t, "P - SELECT *, "+call+" FROM keyless | Ds | H"))
			harness.Must(t, migration.Send(harness.Query(`ALTER TABLE keyless ADD "`+call+`" int`)))
			awaitLockWait(t, s.behind, "keyless")
			expectEnding(t, c.Do(parseMessages(t, "B | E | S")), "", "I")
			expectEnding(t, migration.Receive(), "", "I")
		}
	})
}

func TestHiddenStatementsHideNoCancel(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		migration := s.behind.Dial(t)
		for _, before := range []string{"", "SET TimeZone = 'Asia/Tokyo'", "BEGIN", "SET TimeZone = 'Asia/Tokyo'; BEGIN"} {
			for _, messages := range []string{"B void | E | S", "Q EXECUTE void", "Q CREATE TABLE made (); EXECUTE void", "P - EXECUTE void | B | E | S"} {
				c := s.proxied.Dial(t)
				expectEnding(t, c.Do(parseMessages(t, "P void UPDATE keyless SET v = 'void' RETURNING v | S")), "", "I")
				c.MustQuery(t, before)
				migration.MustQuery(t, "BEGIN; LOCK keyless")
				harness.Must(t, c.Send(parseMessages(t, messages)))
				awaitLockWait(t, s.behind, "keyless")
				harness.Must(t, c.Cancel(s.proxy.Addr))
				if replies := c.Receive(); replies.Code() != canceled {
					t.Fatalf("%s, after %q:\n%v", messages, before, replies)
				}
				migration.MustQuery(t, "ROLLBACK")
				c.Close()
			}
		}
	})
}

func TestProcedureBehindARollbackCannotCommit(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := s.connect(t, asIs)
		play := func(sql string) { s.same(t, sql, c.direct.Query(sql), c.proxied.Query(sql)) }
		play("CREATE PROCEDURE advance(n bigint) LANGUAGE plpgsql AS $$BEGIN INSERT INTO keyless VALUES (n); COMMIT; END$$")
		for _, argument := range []string{"1", "lastval()", "lastval() + nonsense", "run(lower('SELECT 2'))"} {
			for _, sql := range []string{"SELECT nextval('spare')", "BEGIN; SELECT 1/0", "ROLLBACK; CALL advance(" + argument + ")", "TABLE keyless"} {
				play(sql)
			}
		}
	})
}

func TestUnnamedStatementKeepsItsTypes(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		s.behind.Exec(t, "CREATE TABLE readings (n integer)")
		c := s.proxied.Dial(t)
		add := harness.Step{&pgproto3.Bind{ParameterFormatCodes: []int16{1}, Parameters: [][]byte{{0, 0, 0, 5}}}, harness.Execute(0), harness.Sync()}
		c.MustQuery(t, "BEGIN")
		expectEnding(t, c.Do(append(parseMessages(t, "P - INSERT INTO readings VALUES ($1)"), add...)), "", "T")
		expectEnding(t, c.Do(parseMessages(t, "P commit COMMIT | B commit | E | S")), "", "I")
		s.behind.Exec(t, "ALTER TABLE readings ALTER n TYPE real")
		expectEnding(t, c.Do(add), "", "I")
		expectValues(t, c, "TABLE readings", "5", "5")
	})
}

func TestLastvalSeesALateDrawByAMigrationThatItWaitedFor(t *testing.T) {
	const (
		function = "CREATE OR REPLACE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS "
		draws    = function + "$$BEGIN PERFORM nextval('new') WHERE NEW.n = 3; RETURN NEW; END$$"
		trigger  = "CREATE TRIGGER audit BEFORE INSERT ON part FOR EACH ROW EXECUTE FUNCTION audit()"
	)
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		migration := s.behind.Dial(t)
		for _, begin := range []string{"", "BEGIN"} {
			for before, change := range map[string]string{draws: trigger, function + "'BEGIN RETURN NEW; END'; " + trigger: "LOCK part; " + draws} {
				migration.MustQuery(t, `CREATE TABLE late (n int, seen bigint) PARTITION BY LIST (n); CREATE TABLE part PARTITION OF late DEFAULT;
					CREATE SEQUENCE old START 50; CREATE SEQUENCE new; `+before)
				c := s.proxied.Dial(t)
				c.MustQuery(t, "SELECT nextval('old')")
				c.MustQuery(t, begin)
				migration.MustQuery(t, "BEGIN; "+change)
				harness.Must(t, c.Send(harness.Query("INSERT INTO late SELECT n, lastval() FROM generate_series(1, 4) n RETURNING seen")))
				awaitLockWait(t, s.behind, "part")
				migration.MustQuery(t, "COMMIT")
				if replies := c.Receive(); !slices.Equal(replies.Rows(), []string{"50", "50", "50", "1"}) {
					t.Errorf("%s, after %q:\n%v", change, begin, replies)
				}
				c.Close()
				migration.MustQuery(t, "DROP TABLE late; DROP SEQUENCE old, new")
			}
		}
	})
}
