package merging

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Rows of tables that are not busy share a commit, and where a form has only one or two, each is a statement of its own.

// TestCasesInPairs is TestCases for such statements.
func TestCasesInPairs(t *testing.T) {
	t.Parallel()
	cases := slices.DeleteFunc(casesIn(t, "cases"), func(c testCase) bool { return c.how == passes })
	eachOfCases(t, cases, func(t *testing.T, pg *harness.Postgres, c testCase) {
		const most = 12
		s := c.stage(t, pg)
		for pair := range slices.Chunk(c.inserts[:min(len(c.inserts), most)], 2) {
			if strings.Contains(fmt.Sprint(pair), "CREATE TEMP") {
				continue // a pinned client's row is in no flush; TestCases covers it
			}
			alike := len(pair) == 2 && pair[0].role == pair[1].role && reflect.DeepEqual(pair[0].before, pair[1].before)
			r := s.compareAbreastUntil(pair, "the pair to merge, in one flush if it can", func(r *round) bool {
				if c.how != merges && c.how != flushes {
					return true
				}
				return r.counted.Inserts("merged") >= r.mustMerge() && (!alike || r.mustMerge() < 2 || r.counted.Flushes("committed") == 1)
			})
			if own := int(r.counted.Sum("pgcarpool_flushed_rows_total", `encoding="own"`)); own < r.counted.Inserts("merged") {
				t.Errorf("only %d rows were statements of their own: %s", own, r.summary())
			}
		}
	})
}

func TestDDLInPairs(t *testing.T) {
	t.Parallel()
	eachCase(t, "ddl", func(t *testing.T, pg *harness.Postgres, c testCase) {
		for when, during := range map[string]bool{"before the flush": false, "during the flush": true} {
			t.Run(when, func(t *testing.T) {
				t.Parallel()
				pair := c.inserts[:min(len(c.inserts), 2)]
				c.play(t, pg, func(s *stage) {
					flushes.check(s, s.compare(pair, false), false)
					s.meetChange(pair, c.change, during)
				})
			})
		}
	})
}

// compareAbreast runs the inserts one by one and then abreast, and checks both outcomes.
func (s *stage) compareAbreast(inserts []insert) *round {
	s.t.Helper()
	s.compare(inserts, false)
	r := s.connect(s.proxied(), inserts)
	s.play(r, s.abreast)
	s.check("abreast", r, false, func(i int) harness.Transcript { return s.alone(inserts[i]) })
	return r
}

// compareAbreastUntil repeats compareAbreast until a round is as wanted, since a slow flush makes a node cut its next batches smaller.
func (s *stage) compareAbreastUntil(inserts []insert, what string, wanted func(*round) bool) (r *round) {
	s.t.Helper()
	harness.Eventually(s.t, what, func() bool {
		r = s.compareAbreast(inserts)
		return wanted(r)
	})
	return r
}

var debugLog = []string{"--log-level", "debug"}

// hasRolledBack reports whether a flush of so many rows has failed with a SQLSTATE. The node must have debugLog.
func (s *stage) hasRolledBack(rows int, code string) bool {
	return regexp.MustCompile(fmt.Sprintf(`msg="a flush rolled back" rows=%d cause=%s `, rows, code)).MatchString(s.proxy.Log(s.t))
}

// ask is a literal insert by a role, and what its client asks next.
func ask(role, sql string, then ...string) insert {
	in := insert{role: role, step: harness.Query(sql)}
	for _, query := range then {
		in.after = append(in.after, harness.Query(query))
	}
	return in
}

// study has the node study the forms of simple queries, and sends no row. A node that has timed no flush takes all that is parked.
func (s *stage) study(inserts []insert) {
	s.t.Helper()
	client := s.proxied().Dial(s.t)
	for _, in := range inserts {
		harness.Must(s.t, client.Send(harness.Step{harness.Parse("", in.step[0].(*pgproto3.Query).String), harness.DescribeStatement(""), harness.Sync()}))
		expect(s.t, client, "")
	}
}

