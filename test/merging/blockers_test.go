package merging

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The server names no row when a wait for an unfinished ON CONFLICT insert times out, just as for a table's lock.
func TestRowBehindASpeculativeInsertionWaitsAlone(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (k int PRIMARY KEY, v int UNIQUE)"}, func(t *testing.T, s *stage) {
		const insert = "INSERT INTO t VALUES ($1, $2)"
		expect(t, s.send(s.proxied(), harness.Extended(insert, 0, 0)), "")
		holder := s.direct.Dial(t)
		holder.MustQuery(t, "BEGIN; INSERT INTO t VALUES (1, 1)")
		unfinished := s.send(s.direct, harness.Extended(insert+" ON CONFLICT (k) DO NOTHING", 2, 1))
		harness.Eventually(t, "the insertion to wait", func() bool { return s.lockWaiters() == 1 })

		before := s.metrics()
		blocked := s.send(s.proxied(), harness.Extended(insert, 2, 2))
		harness.Eventually(t, "a flush to meet it", func() bool { return s.metrics().Since(before).Flushes("rolled_back") > 0 })
		for k := 10; k < 30; k++ {
			expect(t, s.send(s.proxied(), harness.Extended(insert, k, k)), "")
		}
		holder.MustQuery(t, "ROLLBACK")
		expect(t, unfinished, "")
		expect(t, blocked, "23505")
	}, "--park-timeout", "10m")
}

// If each form waited for the table by itself, they would take every flush backend from the other tables.
func TestFormsOfALockedTableWaitTogether(t *testing.T) {
	const columns, forms = 6, 60
	eachStage(t, []string{"CREATE TABLE t (c0 int, c1 int, c2 int, c3 int, c4 int, c5 int); CREATE TABLE other (k int)"}, func(t *testing.T, s *stage) {
		var clients []*harness.Client
		var steps []harness.Step
		for form := 1; form <= forms; form++ {
			var names []string
			for column := range columns {
				if form>>column&1 == 1 {
					names = append(names, fmt.Sprint("c", column))
				}
			}
			step := harness.Query(fmt.Sprintf("INSERT INTO t (%s) VALUES (1%s)", strings.Join(names, ", "), strings.Repeat(", 1", len(names)-1)))
			client := s.proxied().Dial(t)
			harness.Eventually(t, "the form to merge", func() bool {
				before := s.metrics()
				harness.Must(t, client.Send(step))
				expect(t, client, "")
				return s.metrics().Since(before).Inserts("merged") == 1
			})
			clients, steps = append(clients, client), append(steps, step)
		}
		holder, other := s.direct.Dial(t), s.proxied().Dial(t)
		holder.MustQuery(t, "BEGIN; LOCK TABLE t")
		for i, client := range clients {
			harness.Must(t, client.Send(steps[i]))
		}
		s.awaitBlocked(forms)

		calm := 0
		harness.Eventually(t, "the rows to hold one flush backend at most, at 20 looks in a row", func() bool {
			other.MustQuery(t, "INSERT INTO other VALUES (1)")
			if calm++; s.flushWaiters() > 1 {
				calm = 0
			}
			return calm == 20
		})
		holder.MustQuery(t, "COMMIT")
		for _, client := range clients {
			expect(t, client, "")
		}
	}, "--park-timeout", "10m")
}

// The shorter timeout ends while the row's flush still waits. That time does not count, so the error is the server's.
func TestShortTimeoutOfABlockedUpsertHasTheServersContext(t *testing.T) {
	eachNamed(t, map[string]string{"within its flush": "10", "after that": "90"}, func(t *testing.T, timeout string) {
		eachStage(t, []string{"CREATE TABLE t (k int PRIMARY KEY, n int)"}, func(t *testing.T, s *stage) {
			const upsert = "INSERT INTO t VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET n = 2"
			s.crowd(s.proxied(), 1).warm(func(int) harness.Step { return harness.Query(upsert) })
			s.hold("UPDATE t SET n = 0")
			client := s.proxied().With("statement_timeout", timeout).Dial(t)
			// On a busy machine the time may be up before the row has a backend, or before that has reached the lock.
			harness.Eventually(t, "a timeout that names the row", func() bool {
				replies := client.Query(upsert)
				if replies.Code() != "57014" {
					t.Fatalf("got:\n%v", replies)
				}
				return strings.Contains(replies.String(), "Routine=") && strings.Contains(replies.String(), "Where=")
			})
		})
	})
}
