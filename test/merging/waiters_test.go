package merging

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const (
	waiterSchema = `CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(0, 99);
		CREATE TABLE t (id bigserial, k int PRIMARY KEY, p int REFERENCES parent, n int DEFAULT 0 CHECK (n >= 0));
		INSERT INTO t (k) SELECT generate_series(-99, 0)`
	waiterInsert = "INSERT INTO t (k, p, n) VALUES ($1, $2, $3)"
	waiterUpsert = waiterInsert + " ON CONFLICT (k) DO UPDATE SET n = t.n + 1"
)

func waiterRow(sql string, k, p, n int) harness.Step {
	return harness.Extended(sql, int4(k), int4(p), int4(n))
}

// hold opens a direct transaction that has run sql.
func (s *stage) hold(sql string) *harness.Client {
	s.t.Helper()
	holder := s.direct.Dial(s.t)
	holder.MustQuery(s.t, "BEGIN; "+sql)
	return holder
}

// The lock is held until the other rows, bad ones among them, have all been answered.
func TestWaitersStopNoOtherRow(t *testing.T) {
	type wait struct {
		sql, hold string
		waiters   int
		row       func(i int) (k, p int)
	}
	eachNamed(t, map[string]wait{
		"a locked parent":     {waiterInsert, "SELECT FROM parent WHERE id = 7 FOR UPDATE", 10, func(i int) (int, int) { return -100 - i, 7 }},
		"a crowd on a parent": {waiterInsert, "SELECT FROM parent WHERE id = 7 FOR UPDATE", 100, func(i int) (int, int) { return -100 - i, 7 }},
		"upserts on a parent": {waiterUpsert, "SELECT FROM parent WHERE id = 7 FOR UPDATE", 10, func(i int) (int, int) { return -100 - i, 7 }},
		"a locked key":        {waiterUpsert, "SELECT FROM t WHERE k = 0 FOR UPDATE", 10, func(int) (int, int) { return 0, 1 }},
		"many locked keys":    {waiterUpsert, "SELECT FROM t FOR UPDATE", 60, func(i int) (int, int) { return -i, 1 }},
	}, func(t *testing.T, w wait) {
		eachStage(t, []string{waiterSchema}, func(t *testing.T, s *stage) {
			c := s.crowd(s.proxied(), 100)
			c.warm(func(n int) harness.Step { return waiterRow(w.sql, n, 1, 0) })
			s.tables.restore(t)
			holder := s.hold(w.hold)
			var waiters []*harness.Client
			for i := range w.waiters {
				k, p := w.row(i)
				waiters = append(waiters, s.send(s.proxied(), waiterRow(w.sql, k, p, 0)))
			}
			const rows = 5000
			before := s.metrics()
			expectCodes(t, c.send(rows, func(n int) harness.Step {
				if isBad(n) {
					return waiterRow(w.sql, n, 1, -1)
				}
				return waiterRow(w.sql, n, 1, 0)
			}), badGet("23514"))
			if merged := s.metrics().Since(before).Inserts("merged"); merged < rows*9/10 {
				s.t.Errorf("only %d of %d rows merged", merged, rows)
			}
			holder.MustQuery(t, "COMMIT")
			for _, waiter := range waiters {
				expect(t, waiter, "")
			}
		})
	})
}

