package merging

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The limit of a crowd: only the rows that have a backend stand in the server's queue, so the others' timeouts come late.
// None comes early, and all come while the lock lasts.
func TestCrowdWithFewBackendsTimesOutLate(t *testing.T) {
	const rows, timeout = 60, 200 * time.Millisecond
	type crowd struct{ setting, hold, code string }
	eachNamed(t, map[string]crowd{
		"lock_timeout at a table":      {"lock_timeout", "LOCK t", "55P03"},
		"lock_timeout at parents":      {"lock_timeout", "SELECT FROM parent FOR UPDATE", "55P03"},
		"statement_timeout at a table": {"statement_timeout", "LOCK t", "57014"},
		"statement_timeout at parents": {"statement_timeout", "SELECT FROM parent FOR UPDATE", "57014"},
	}, func(t *testing.T, c crowd) {
		eachStage(t, []string{waiterSchema}, func(t *testing.T, s *stage) {
			clients := s.crowd(s.proxied().With(c.setting, timeout.String()), rows)
			holder := s.hold(c.hold)
			made := clients.send(rows, func(n int) harness.Step { return waiterRow(waiterInsert, n, n%100, 0) })
			expectCodes(t, made, func(int) string { return c.code })
			for _, e := range made {
				if took := e.answered.Sub(e.sent); took < timeout {
					t.Errorf("a row timed out after %v", took)
				}
			}
			holder.MustQuery(t, "COMMIT")
			s.expectNone("rows were stored", "t WHERE k > 0")
		}, "--max-backends", "12")
	})
}

// Each study here waits for the lock for as long as that lasts. If they took their backends first, they would have all.
func TestStudiesOfALockedTableLeaveRoomForFlushes(t *testing.T) {
	const forms = 40
	eachStage(t, []string{"CREATE TABLE t (k int); CREATE TABLE other (k int)"}, func(t *testing.T, s *stage) {
		bystander, row := s.crowd(s.proxied(), 1), numbered("INSERT INTO other VALUES ($1)")
		bystander.warm(row)
		holder := s.hold("LOCK t")
		var clients []*harness.Client
		for form := range forms {
			clients = append(clients, s.send(s.proxied(), harness.Query("INSERT INTO t VALUES (1) RETURNING k"+strings.Repeat(", k", form))))
		}
		harness.Eventually(t, "the studies to wait", func() bool { return s.metrics().Parked() == forms && s.flushWaiters() >= 1 })
		before := s.metrics()
		expectCodes(t, bystander.send(20, row), nil)
		s.expectMerged(s.metrics().Since(before), 20)
		if n := s.flushWaiters(); n != 1 {
			t.Errorf("%d backends wait for the studies of one table", n)
		}
		holder.MustQuery(t, "COMMIT")
		for _, client := range clients {
			expect(t, client, "")
		}
	}, "--max-backends", "24", "--flush-lock-wait", "20s")
}

// A crowd's lock ends while most of it has no backend. Those rows must not each need one.
func TestCrowdMergesOnceItsTableIsFree(t *testing.T) {
	const rows = 100
	eachStage(t, []string{"CREATE TABLE t (k int); CREATE TABLE other (k int); CREATE TABLE third (k int)"}, func(t *testing.T, s *stage) {
		s.hold("LOCK other; LOCK third")
		for _, table := range []string{"other", "third"} { // which take all the backends that may wait
			s.send(s.proxied(), harness.Query("INSERT INTO "+table+" VALUES (1)"))
		}
		s.awaitBlocked(2)
		row := numbered("INSERT INTO t VALUES ($1)")
		c := s.crowd(s.proxied(), rows)
		c.warm(row)
		holder, before := s.hold("LOCK t"), s.metrics()
		for k, client := range c.clients {
			harness.Must(t, client.Send(row(k)))
		}
		harness.Eventually(t, "the rows to want a backend", func() bool {
			return int(s.metrics().Sum("pgcarpool_backend_waiters", `class="waiter"`)) >= rows
		})
		holder.MustQuery(t, "COMMIT")
		for _, client := range c.clients {
			expect(t, client, "")
		}
		s.expectMerged(s.metrics().Since(before), rows)
	}, "--max-backends", "4")
}

// Each exclusive lock is asked for before the last has gone, so only those in the server's queue get through.
func TestCrowdGetsThroughLocksThatLeaveNoGap(t *testing.T) {
	const rows, mostRounds = 120, 20
	eachStage(t, []string{"CREATE TABLE t (id bigserial, k int)"}, func(t *testing.T, s *stage) {
		c, row := s.crowd(s.proxied(), rows), numbered("INSERT INTO t (k) VALUES ($1)")
		c.warm(row)
		s.admin("DELETE FROM t")
		holder, next := s.hold("LOCK t"), s.direct.Dial(t)
		for n, client := range c.clients {
			harness.Must(t, client.Send(row(n)))
		}
		waiting := func(mode, since string) func() bool {
			return func() bool {
				return s.count("SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database WHERE datname = current_database() AND mode = '"+mode+
					"' AND waitstart < now() - interval '"+since+"'") > 0
			}
		}
		for round := 0; holder.MustQuery(t, "SELECT count(*) FROM t")[0] != fmt.Sprint(rows); round++ {
			if round == mostRounds {
				t.Fatalf("after %d locks, only %v rows are stored", round, holder.MustQuery(t, "SELECT count(*) FROM t"))
			}
			harness.Eventually(t, "a row to wait", waiting("RowExclusiveLock", "0.5 s"))
			harness.Must(t, next.Send(harness.Query("BEGIN; LOCK t")))
			harness.Eventually(t, "the next lock to wait", waiting("AccessExclusiveLock", "0 s"))
			holder.MustQuery(t, "COMMIT")
			expect(t, next, "")
			holder, next = next, holder
		}
		for _, client := range c.clients {
			expect(t, client, "")
		}
	}, fewBackends...)
}