func TestMixedTablesShareACommit(t *testing.T) {
	schema := []string{`CREATE TABLE a (id bigserial, k int PRIMARY KEY); CREATE TABLE b (id bigserial, v text CHECK (v <> 'bad'));
		CREATE TABLE c (k int PRIMARY KEY, n int); INSERT INTO c VALUES (1, 1)`}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		inserts := []insert{
			ask("", "INSERT INTO a (k) VALUES (1) RETURNING *", "SELECT k FROM a WHERE id = lastval()"),
			ask("", "INSERT INTO b (v) VALUES ('x')", "SELECT v FROM b WHERE id = currval('b_id_seq')", "SELECT currval('a_id_seq')"),
			ask("", "INSERT INTO b (v) VALUES ('bad')"),
			ask("", "INSERT INTO a (k) VALUES (2)", "SELECT k FROM a WHERE id = lastval()"),
			ask("", "INSERT INTO c VALUES (1, 5) ON CONFLICT DO NOTHING", "SELECT lastval()"),
			ask("", "INSERT INTO c VALUES (2, 5) ON CONFLICT (k) DO UPDATE SET n = c.n + 1 RETURNING n"),
		}
		s.study(inserts)
		r := s.connect(s.proxied(), inserts)
		s.play(r, s.abreast)
		s.check("abreast", r, false, func(i int) harness.Transcript { return s.alone(inserts[i]) })
		if m := r.counted; m.Inserts("merged") != 5 || m.Inserts("replayed") != 1 || m.Flushes("committed") != 1 {
			s.t.Errorf("want five rows in one commit and one replay, got %s", r.summary())
		}
		s.compareAbreast(inserts) // on a node that has seen the bad row
	})
}

// Alone, neither row finds its parent.
func TestMixedRowsAreNotEachOthersParents(t *testing.T) {
	schema := []string{`CREATE TABLE a (k int PRIMARY KEY, p int); CREATE TABLE b (k int PRIMARY KEY, p int REFERENCES a DEFERRABLE INITIALLY DEFERRED);
		ALTER TABLE a ADD FOREIGN KEY (p) REFERENCES b DEFERRABLE INITIALLY DEFERRED`}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		inserts := []insert{ask("", "INSERT INTO a VALUES (1, 2)"), ask("", "INSERT INTO b VALUES (2, 1)"), ask("", "INSERT INTO b VALUES (3, NULL)")}
		s.compareAbreastUntil(inserts, "a flush of all three rows to fail", func(r *round) bool {
			if r.stores() != 1 {
				t.Fatalf("want one row stored, got %s", r.summary())
			} else if r.counted.Inserts("merged") != 1 {
				s.t.Errorf("want one row merged, got %s", r.summary())
			}
			return s.hasRolledBack(len(inserts), "23503")
		})
	}, debugLog...)
}

// Each role in turn is the first to use the form, and so the one for which it is studied.
func TestMixedRolesShareAVerdictAndNoRights(t *testing.T) {
	const table, loud = "CREATE TABLE t (id bigserial, v int); GRANT ALL ON t, t_id_seq TO writer;",
		"CREATE FUNCTION leave(int) RETURNS bool LANGUAGE sql AS $$ SELECT set_config('app.seen', $1::text, false) IS NOT NULL $$;"
	t.Parallel()
	for name, c := range map[string]struct {
		schema string
		merged [2]int // of four rows, with each role first
	}{
		"equal rights":              {table + "GRANT ALL ON t, t_id_seq TO other", [2]int{4, 4}},
		"no right on the table":     {table, [2]int{2, 2}},
		"no right to read":          {table + "GRANT INSERT ON t TO other; GRANT UPDATE ON t_id_seq TO other", [2]int{2, 2}},
		"an unreadable sequence":    {table + "GRANT ALL ON t TO other; GRANT UPDATE ON t_id_seq TO other", [2]int{4, 4}},
		"a table in its own schema": {table + "CREATE SCHEMA AUTHORIZATION other CREATE TABLE t (id bigserial, w text, v numeric)", [2]int{4, 4}},
		"a trigger with a notice": {table + `GRANT ALL ON t, t_id_seq TO other;
			CREATE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'seen'; PERFORM now(); RETURN NEW; END $$;
			CREATE TRIGGER say BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION say()`, [2]int{0, 0}},
		"a policy for one role": {table + loud + `GRANT ALL ON t, t_id_seq TO other; ALTER TABLE t OWNER TO writer;
			ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (true) WITH CHECK (leave(v))`, [2]int{2, 2}},
	} {
		for first, roles := range [][]string{{"writer", "other"}, {"other", "writer"}} {
			t.Run(name+", "+roles[0]+" first", func(t *testing.T) {
				eachStage(t, []string{c.schema}, func(t *testing.T, s *stage) {
					var inserts []insert
					for i, role := range slices.Repeat(roles, 2) {
						sql := fmt.Sprintf("INSERT INTO t (v) VALUES (%d) RETURNING *", i)
						inserts = append(inserts, ask(role, sql, "SELECT v FROM t WHERE id = lastval()", "SELECT coalesce(current_setting('app.seen', true), '')"))
					}
					s.expectMerged(s.compare(inserts, false).counted, c.merged[first])
				})
			})
		}
	}
}

