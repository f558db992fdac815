package merging

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestLockTimeoutAtATableIsTheServers(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (id bigserial, k int)"}, func(t *testing.T, s *stage) {
		const insert = "/* é */ INSERT INTO\n public.t (k) VALUES (1)"
		dial := func(target harness.Target) *harness.Client {
			c := target.With("client_encoding", "UTF8").Dial(t)
			c.Do(harness.Step{harness.Parse("s", insert), harness.Sync()})
			c.MustQuery(t, "SET lock_timeout = 500")
			return c
		}
		direct, proxied := dial(s.direct), dial(s.proxied())
		steps := []harness.Step{
			harness.Query(insert),
			{harness.Bind("s"), harness.DescribePortal(), harness.Execute(0), harness.Sync()},
			harness.Extended(insert),
		}
		for _, step := range steps {
			before := s.metrics()
			harness.Eventually(t, "a row to merge", func() bool {
				proxied.Do(step)
				return s.metrics().Since(before).Inserts("merged") > 0
			})
		}
		s.hold("LOCK t")
		named := harness.Step{harness.Parse("n", insert), harness.Bind("n"), harness.Execute(0), harness.Sync()}
		for _, step := range append(steps, named, named) { // a Parse that has failed leaves its name free
			// The server's error for a Bind has a position only if it must parse again, as after a replay or DDL in any database.
			_, binds := step[0].(*pgproto3.Bind)
			direct.Rewrite = func(m pgproto3.BackendMessage) {
				if e, ok := m.(*pgproto3.ErrorResponse); ok && binds {
					e.Position = 0
				}
			}
			proxied.Rewrite = direct.Rewrite
			if replies := harness.Compare(t, direct, proxied, step); replies.Code() != "55P03" {
				t.Fatal(replies)
			}
		}
		harness.Compare(t, direct, proxied, harness.Step{harness.Bind(""), harness.Execute(0), harness.Sync()})
	})
}

// A server waits for the table in the request's first message, so it acknowledges none and keeps no statement.
func TestCancelOfAWaitForATableFailsTheFirstMessage(t *testing.T) {
	const plain = "INSERT INTO t (at) VALUES ($1)"
	type way struct {
		value   string
		studied bool
	}
	eachNamed(t, map[string]way{
		"parked":    {"2020-01-01", true},
		"alone":     {"now", true},
		"unstudied": {"2020-01-01", false},
	}, func(t *testing.T, w way) {
		eachStage(t, []string{"CREATE TABLE t (at timestamptz)"}, func(t *testing.T, s *stage) {
			client := s.proxied().Dial(t)
			run := harness.Step{harness.Bind("s", w.value), harness.Execute(0), harness.Sync()}
			named := append(harness.Step{harness.Parse("s", plain)}, run...)
			if w.studied {
				harness.Eventually(t, "a row to merge", func() bool {
					client.Do(harness.Extended(plain, "2020-01-01"))
					return s.metrics().Inserts("merged") > 0
				})
			}
			for _, step := range []harness.Step{named, run} {
				harness.Eventually(t, "the node to be idle", func() bool { return s.metrics().Sum("pgcarpool_backends_leased") == 0 })
				holder := s.hold("LOCK t")
				harness.Must(t, client.Send(step))
				s.awaitBlocked(1)
				harness.Must(t, client.Cancel(s.proxy.Addr))
				if replies := client.Receive(); replies.Code() != "57014" || strings.Contains(fmt.Sprint(replies), "Complete") {
					t.Errorf("want only a cancel, got:\n%v", replies)
				}
				holder.MustQuery(t, "COMMIT")
				if replies := client.Do(step); replies.Code() != "" {
					t.Fatalf("the same request got:\n%v", replies)
				}
			}
		})
	})
}

// A deferred key is checked in the commit, which statement_timeout does not cover. It does cover what the row waits for before that.
func TestStatementTimeoutEndsAWaitAheadOfADeferredKey(t *testing.T) {
	const schema = `CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1);
		CREATE TABLE t (id bigserial, k int UNIQUE, p int REFERENCES parent DEFERRABLE INITIALLY DEFERRED) PARTITION BY LIST (k);
		CREATE TABLE part PARTITION OF t DEFAULT`
	eachNamed(t, map[string]string{
		"its own key":   "SELECT FROM parent FOR UPDATE; INSERT INTO t (k) VALUES (7)",
		"its partition": "LOCK parent, part",
	}, func(t *testing.T, hold string) {
		eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
			const insert = "INSERT INTO t (k, p) VALUES ($1, 1)"
			client := s.proxied().Dial(t)
			harness.Eventually(t, "a row to merge", func() bool {
				client.Do(harness.Extended(insert, nil))
				return s.metrics().Inserts("merged") > 0
			})
			client.MustQuery(t, "SET statement_timeout = '2s'")
			s.hold(hold)
			if replies := client.Do(harness.Extended(insert, 7)); replies.Code() != "57014" {
				t.Errorf("want a timeout, got:\n%v", replies)
			}
		})
	})
}

