package sessions

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// breakBinds makes the server refuse the nth Bind from now that the proxy sends for itself, and all later ones if that
// is asked. It reports whether there has been one.
func breakBinds(r *faultlink.Relay, n int64, andLater bool) (broken func() bool) {
	var seen atomic.Int64
	r.SetRule(func(m faultlink.Message) faultlink.Action {
		if m.Is(faultlink.ToServer, 'B') && bytes.HasPrefix(m.Body, []byte("\x00\x00")) {
			if at := seen.Add(1); at == n || andLater && at > n {
				m.Body[len(m.Body)-1] = 1 // a count of result formats that do not follow
			}
		}
		return faultlink.Action{}
	})
	return func() bool { return seen.Load() >= n }
}

// Each statement of a scrub fails in turn, once or for good. The owner keeps its values and the next client finds none.
func TestFailedScrubShowsNobodyElsesValue(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		// Clients share backends only if they log in alike. The twin, with the owner's settings too, is given the owner's.
		owner, twin, next := s.proxied.Dial(t), s.proxied.Dial(t), s.proxied.Dial(t)
		owner.MustQuery(t, "SET app.mine = 'mine'; SET ROLE other")
		twin.MustQuery(t, "SET app.mine = 'mine'; SET ROLE other")
		next.MustQuery(t, "SET app.mine = ''")
		const draw = "SELECT nextval('spare'), (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid()); CLOSE ALL; UNLISTEN * -- so that there is a scrub"
		shared := 0
		for _, andLater := range []bool{false, true} {
			for n, broken := int64(1), true; broken; n++ {
				owner.MustQuery(t, draw)
				owner.MustQuery(t, ";") // answered once the backend is back
				wasBroken := breakBinds(r, n, andLater)
				drawn, pid, _ := strings.Cut(owner.MustQuery(t, draw)[0], "|")
				owner.MustQuery(t, ";")
				if broken = wasBroken(); n == 1 && !broken {
					t.Fatal("no scrub was seen")
				}
				r.SetRule(nil)
				for _, c := range []*harness.Client{twin, next} {
					if c.MustQuery(t, "BEGIN; SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")[0] == pid {
						shared++
					}
					if replies := c.Query(readLastval); replies.Code() != undrawn {
						t.Fatalf("after statement %d has failed:\n%v", n, replies)
					}
					c.MustQuery(t, "ROLLBACK")
					c.MustQuery(t, ";")
				}
				expectValues(t, next, "SELECT current_user, current_setting('app.mine')", "app|")
				expectValues(t, owner, "SELECT current_user, current_setting('app.mine'), currval('spare')", "other|mine|"+drawn)
			}
		}
		if shared == 0 {
			t.Error("the clients have shared no backend")
		}
	})
}

// After plain work, a backend forgets its values ahead of the next client's statement, which must not run if that fails.
func TestStatementDoesNotRunIfItsBackendKeepsAnothersValue(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		var forgets sync.Map // the names under which that is prepared
		var breaking, broken atomic.Bool
		r.SetRule(func(m faultlink.Message) faultlink.Action {
			fields := strings.Split(string(m.Body), "\x00")
			if m.Is(faultlink.ToServer, 'P') && fields[0] != "" && fields[1] == "DISCARD SEQUENCES" {
				forgets.Store(fields[0], nil)
			} else if m.Is(faultlink.ToServer, 'B') && breaking.Load() {
				if _, ok := forgets.Load(fields[1]); ok {
					m.Body[len(m.Body)-1] = 1 // a count of result formats that do not follow
					broken.Store(true)
				}
			}
			return faultlink.Action{}
		})
		owner, next := s.proxied.Dial(t), s.proxied.Dial(t)
		for _, step := range []harness.Step{harness.Query(readLastval), harness.Extended(readLastval)} {
			broken.Store(false)
			harness.Eventually(t, "a failure to forget", func() bool {
				owner.MustQuery(t, "SELECT nextval('spare')")
				breaking.Store(true)
				defer breaking.Store(false)
				if replies := next.Do(step); !replies.Failed() || replies.Broken() {
					t.Fatalf("the next client gets:\n%v", replies)
				}
				return broken.Load()
			})
		}
	})
}