// A role is told nothing about a table that another role has had described, unless the server would tell it.
func TestMixedParseNeedsTheRolesOwnRights(t *testing.T) {
	schema := []string{"CREATE SCHEMA secret; CREATE TABLE secret.t (v int); GRANT USAGE ON SCHEMA secret TO writer"}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		prepare := harness.Step{harness.Parse("", "INSERT INTO secret.t VALUES ($1) RETURNING *"), harness.DescribeStatement(""), harness.Sync()}
		r := s.compare([]insert{{role: "writer", step: prepare}, {role: "other", step: prepare}}, false)
		if got := r.codes(); !slices.Equal(got, []string{"42501"}) {
			t.Errorf("got the errors %v", got)
		}
	})
}

// More tables are locked than backends may wait for.
func TestMixedRowsOfLockedTablesLeaveRoomForOthers(t *testing.T) {
	const locked = 12
	var schema []string
	for i := range locked + 1 {
		schema = append(schema, fmt.Sprintf("CREATE TABLE t%d (k int PRIMARY KEY)", i))
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		step := func(table, k int) harness.Step {
			return harness.Extended(fmt.Sprintf("INSERT INTO t%d VALUES ($1)", table), k)
		}
		holder := s.direct.Dial(t)
		holder.MustQuery(t, "BEGIN")
		var waiting []*harness.Client
		for i := range locked {
			expect(t, s.send(s.proxied(), step(i, 0)), "")
			holder.MustQuery(t, fmt.Sprintf("LOCK TABLE t%d IN SHARE MODE", i))
			waiting = append(waiting, s.send(s.proxied(), step(i, 1)), s.send(s.proxied(), step(i, 2)))
		}
		for k := range 5 {
			expect(t, s.send(s.proxied(), step(locked, k)), "")
			expect(t, s.send(s.proxied(), step(locked, k)), "23505")
		}
		s.awaitBlocked(len(waiting))
		if s.lockWaiters() > locked/2 {
			t.Errorf("%d of %d backends wait for locks", s.lockWaiters(), locked)
		}
		expect(t, s.send(s.proxied().With("statement_timeout", "50ms"), step(0, 3)), "57014")
		holder.MustQuery(t, "COMMIT")
		for _, client := range waiting {
			expect(t, client, "")
		}
	}, "--max-backends", fmt.Sprint(locked))
}

// The application holds a key of b and then wants one of a. Run alone, neither row holds one key and waits for another.
func TestMixedBatchMakesNoDeadlockAcrossTables(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE a (k int PRIMARY KEY); CREATE TABLE b (k int PRIMARY KEY)"}, func(t *testing.T, s *stage) {
		inserts := []insert{ask("", "INSERT INTO a VALUES (1)"), ask("", "INSERT INTO b VALUES (1)")}
		application, console := s.direct.Dial(t), s.console()
		first, second := s.proxied().Dial(t), s.proxied().Dial(t)
		harness.Eventually(t, "a flush of both rows to wait for the application", func() bool {
			s.compare(inserts, false)
			application.MustQuery(t, "BEGIN; INSERT INTO b VALUES (1)")
			console.Exec(t, "PAUSE")
			harness.Must(t, first.Send(inserts[0].step))
			harness.Must(t, second.Send(inserts[1].step))
			harness.Eventually(t, "the rows to be parked", func() bool { return s.metrics().Parked() == 2 })
			console.Exec(t, "RESUME")
			expect(t, first, "")
			application.MustQuery(t, "INSERT INTO a VALUES (1) ON CONFLICT DO NOTHING; ROLLBACK")
			expect(t, second, "")
			s.tables.restore(t)
			return s.hasRolledBack(2, "55P03")
		})
	}, debugLog...)
}