// Clients of the locked keys time out and come back, so new waiters never stop arriving. How long the other
// rows take is up to the machine, so TestLockedKeysTimeOutNoOtherUpsert in internal/merge checks that under a fake clock.
func TestReturningWaitersStopNoOtherUpsert(t *testing.T) {
	eachStage(t, []string{waiterSchema}, func(t *testing.T, s *stage) {
		const locked, freeRows = 20, 5000
		free, waiters := s.crowd(s.proxied(), 100), s.crowd(s.proxied().With("statement_timeout", "250"), 3*locked)
		freeRow := func(n int) harness.Step { return waiterRow(waiterUpsert, n, 1, 0) }
		free.warm(freeRow)
		s.hold(fmt.Sprintf("SELECT FROM t WHERE k BETWEEN %d AND 0 FOR UPDATE", 1-locked))

		var waits, made atomic.Int64
		more := func(count *atomic.Int64) func() bool { // each crowd goes on until the other has done its part too
			return func() bool {
				count.Add(1)
				return waits.Load() <= 10*int64(len(waiters.clients)) || made.Load() <= freeRows
			}
		}
		var running sync.WaitGroup
		var waited []exchange
		before := s.metrics()
		running.Go(func() {
			defer waits.Store(math.MaxInt32)
			waited = waiters.sendWhile(more(&waits), func(n int) harness.Step { return waiterRow(waiterUpsert, -(n % locked), 1, 0) })
		})
		stored := free.sendWhile(more(&made), freeRow)
		made.Store(math.MaxInt32)
		running.Wait()
		expectCodes(t, waited, func(int) string { return "57014" })
		expectCodes(t, stored, nil)
		if merged := s.metrics().Since(before).Inserts("merged"); merged < len(stored)*9/10 {
			s.t.Errorf("only %d of %d upserts on free keys merged", merged, len(stored))
		}
	})
}

func TestRowsBehindALockedParentTableWasteNothing(t *testing.T) {
	eachStage(t, []string{waiterSchema}, func(t *testing.T, s *stage) {
		const rows = 200
		c, row := s.crowd(s.proxied(), rows), func(n int) harness.Step { return waiterRow(waiterInsert, n, 1, 0) }
		c.warm(row)
		const lastID = "SELECT last_value FROM t_id_seq"
		before := s.count(lastID)
		harness.Must(t, s.hold("LOCK TABLE parent").Send(harness.Query("SELECT pg_sleep(4); COMMIT"))) // the stimulus
		expectCodes(t, c.send(rows, row), nil)
		drawn := s.count(lastID) - before // each attempt also leaves a dead row
		if t.Logf("%d rows cost %d IDs", rows, drawn); drawn > 4*rows {
			t.Error("want one each for a bulk flush, a careful one, a retry and its session")
		}
	})
}

// The rows wait for a rival's keys, and fail before they would need the parent table, which stays locked.
func TestDuplicatesWaitForNoParent(t *testing.T) {
	eachNamed(t, map[string]int{"one row": 1, "more rows than backends": 20}, func(t *testing.T, rows int) {
		eachStage(t, []string{waiterSchema}, func(t *testing.T, s *stage) {
			s.crowd(s.proxied(), 1).warm(func(n int) harness.Step { return waiterRow(waiterInsert, 100+n, 1, 0) })
			rival := s.hold(fmt.Sprintf("INSERT INTO t (k) SELECT generate_series(1, %d)", rows))
			s.hold("LOCK TABLE parent")
			var clients []*harness.Client
			for k := range rows {
				clients = append(clients, s.send(s.proxied(), waiterRow(waiterInsert, k+1, 1, 0)))
			}
			s.awaitBlocked(rows)
			rival.MustQuery(t, "COMMIT")
			for _, client := range clients {
				expect(t, client, "23505")
			}
		}, "--max-backends", "12")
	})
}

// A foreign key's check locks only the partition that has the row's parent.
func TestLockedPartitionOfAParentStopsNoOtherRow(t *testing.T) {
	schema := []string{`CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY LIST (id);
		DO $$ BEGIN FOR i IN 1..20 LOOP EXECUTE format('CREATE TABLE p%s PARTITION OF parent FOR VALUES IN (%1$s)', i); END LOOP; END $$;
		INSERT INTO parent VALUES (1), (2); CREATE TABLE t (k int, p int REFERENCES parent)`}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		row := numbered("INSERT INTO t VALUES ($1, 1)")
		c := s.crowd(s.proxied().With("lock_timeout", "5s"), 30)
		c.warm(row)
		expectCodes(t, c.send(300, row), nil)
		s.hold("LOCK TABLE p2")
		// Directly, only a backend's sixth check after it has dropped its plans waits: that one tries a generic plan.
		expectCodes(t, s.crowd(s.direct.With("lock_timeout", "5s"), 1).send(5, row), nil)
		before := s.metrics()
		expectCodes(t, c.send(300, row), nil)
		if m := s.metrics().Since(before); m.Inserts("merged") < 270 {
			s.t.Errorf("%d of 300 rows merged, and %d flushes were rolled back", m.Inserts("merged"), m.Flushes("rolled_back"))
		}
	}, fewBackends...)
}