// A backend whose scrub has no answer yet serves nobody else, though its client has had its own answer.
func TestUnconfirmedBackendServesNobody(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		c := s.proxied.Dial(t)
		acquaint(t, s, "SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")
		held, release := holdMessage(t, r, func(m faultlink.Message) bool {
			return m.Is(faultlink.ToClient, 'C') && bytes.HasPrefix(m.Body, []byte("DISCARD TEMP"))
		})
		defer release()
		harness.Must(t, c.Send(harness.Query("SET work_mem = 5000; SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")))
		harness.Eventually(t, "a scrub", held)
		other := s.proxied.Value(t, "SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")
		release()
		if own := c.Receive().Rows(); len(own) != 1 || own[0] == other {
			t.Errorf("backend %s has served the next client, and %q the first", other, own)
		}
	})
}

// An extension's own variables outlive every scrub.
func TestExtensionStateStaysWithItsOwner(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		s.behind.As("postgres", "").Exec(t, "CREATE EXTENSION isn", "CREATE VIEW weakening AS SELECT isn_weak(true); GRANT ALL ON weakening TO app")
		const badNumber = "SELECT '978-0-393-04002-1'::isbn13"
		for _, weaken := range []string{"SELECT isn_weak(true)", "TABLE weakening", "SELECT run('SELECT isn_weak(true)')"} {
			c := s.proxied.Dial(t)
			c.MustQuery(t, weaken)
			c.MustQuery(t, ";")
			if replies := s.proxied.Dial(t).Query(badNumber); replies.Code() != "22P02" {
				t.Errorf("after another's %s:\n%v", weaken, replies)
			}
			if !strings.Contains(weaken, "run") {
				c.MustQuery(t, badNumber)
			}
			c.Close()
		}
	})
}

// An error of the proxy's own in the server's log would trip an alert, and a new backend costs milliseconds.
func TestCommonWorkCostsNoErrorAndNoBackend(t *testing.T) {
	eachRelayedStage(t, func(t *testing.T, s *stage, r *faultlink.Relay) {
		var failures atomic.Int32
		r.SetRule(func(m faultlink.Message) faultlink.Action {
			if m.Is(faultlink.ToClient, 'E') {
				failures.Add(1)
			}
			return faultlink.Action{}
		})
		const findOrCreate = `CREATE OR REPLACE FUNCTION pg_temp.testfunc(OUT response t) AS $body$ BEGIN
			INSERT INTO t (v) VALUES ('found') RETURNING * INTO response; END $body$ LANGUAGE plpgsql;
			SELECT id FROM pg_temp.testfunc(); DROP FUNCTION IF EXISTS pg_temp.testfunc();`
		elsewhere, pids := s.behind.Dial(t), map[string]bool{}
		work := func(c *harness.Client, round int, middle string) {
			pids[c.MustQuery(t, fmt.Sprint("SET app.tenant = ", round, "; SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())"))[0]] = true
			elsewhere.MustQuery(t, "CREATE TEMP TABLE passing (id serial); ANALYZE passing; DROP TABLE passing")
			for _, sql := range []string{"BEGIN", "SET LOCAL app.tenant = 0", middle, "COMMIT", "UPDATE t SET v = 'x'"} {
				c.MustQuery(t, sql)
			}
			pids[c.MustQuery(t, "SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")[0]] = true
			c.MustQuery(t, ";")
		}
		for round := range 12 {
			c := s.proxied.Dial(t)
			work(c, round, "SELECT stateless(1)")
			c.Close()
		}
		c := s.proxied.Dial(t) // a backend with a temporary schema serves only clients that have made one
		for round := range 12 {
			work(c, round, findOrCreate)
		}
		if n := failures.Load(); n > 0 || len(pids) > 2 {
			t.Errorf("%d statements have failed, on %d backends", n, len(pids))
		}
	})
}