// The node parses such a statement again in each lease, and the server's error for that would have a position.
// It is not compared with a direct client's, which has one too after DDL in any database.
func TestLockTimeoutOfAPreparedStatementHasNoPosition(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (k int)"}, func(t *testing.T, s *stage) {
		const insert = "INSERT INTO t SELECT generate_series(1, 2)"
		client := s.proxied().Dial(t)
		client.Do(harness.Step{harness.Parse("s", insert), harness.Sync()})
		client.MustQuery(t, "PREPARE p AS "+insert)
		client.MustQuery(t, "SET lock_timeout = 100")
		s.hold("LOCK t")
		for _, c := range []struct {
			step   harness.Step
			parses bool
		}{
			{harness.Step{harness.Bind("s"), harness.Execute(0), harness.Sync()}, false},
			{harness.Query("EXECUTE p"), false},
			{harness.Extended(insert), true},
		} {
			if replies := client.Do(c.step); replies.Code() != "55P03" || strings.Contains(fmt.Sprint(replies), "Position") != c.parses {
				t.Errorf("want a lock timeout, with a position only for a Parse, got:\n%v", replies)
			}
		}
	})
}

// No backend is left for the row, so only the node can end its wait.
func TestLockTimeoutEndsAWaitForABackendAtALockedTable(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (k int)"}, func(t *testing.T, s *stage) {
		const patient = 12
		row := numbered("INSERT INTO t VALUES ($1)")
		c := s.crowd(s.proxied(), 1)
		c.clients[0].MustQuery(t, "SET lock_timeout = 200")
		c.warm(row)
		s.hold("LOCK t")
		for n := range patient {
			s.send(s.proxied(), row(n))
		}
		s.awaitBlocked(patient)
		harness.Must(t, c.clients[0].Send(row(0)))
		expect(t, c.clients[0], "55P03")
	}, fewBackends...)
}

// A flush of updates may lock every partition. Alone, a row asks only for its own.
func TestLockOnAnotherPartitionGivesNoLockTimeout(t *testing.T) {
	const schema = `CREATE TABLE t (k int PRIMARY KEY, n int) PARTITION BY RANGE (k); CREATE TABLE free PARTITION OF t DEFAULT WITH (fillfactor = 10);
		CREATE TABLE locked PARTITION OF t FOR VALUES FROM (MINVALUE) TO (0); INSERT INTO t SELECT generate_series(-5000, 5000), 0`
	eachNamed(t, map[string]string{
		"update": "UPDATE t SET n = 1 WHERE k = $1",
		"upsert": "INSERT INTO t VALUES ($1) ON CONFLICT (k) DO UPDATE SET n = 1",
	}, func(t *testing.T, sql string) {
		eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
			row, c := numbered(sql), s.crowd(s.proxied().With("lock_timeout", "100"), 40)
			c.warm(row)
			s.admin("UPDATE t SET n = 0 WHERE n = 1")
			s.hold("LOCK locked")
			for _, e := range c.abreast(func(n int) harness.Step { return row(n * (1 - n%2*2)) }) {
				if want := []string{"", "55P03"}[e.n%2]; e.replies.Code() != want {
					t.Errorf("row %d got %q, and not %q", e.n, e.replies.Code(), want)
				}
			}
			if updated := s.count("SELECT sum(n) FROM free"); updated != len(c.clients)/2 {
				t.Errorf("%d rows of the free partition were updated", updated)
			}
		}, fewBackends...)
	})
}

func TestStatementTimeoutEndsASlowTrigger(t *testing.T) {
	schema := []string{`CREATE TABLE t (rounds int, digest text); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN FOR i IN 1..NEW.rounds LOOP NEW.digest := md5(NEW.digest); END LOOP; RETURN NEW; END';
		CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()`}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		const sql = "INSERT INTO t VALUES ($1, 'x')"
		c := s.crowd(s.proxied(), 1)
		c.warm(func(int) harness.Step { return harness.Extended(sql, 1) })
		c.clients[0].MustQuery(t, "SET statement_timeout = 300")
		harness.Must(t, c.clients[0].Send(harness.Extended(sql, 5_000_000)))
		expect(t, c.clients[0], "57014")
	})
}