// There are more waiters than backends, and the lock that ends is that of the last to come.
func TestEachWaiterGetsItsTurn(t *testing.T) {
	eachStage(t, []string{waiterSchema}, func(t *testing.T, s *stage) {
		const long = 30
		s.crowd(s.proxied(), 1).warm(func(n int) harness.Step { return waiterRow(waiterUpsert, n, 1, 0) })
		holder := s.hold(fmt.Sprintf("SELECT FROM t WHERE k BETWEEN -%d AND -1 FOR UPDATE", long))
		brief := s.hold("SELECT FROM t WHERE k = 0 FOR UPDATE")
		var waiters []*harness.Client
		for k := -long; k <= 0; k++ {
			waiters = append(waiters, s.send(s.proxied(), waiterRow(waiterUpsert, k, 1, 0)))
		}
		time.Sleep(2 * time.Second) // the stimulus: every row has long been found to be blocked
		if waiting := s.lockWaiters(); waiting > 6 {
			t.Errorf("%d of 12 backends wait for locks", waiting)
		}
		brief.MustQuery(t, "COMMIT")
		expect(t, waiters[long], "")
		holder.MustQuery(t, "COMMIT")
		for _, waiter := range waiters[:long] {
			expect(t, waiter, "")
		}
	}, "--max-backends", "12")
}

// Transactions queue for a row, so it is never free. An upsert that only polled would never get it.
func TestWaiterIsNotStarvedByAQueue(t *testing.T) {
	eachStage(t, []string{waiterSchema}, func(t *testing.T, s *stage) {
		s.crowd(s.proxied(), 1).warm(func(n int) harness.Step { return waiterRow(waiterUpsert, n, 1, 0) })
		var done atomic.Bool
		var running sync.WaitGroup
		defer running.Wait()
		defer done.Store(true)
		holders := s.crowd(s.direct, 4)
		running.Go(func() {
			holders.sendWhile(func() bool { return !done.Load() }, func(int) harness.Step {
				return harness.Query("BEGIN; SELECT FROM t WHERE k = 0 FOR UPDATE; SELECT pg_sleep(0.1); COMMIT")
			})
		})
		harness.Eventually(t, "a queue", func() bool { return s.lockWaiters() >= 2 })
		expectCodes(t, s.crowd(s.proxied(), 3).send(3, func(int) harness.Step { return waiterRow(waiterUpsert, 0, 1, 0) }), nil)
	})
}

// While a hot key is locked, its rows wait alone. Afterwards they would keep each other waiting.
func TestHotKeysMergeAgainAfterALock(t *testing.T) {
	eachNamed(t, map[string]int{"one key": 1, "eight keys": 8}, func(t *testing.T, keys int) {
		eachStage(t, []string{waiterSchema}, func(t *testing.T, s *stage) {
			c, row := s.crowd(s.proxied(), 200), func(n int) harness.Step { return waiterRow(waiterUpsert, -(n % keys), 1, 0) }
			c.warm(row)
			harness.Must(t, s.hold("SELECT FROM t FOR UPDATE").Send(harness.Query("SELECT pg_sleep(0.5); COMMIT"))) // the stimulus
			expectCodes(t, c.send(3000, row), nil)
			c.expectMerging(3000, row)
		})
	})
}
