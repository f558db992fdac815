package merging

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each exclusive lock ends only once the next is waiting, so the table is never free for a newcomer.
func TestRowsGetPastExclusiveLocksThatFollowEachOther(t *testing.T) {
	eachNamed(t, map[string]bool{"a known form": true, "a new form": false}, func(t *testing.T, known bool) {
		eachStage(t, []string{"CREATE TABLE t (id bigserial, k int CHECK (k > 0), at timestamptz DEFAULT now())"}, func(t *testing.T, s *stage) {
			const rows = 40
			c := s.crowd(s.proxied(), rows)
			row := func(n int) harness.Step {
				if n == rows/2 {
					n = 0
				}
				return harness.Extended("INSERT INTO t (k) VALUES ($1) RETURNING extract(epoch FROM at)::float8", n)
			}
			if known {
				c.warm(row)
			}
			var done atomic.Bool
			var running sync.WaitGroup
			defer running.Wait()
			defer done.Store(true)
			holder, next := s.hold("LOCK TABLE t"), s.direct.Dial(t)
			running.Go(func() {
				const awaited = "SELECT 1 FROM pg_locks WHERE relation = 't'::regclass AND mode = 'AccessExclusiveLock' AND NOT granted AND " +
					"database = (SELECT oid FROM pg_database WHERE datname = current_database())"
				for ; !done.Load(); holder, next = next, holder {
					_ = next.Send(harness.Query("BEGIN; LOCK TABLE t")) // a failure shows below
					for replies := holder.Query(awaited); len(replies.Rows()) == 0 && !replies.Failed(); {
						replies = holder.Query(awaited)
					}
					if holder.Query("SELECT pg_sleep(0.2); COMMIT").Failed() || next.Receive().Failed() {
						t.Error("a lock failed")
					}
				}
				holder.Query("COMMIT")
			})
			made := c.send(rows, row)
			expectCodes(t, made, func(n int) string { return map[bool]string{true: "23514"}[n == rows/2] })
			for _, e := range made {
				var at float64
				if _, err := fmt.Sscan(strings.Join(e.replies.Rows(), ""), &at); err == nil && at < float64(e.sent.UnixMicro()-1)/1e6 {
					t.Errorf("a row that was sent at %v has the time %f", e.sent, at)
				}
			}
		}, "--park-timeout", "1m")
	})
}

// A row meets its parent table's lock only after it has drawn its ID.
func TestRowsThatWaitForAParentTableDrawNoMoreIDs(t *testing.T) {
	eachStage(t, []string{waiterSchema}, func(t *testing.T, s *stage) {
		const rows = 10
		s.crowd(s.proxied(), 1).warm(func(n int) harness.Step { return waiterRow(waiterInsert, n, 1, 0) })
		holder := s.hold("LOCK TABLE parent")
		var clients []*harness.Client
		for k := range rows {
			clients = append(clients, s.send(s.proxied(), waiterRow(waiterInsert, 1000+k, 1, 0)))
		}
		s.awaitBlocked(rows)
		harness.Eventually(t, "two seconds in which no ID is drawn", func() bool {
			const lastID = "SELECT last_value FROM t_id_seq"
			before := s.count(lastID)
			s.admin("SELECT pg_sleep(2)")
			return s.count(lastID) == before
		})
		holder.MustQuery(t, "COMMIT")
		for _, client := range clients {
			expect(t, client, "")
		}
	}, "--max-backends", "12")
}