// The proxy's own queries look at a few sequences, each of which costs a lock, however large the catalog.
func TestLargeCatalog(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{
			"fsync": "off", "autovacuum": "off",
		}})
		const schemas = 300
		db := pg.NewDatabase(t, "CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; END $$",
			fmt.Sprintf(`DO $$ BEGIN FOR n IN 1..%d LOOP
				EXECUTE format('CREATE SCHEMA t%%s CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (START %%1$s001))', n);
				FOR m IN 1..20 LOOP EXECUTE format('CREATE SEQUENCE t%%s.spare%%s', n, m); END LOOP; COMMIT; END LOOP; END $$`, schemas))
		// A backend reports what it has read by the time that it ends.
		sequencesRead := func() int {
			harness.Eventually(t, "all other backends to end", func() bool {
				return db.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'") == "1"
			})
			return int(number(t, db.Value(t, "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_sys_tables WHERE relname = 'pg_sequence'")))
		}
		before, proxy := sequencesRead(), harness.StartProxy(t, pg.URL, fewBackends...)
		c := db.Via(proxy.Addr).Dial(t)
		for _, step := range []struct{ draw, sequence, want string }{
			{"BEGIN; INSERT INTO t17.orders SELECT; COMMIT", "t17.orders_id_seq", "17001"},
			{"SET search_path = t170, public; INSERT INTO orders SELECT", "t170.orders_id_seq", "170001"},
			{"BEGIN; SET LOCAL search_path = t171; INSERT INTO orders SELECT; COMMIT", "t171.orders_id_seq", "171001"},
			{"INSERT INTO orders SELECT", "t170.orders_id_seq", "170002"},
			{"SELECT run('INSERT INTO t299.orders SELECT')", "t299.orders_id_seq", "299001"},
		} {
			c.MustQuery(t, step.draw)
			expectValues(t, c, "SELECT lastval(), currval('"+step.sequence+"')", step.want+"|"+step.want)
		}
		if proxy.Kill(); sequencesRead()-before > 10*schemas {
			t.Errorf("the proxy has read %d rows about sequences", sequencesRead()-before)
		}
		// Only a computed name costs a look at all of them, or two if the server's counts end meanwhile.
		before, proxy = sequencesRead(), harness.StartProxy(t, pg.URL, fewBackends...)
		c = db.Via(proxy.Addr).Dial(t)
		c.MustQuery(t, "SELECT nextval(lower('T298.SPARE3'))")
		expectValues(t, c, "SELECT lastval(), currval('t298.spare3')", "1|1")
		if proxy.Kill(); sequencesRead()-before > 10*schemas+2*21*schemas {
			t.Errorf("for a computed name the proxy has read %d rows about sequences", sequencesRead()-before)
		}
	})
}

// postgis_topology installs such a cast. Only statements that can have a value of its source type pay for it.
func TestCastWithDynamicSQLSlowsOnlyItsOwnType(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		s.behind.Exec(t, `CREATE TYPE shape AS ENUM ('dot'); CREATE TYPE topology AS (n int); CREATE TABLE shapes (v shape);
			CREATE TABLE topologies AS SELECT ROW(1)::topology AS v;
			CREATE FUNCTION to_shape(topology) RETURNS shape LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SET work_mem = 5000'; RETURN 'dot'; END $$;
			CREATE CAST (topology AS shape) WITH FUNCTION to_shape AS IMPLICIT`)
		c := s.proxied.Dial(t)
		for _, sql := range []string{"SELECT count(*) FROM t", "UPDATE shapes SET v = 'dot'::shape"} {
			harness.Eventually(t, sql+" to need no read of the settings", func() bool {
				before := s.probes(t, "settings")
				c.MustQuery(t, sql)
				return s.probes(t, "settings") == before
			})
		}
		c.MustQuery(t, "INSERT INTO shapes SELECT v FROM topologies")
		expectValues(t, c, "SHOW work_mem", "5000kB")
	})
}
