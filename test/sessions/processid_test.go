package sessions

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const pidSchema = `CREATE TABLE asked (n int DEFAULT pg_backend_pid()); CREATE VIEW own AS SELECT pg_backend_pid();
	CREATE FUNCTION tag() RETURNS text LANGUAGE sql AS $$SELECT 'worker ' || pg_backend_pid()$$;
	CREATE FUNCTION steady_id() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN pg_backend_pid(); END$$;
	CREATE FUNCTION register() RETURNS void LANGUAGE sql AS $$INSERT INTO asked VALUES (pg_backend_pid())$$;
	CREATE PROCEDURE announce() LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'worker %', pg_backend_pid(); END$$;
	CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO asked DEFAULT VALUES; RETURN NEW; END$$;
	CREATE TABLE signed (v int); CREATE TRIGGER sign AFTER INSERT ON signed FOR EACH ROW EXECUTE FUNCTION sign();
	CREATE TABLE guarded (n int); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
	CREATE POLICY own ON guarded USING (n <> pg_backend_pid())`

// pidAsks are the ways to call pg_backend_pid(). The lone writes among them are offered to the merge engine.
var pidAsks = []string{
	"Q SELECT pg_backend_pid()", "Q SELECT CAST(pg_backend_pid() AS text)", "Q INSERT INTO asked DEFAULT VALUES RETURNING n", "P - TABLE own | B | E | S",
	"Q SELECT tag()", "Q CALL announce()", "Q COPY (TABLE own) TO STDOUT", "Q COPY (TABLE own) TO STDOUT (FORMAT binary)",
	"Q SELECT tag(), repeat('a', 100000)", "Q SELECT tag()::int", "Q DECLARE c CURSOR FOR TABLE own; FETCH c",
	"Q INSERT INTO asked DEFAULT VALUES", "Q INSERT INTO asked VALUES (pg_backend_pid())", "Q INSERT INTO asked VALUES (steady_id())",
	"P - INSERT INTO signed VALUES (1) | B | E | S", "Q SELECT register()", "Q INSERT INTO guarded VALUES (0)",
	"Q PREPARE p AS TABLE own; EXECUTE p", "Q DELETE FROM asked WHERE n = pg_backend_pid() OR n NOT IN (SELECT pid FROM pg_stat_activity)",
}

const sharedPID = "SELECT pid FROM pg_stat_activity WHERE pid = pg_backend_pid()"

func eachPIDStage(t *testing.T, args []string, test func(t *testing.T, s *stage)) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, harness.Shared(t, install), args...)
		s.behind.Exec(t, pidSchema)
		test(t, s)
	})
}

func pinsOf(t *testing.T, s *stage, c *harness.Client) string {
	t.Helper()
	c.MustQuery(t, ";") // answered once its backend is free or pinned
	return strings.Join(s.console(t).MustQuery(t, "SHOW PINS"), "\n")
}

func TestProcessIDIsOneClientsForLife(t *testing.T) {
	eachPIDStage(t, nil, func(t *testing.T, s *stage) {
		for _, ask := range pidAsks {
			c := s.proxied.Dial(t)
			c.Do(parseMessages(t, ask))
			if pins := pinsOf(t, s, c); !strings.Contains(pins, "pg_backend_pid()") {
				t.Fatalf("%s has pinned nobody: %s", ask, pins)
			}
			pid := c.MustQuery(t, sharedPID)[0]
			c.MustQuery(t, "DISCARD ALL")
			s.console(t).MustQuery(t, "PAUSE")
			s.console(t).MustQuery(t, "RESUME")
			expectValues(t, c, sharedPID, pid)
			expectValues(t, s.behind.Dial(t), "DELETE FROM asked WHERE n <> "+pid+" RETURNING n")
			s.behind.Exec(t, "TRUNCATE asked")
			c.Close()
			harness.Eventually(t, "the end of the backend that was named by "+ask, func() bool {
				return s.behind.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE pid = "+pid) == "0"
			})
		}
	})
}