// Flushes that cannot lock their keys in one order take turns, so that those of two nodes cannot wait for each other.
func TestFlushesWithLooseKeysTakeTurns(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (k text, n int); CREATE UNIQUE INDEX ON t (lower(k))"}, func(t *testing.T, s *stage) {
		row := func(n int) harness.Step {
			return harness.Extended("INSERT INTO t VALUES ($1, 1) ON CONFLICT (lower(k)) DO UPDATE SET n = t.n + 1", []string{"key", "KEY", "Key"}[n%3])
		}
		c := s.crowd(s.proxied(), 30)
		c.warm(row)
		// As another node's flush would, even one that is paused.
		s.hold("SELECT pg_advisory_xact_lock(x'70676370'::bigint << 32 | 't'::regclass::oid::bigint)")
		var seen atomic.Bool
		var running sync.WaitGroup
		var made []exchange
		running.Go(func() { made = c.sendWhile(func() bool { return !seen.Load() }, row) })
		defer func() {
			seen.Store(true)
			running.Wait()
			expectCodes(t, made, nil)
		}()
		harness.Eventually(t, "a flush to wait for its turn", func() bool {
			return len(s.watcher.MustQuery(t, "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory'")) > 0
		})
	})
}

// A node holds a flush's results until it has committed, and streams those of a statement that passes through.
func TestWideResultsPassThrough(t *testing.T) {
	const conflict = "INSERT INTO t (k) VALUES ($1) ON CONFLICT (k) DO UPDATE SET k = excluded.k RETURNING "
	eachNamed(t, map[string]string{
		"stored text": conflict + "v",
		"stored JSON": conflict + "k, j",
		"all columns": conflict + "*",
		"a computed":  "INSERT INTO t (k) VALUES (-$1::int) ON CONFLICT DO NOTHING RETURNING repeat('x', (k = -7)::int << 20)",
	}, func(t *testing.T, sql string) {
		schema := []string{`CREATE TABLE t (k int PRIMARY KEY, v text, j jsonb);
			INSERT INTO t SELECT k, v, to_jsonb(v) FROM generate_series(1, 10) k, repeat('x', CASE WHEN k = 7 THEN 1 << 20 ELSE 1 END) v`}
		eachStage(t, schema, func(t *testing.T, s *stage) {
			var inserts []insert
			for k := 1; k <= 10; k++ {
				inserts = append(inserts, statement{sql: sql}.with(k))
			}
			for _, together := range []bool{true, false, true} {
				s.expectMerged(s.compare(inserts, together).counted, len(inserts)-1) // all but the wide row
			}
		}, fewBackends...)
	})
}

func TestTransactionTimeoutEndsAWaitingRow(t *testing.T) {
	const limit = "transaction_timeout = '2s'"
	type way struct{ before, atLogin, set, hold string }
	eachNamed(t, map[string]way{
		"set, behind a table":      {set: "SET " + limit, hold: "LOCK TABLE t"},
		"at login, behind a key":   {atLogin: "2s", hold: "INSERT INTO t VALUES (0)"},
		"default, behind a table":  {before: "DO $$ BEGIN EXECUTE format($f$ALTER DATABASE %I SET " + limit + "$f$, current_database()); END $$", hold: "LOCK TABLE t"},
		"beside a longer deadline": {set: "SET statement_timeout = '1h'; SET " + limit, hold: "LOCK TABLE t"},
	}, func(t *testing.T, w way) {
		t.Parallel()
		harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
			if pg.Install.Major < 17 {
				t.Skip("transaction_timeout came with PostgreSQL 17")
			}
			s := newStage(t, pg, []string{"CREATE TABLE t (k int PRIMARY KEY)"}, "--park-timeout", "1h")
			holder, target := s.hold(w.hold), s.proxied()
			if s.admin(w.before); w.atLogin != "" {
				target = target.With("transaction_timeout", w.atLogin)
			}
			client := target.Dial(t)
			client.MustQuery(t, w.set)
			if replies := client.Query("INSERT INTO t VALUES (0)"); replies.Code() != "25P04" || !strings.Contains(replies.String(), `"FATAL"`) {
				t.Errorf("want a FATAL timeout, got:\n%v", replies)
			}
			if replies := client.Query("SELECT 2"); !replies.Broken() {
				t.Errorf("the session goes on:\n%v", replies)
			}
			holder.MustQuery(t, "ROLLBACK")
			s.expectNone("rows were stored", "t")
		})
	})
}