// A form that is new to the node cannot be studied while its table is locked.
func TestLockTimeoutEndsTheWaitForAPlan(t *testing.T) {
	eachStage(t, lockSchema, func(t *testing.T, s *stage) {
		s.direct.Dial(t).MustQuery(t, "BEGIN; LOCK TABLE t IN SHARE MODE")
		expect(t, s.send(s.proxied().With("lock_timeout", "50ms"), harness.Extended(lockInsert, 1, 0)), "55P03")
	})
}

// Both roles' backends have used each table when it changes, and one role then uses it first.
func TestMixedFlushesNoticeDDLAndOutliveAnalyze(t *testing.T) {
	const tables = 4
	schema := []string{"CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE NOTICE ''row %'', NEW.k; RETURN NEW; END'"}
	for i := range tables {
		schema = append(schema, fmt.Sprintf("CREATE TABLE t%d (k int); GRANT ALL ON t%[1]d TO writer, other", i))
	}
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		// Other tests' DDL could overflow the server's queue of invalidations, which counts as a change of every table.
		s := newStage(t, harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"autovacuum": "off", "fsync": "off"}}), schema)
		clients := []*harness.Client{s.dial(s.proxied(), "writer"), s.dial(s.proxied(), "other")}
		noticed := func(client *harness.Client, table int) bool {
			harness.Must(t, client.Send(harness.Extended(fmt.Sprintf("INSERT INTO t%d VALUES ($1)", table), 1)))
			return strings.Contains(expect(t, client, "").String(), "row 1")
		}
		useFrom := func(first int) {
			for range 4 {
				for table := first; table < tables; table++ {
					for _, client := range clients {
						noticed(client, table)
					}
				}
			}
		}
		harness.Eventually(t, "every row to merge", func() bool {
			before := s.metrics()
			useFrom(0)
			return s.metrics().Since(before).Inserts("merged") == 4*tables*len(clients)
		})
		before := s.metrics()
		s.admin("ANALYZE t0, t1, t2, t3")
		useFrom(0)
		if m := s.metrics().Since(before); m.Flushes("rolled_back") > tables*len(clients) || m.Inserts("replayed")+m.Inserts("passed") > 0 {
			t.Errorf("ANALYZE cost %d flushes and %d replays", m.Flushes("rolled_back"), m.Inserts("replayed"))
		}
		for table := range tables {
			useFrom(table)
			s.admin(fmt.Sprintf("CREATE TRIGGER g BEFORE INSERT ON t%d FOR EACH ROW EXECUTE FUNCTION f()", table))
			if table%2 == 1 { // the backends get new stamps before they meet the changed table
				useFrom(table + 1)
			}
			if !noticed(clients[table/2], table) || !noticed(clients[1-table/2], table) {
				t.Errorf("a row of t%d was merged in spite of its new trigger", table)
			}
		}
	})
}

// The role that is first to send a form cannot get a backend to study it on.
func TestMixedRoleAtItsLimitHoldsUpNoOther(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE a (k int); CREATE TABLE b (k int); GRANT ALL ON a, b TO PUBLIC"}, func(t *testing.T, s *stage) {
		role := s.direct.Database + "_limited"
		s.admin("CREATE ROLE " + role + " LOGIN CONNECTION LIMIT 1")
		holder, first := s.dial(s.proxied(), role), s.dial(s.proxied(), role)
		first.MustQuery(t, "INSERT INTO a VALUES (1)")
		holder.MustQuery(t, "BEGIN; SELECT 1")
		harness.Must(t, first.Send(harness.Query("INSERT INTO b VALUES (1)")))
		harness.Eventually(t, "the row to be parked", func() bool { return s.metrics().Parked() == 1 })
		before := s.metrics()
		for range 3 {
			expect(t, s.send(s.proxied().As("other", ""), harness.Query("INSERT INTO b VALUES (2)")), "")
		}
		s.expectMerged(s.metrics().Since(before), 3)
		holder.MustQuery(t, "COMMIT")
		expect(t, first, "")
	})
}