// A crowd that outnumbers the backends meets a lock. Directly, all time out if it stays, and all are stored if it goes in time.
func TestCrowdKeepsItsTimeouts(t *testing.T) {
	const (
		schema = `CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(0, 1000);
			CREATE TABLE t (id bigserial, k int REFERENCES parent);
			CREATE TABLE whole (k int PRIMARY KEY, n int) PARTITION BY RANGE (k); CREATE TABLE part PARTITION OF whole DEFAULT;
			INSERT INTO whole SELECT generate_series(0, 1000)`
		insert, update = "INSERT INTO t (k) VALUES ($1)", "UPDATE whole SET n = 1 WHERE k = $1"
	)
	type wait struct {
		sql, hold string
		unstudied bool
	}
	eachNamed(t, map[string]wait{
		"their table":         {sql: insert, hold: "LOCK t"},
		"a new form's table":  {sql: insert, hold: "LOCK t", unstudied: true},
		"their parent":        {sql: "INSERT INTO t (id, k) VALUES ($1::int, 0)", hold: "SELECT FROM parent FOR UPDATE"},
		"a parent each":       {sql: insert, hold: "SELECT FROM parent FOR UPDATE"},
		"a row each":          {sql: update, hold: "UPDATE whole SET n = 2"},
		"the parents' table":  {sql: insert, hold: "LOCK parent"},
		"their partition":     {sql: update, hold: "LOCK part"},
		"a partitioned table": {sql: update, hold: "LOCK whole"},
	}, func(t *testing.T, w wait) {
		eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
			c, row := s.crowd(s.proxied(), 24), numbered(w.sql)
			if !w.unstudied {
				c.warm(row)
			}
			holder := s.hold(w.hold)
			for n, client := range c.clients {
				client.MustQuery(t, "SET lock_timeout = '1h'; SET statement_timeout = '1h'")
				harness.Must(t, client.Send(row(n)))
			}
			s.awaitBlocked(len(c.clients)) // so no backend is left, and only the node can end the others' waits
			for setting, code := range map[string]string{"lock_timeout": "55P03", "statement_timeout": "57014"} {
				hasty := s.crowd(s.proxied(), 12)
				for n, client := range hasty.clients {
					client.MustQuery(t, "SET "+setting+" = '1s'")
					harness.Must(t, client.Send(row(100+n)))
				}
				for _, client := range hasty.clients {
					expect(t, client, code)
				}
			}
			holder.MustQuery(t, "COMMIT")
			for _, client := range c.clients {
				expect(t, client, "")
			}
		}, fewBackends...)
	})
}

func TestLookUpInAFreePartitionGetsNoLockTimeout(t *testing.T) {
	const schema = `CREATE TABLE t (n int); CREATE TABLE users (k int PRIMARY KEY, n int) PARTITION BY RANGE (k); CREATE TABLE free PARTITION OF users DEFAULT;
		CREATE TABLE locked PARTITION OF users FOR VALUES FROM (MINVALUE) TO (0); INSERT INTO users SELECT generate_series(-500, 500), 0`
	eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
		row, c := numbered("INSERT INTO t VALUES ((SELECT n FROM users WHERE k = $1))"), s.crowd(s.proxied().With("lock_timeout", "100"), 40)
		c.warm(row)
		s.hold("LOCK locked")
		made := c.abreast(func(n int) harness.Step { return row(n * (1 - n%2*2)) })
		expectCodes(t, made, func(n int) string { return []string{"", "55P03"}[n%2] })
	}, fewBackends...)
}

// The timeouts are below a flush's, as the harness sets it. The crowd's are the longer, so its backends would not come free in time.
func TestShortTimeoutFailsNoRowBehindOthersLock(t *testing.T) {
	const schema = `CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(0, 1000);
		CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := 2; RETURN NEW; END';
		CREATE TRIGGER f BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f()`
	eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
		const crowd = 12
		row, free := numbered("UPDATE t SET n = 1 WHERE k = $1"), s.crowd(s.proxied().With("statement_timeout", "18s"), 1)
		free.warm(row)
		s.admin("INSERT INTO t SELECT generate_series(-100, -1)")
		s.hold("SELECT FROM t WHERE k < 0 FOR UPDATE")
		for i := range crowd { // the rows of one key would leave backends free
			s.send(s.proxied().With("statement_timeout", "24s"), row(-1-i))
		}
		harness.Eventually(t, "the crowd to outnumber its backends", func() bool {
			return s.lockWaiters() > 1 && s.metrics().Parked() > crowd/2 && s.metrics().Sum("pgcarpool_backend_waiters", `class="waiter"`) > 0
		})
		expectCodes(t, free.send(3, row), nil)
	}, fewBackends...)
}