func TestProcessIDIsRefusedPastTheCapBeforeAnyEffect(t *testing.T) {
	eachPIDStage(t, append([]string{"--backend-wait=200ms"}, fewBackends...), func(t *testing.T, s *stage) {
		takeAllPins(t, s)
		for _, ask := range pidAsks {
			if replies := s.proxied.Dial(t).Do(parseMessages(t, ask)); replies.Code() != "53300" || len(replies) > 3 {
				t.Errorf("%s:\n%v", ask, replies)
			}
		}
		c := s.proxied.Dial(t)
		c.MustQuery(t, "BEGIN; SELECT 2")
		replies := c.Query("INSERT INTO signed VALUES (1)")
		if expectEnding(t, replies, "53300", "E"); !strings.Contains(replies.String(), "plain-functions") {
			t.Errorf("no way out is named:\n%v", replies)
		}
		c.MustQuery(t, "ROLLBACK")
		c.MustQuery(t, sharedPID)
		expectValues(t, c, "TABLE asked UNION ALL TABLE signed")
	})
}

func TestProcessIDThatIsDefinedLaterPinsToo(t *testing.T) {
	eachPIDStage(t, nil, func(t *testing.T, s *stage) {
		s.behind.Exec(t, "CREATE TABLE later (v int, pid int)")
		for _, insert := range []string{"INSERT INTO later (v) VALUES (1)", "BEGIN; INSERT INTO later (v) VALUES (1); COMMIT"} {
			c := s.proxied.Dial(t)
			s.behind.Exec(t, "ALTER TABLE later ALTER pid DROP DEFAULT")
			for range 3 {
				s.proxied.Exec(t, insert)
			}
			s.behind.Exec(t, "TRUNCATE later", "ALTER TABLE later ALTER pid SET DEFAULT pg_backend_pid()")
			c.MustQuery(t, insert)
			pid := s.behind.Value(t, "SELECT pid FROM later")
			if pins := pinsOf(t, s, c); !strings.Contains(pins, pid) {
				t.Errorf("%s has not pinned %s: %s", insert, pid, pins)
			}
		}
	})
}

func TestProcessIDThatIsTakenOutOfADefinitionNeedsNoPin(t *testing.T) {
	eachPIDStage(t, append([]string{"--backend-wait=200ms"}, fewBackends...), func(t *testing.T, s *stage) {
		takeAllPins(t, s)
		for _, lead := range []string{";", "BEGIN; SELECT 2"} {
			s.behind.Exec(t, "CREATE OR REPLACE VIEW own AS SELECT pg_backend_pid()")
			c := s.proxied.Dial(t)
			harness.Eventually(t, "a refusal", func() bool { return s.proxied.Dial(t).Query("TABLE own").Code() == "53300" })
			s.behind.Exec(t, "CREATE OR REPLACE VIEW own AS SELECT 7 AS pg_backend_pid")
			c.MustQuery(t, lead)
			expectValues(t, c, "TABLE own", "7")
			c.MustQuery(t, "ROLLBACK")
		}
	})
}

func TestProcessIDPinsWhereTheCatalogIsClosed(t *testing.T) {
	eachPIDStage(t, nil, func(t *testing.T, s *stage) {
		s.behind.As("postgres", "").Exec(t, "REVOKE SELECT ON pg_catalog.pg_proc, pg_catalog.pg_class FROM PUBLIC")
		c := s.proxied.Dial(t)
		pid := c.MustQuery(t, "SELECT pg_backend_pid() FROM (SELECT count(*) FROM asked) n")[0]
		c.MustQuery(t, "DISCARD ALL")
		expectValues(t, c, "SELECT pg_backend_pid()", pid)
	})
}

func TestMonitorsAndVouchedCallsTakeNoPin(t *testing.T) {
	eachPIDStage(t, []string{"--plain-functions=sign"}, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		for _, sql := range []string{"SELECT pid, (pid = pg_backend_pid()) FROM pg_stat_activity", "SELECT FROM pg_locks WHERE pid <> pg_backend_pid()", "INSERT INTO signed VALUES (1)"} {
			if c.MustQuery(t, sql); pinsOf(t, s, c) != "" {
				t.Fatalf("%s has pinned its client", sql)
			}
		}
	})
}

func TestVouchedProcessIDTakesNoPin(t *testing.T) {
	eachPIDStage(t, []string{"--plain-functions=pg_backend_pid"}, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		for _, sql := range []string{"SELECT pg_backend_pid()", "INSERT INTO asked DEFAULT VALUES RETURNING n, repeat('a', 100000)", "INSERT INTO signed VALUES (1)"} {
			if c.MustQuery(t, sql); pinsOf(t, s, c) != "" {
				t.Fatalf("%s has pinned its client", sql)
			}
		}
	})
}
