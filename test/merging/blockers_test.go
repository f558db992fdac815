package merging

import (
	"fmt"
	"strings"
	"testing"

	"pgcarpool/test/harness"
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

// If each form polled the table by itself, they would take every flush backend from the other tables.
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
		harness.Eventually(t, "the rows to be parked", func() bool { return s.metrics().Parked() == forms })

		calm := 0
		harness.Eventually(t, "the rows to hold one flush backend at most, at 20 looks in a row", func() bool {
			other.MustQuery(t, "INSERT INTO other VALUES (1)")
			if calm++; s.count("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'") > 2 { // and a ticket
				calm = 0
			}
			return calm == 20 && s.metrics().Parked() == forms
		})
		holder.MustQuery(t, "COMMIT")
		for _, client := range clients {
			expect(t, client, "")
		}
	}, "--park-timeout", "10m")
}

// On a busy machine the time may be up before the row has its turn, so each try has a table that the node has never seen blocked.
func TestShortTimeoutOfABlockedUpsertHasTheServersContext(t *testing.T) {
	// The shorter one ends while the row's flush still waits, so the node must make the error.
	eachNamed(t, map[string]shortTimeout{"before its turn": {"10", true}, "in its turn": {"90", false}}, testShortTimeout)
}

type shortTimeout struct {
	length string
	byNode bool
}

func testShortTimeout(t *testing.T, timeout shortTimeout) {
	eachStage(t, nil, func(t *testing.T, s *stage) {
		holder, tries := s.direct.Dial(t), 0
		harness.Eventually(t, "a timeout that names the row", func() bool {
			tries++
			table := fmt.Sprint("t", tries)
			upsert := "INSERT INTO " + table + " VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET n = 2"
			holder.MustQuery(t, "CREATE TABLE "+table+" (k int PRIMARY KEY, n int)")
			client := s.proxied().Dial(t)
			defer client.Close()
			client.MustQuery(t, upsert)
			holder.MustQuery(t, "BEGIN; UPDATE "+table+" SET n = 0")
			defer holder.MustQuery(t, "ROLLBACK")
			before := s.metrics()
			if client.Query("SET statement_timeout = " + timeout.length).Failed() {
				return false
			}
			replies := client.Query(upsert)
			if replies.Code() != "57014" {
				t.Fatalf("got:\n%v", replies)
			}
			if timeout.byNode && strings.Contains(replies.String(), "Routine=") { // the row did reach the server again
				return false
			}
			return s.metrics().Since(before).Flushes("rolled_back") > 0 && strings.Contains(replies.String(), "Where=")
		})
	})
}
