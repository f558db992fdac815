package merging

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

var largeSchema = []string{"CREATE TABLE t (k int PRIMARY KEY, v text); CREATE TABLE u (k int PRIMARY KEY, v text)"}

func sized(table string, k, size int) harness.Step {
	return harness.Extended("INSERT INTO "+table+" VALUES ($1, $2) RETURNING length(v)", k, strings.Repeat("x", size))
}

// expectSmallOnesServed needs a flush, a replay and a pass-through query.
func (s *stage) expectSmallOnesServed(table string) {
	expect(s.t, s.send(s.proxied(), sized(table, 1000, 1)), "")
	expect(s.t, s.send(s.proxied(), sized(table, 1000, 1)), "23505")
	expect(s.t, s.send(s.proxied(), harness.Query("SELECT 1")), "")
}

func TestLargeRowsGatherWhenTheirBackendsAreBusy(t *testing.T) {
	eachStage(t, largeSchema, func(t *testing.T, s *stage) {
		const rows, size = 20, 20_000
		var steps []harness.Step
		for k := range rows {
			steps = append(steps, sized("t", k, size+k))
		}
		s.crowd(s.proxied(), 1).warm(func(int) harness.Step { return sized("t", -1, size) }) // or they wait for the plan, and then come one by one
		s.admin("DELETE FROM t")
		for k, client := range s.gather(s.proxied(), steps...) {
			if got := expect(t, client, "").Rows(); len(got) != 1 || !strings.Contains(got[0], fmt.Sprint(size+k)) {
				t.Errorf("row %d got %q", k, got)
			}
		}
		s.expectSharedCommit(rows)
	}, fewBackends...)
}

func TestBlockedLargeRowsHoldUpNoSmallOne(t *testing.T) {
	for _, size := range []int{20_000, 100_000, 3_000_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			eachStage(t, largeSchema, func(t *testing.T, s *stage) {
				holder := s.direct.Dial(t)
				holder.MustQuery(t, "BEGIN; INSERT INTO t SELECT generate_series(0, 7)")
				var blocked []*harness.Client
				for k := range 8 {
					blocked = append(blocked, s.send(s.proxied(), sized("t", k, size)))
				}
				harness.Eventually(t, "all to wait alone", func() bool {
					m := s.metrics()
					return m.Inserts("replayed") == len(blocked) || m.Parked()+s.waiters() == len(blocked) && s.waiters() > 0
				})
				s.expectSmallOnesServed("t")
				holder.MustQuery(t, "ROLLBACK")
				for _, client := range blocked {
					expect(t, client, "")
				}
			}, "--max-backends", "12")
		})
	}
}

func TestLargeRowsOfALockedTableHoldUpNoOtherTable(t *testing.T) {
	const rows = 20
	for _, size := range []int{50_000, 100_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			eachStage(t, largeSchema, func(t *testing.T, s *stage) {
				expect(t, s.send(s.proxied(), sized("t", -1, 100_000)), "")
				holder := s.direct.Dial(t)
				holder.MustQuery(t, "BEGIN; LOCK t")
				var blocked []*harness.Client
				for k := range rows {
					blocked = append(blocked, s.send(s.proxied(), sized("t", k, size)))
				}
				s.awaitBlocked(rows)
				s.expectSmallOnesServed("u")
				expect(t, s.send(s.proxied(), sized("u", 1, 100_000)), "")
				holder.MustQuery(t, "COMMIT")
				for _, client := range blocked {
					expect(t, client, "")
				}
			}, fewBackends...)
		})
	}
}

func TestLargeRowIsStoredWhileSessionsHoldAllTheirBackends(t *testing.T) {
	eachStage(t, largeSchema, func(t *testing.T, s *stage) {
		for range 8 {
			s.send(s.proxied(), harness.Query("BEGIN; SELECT 1"))
		}
		harness.Eventually(t, "sessions to wait", func() bool { return s.metrics().Sum("pgcarpool_backend_waiters", `class="session"`) >= 2 })
		expect(t, s.send(s.proxied(), sized("t", 1, 100_000)), "")
	}, fewBackends...)
}

func TestLargeRowsMergeAgainAfterOneHasRunAlone(t *testing.T) {
	for name, c := range map[string]struct {
		hold, meanwhile string
		alone           func(*stage) int // counts the rows that run so
		nextKey         int
	}{
		"a contended key": {"SELECT FROM t FOR UPDATE", "SELECT", (*stage).lockWaiters, 1},
		// A cancel has the SQLSTATE of a statement_timeout. One that comes late finds the row waiting alone, and leaves its key marked as blocked.
		"a slow row": {"LOCK t", "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'" +
			" AND application_name = 'pgcarpool flush'", func(s *stage) int { return s.metrics().Inserts("replayed") }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			eachStage(t, largeSchema, func(t *testing.T, s *stage) {
				upsert := func(key, size int) harness.Step {
					return harness.Extended("INSERT INTO t VALUES ($1, $2) ON CONFLICT (k) DO UPDATE SET v = excluded.v", key, strings.Repeat("x", size))
				}
				s.crowd(s.proxied(), 1).warm(func(int) harness.Step { return upsert(1, 100_000) })
				s.admin("INSERT INTO t VALUES (2)")
				before, alone, holder := s.metrics(), c.alone(s), s.hold(c.hold)
				held := s.send(s.proxied(), upsert(1, 20_000))
				harness.Eventually(t, "its flush to give up", func() bool {
					s.admin(c.meanwhile)
					return c.alone(s) == alone+1
				})
				holder.MustQuery(t, "COMMIT")
				expect(t, held, "")
				expect(t, s.send(s.proxied(), upsert(c.nextKey, 100_000)), "")
				expect(t, s.send(s.proxied(), upsert(c.nextKey, 20_000)), "")
				if m := s.metrics().Since(before); m.Inserts("merged") != 2 || m.Inserts("replayed") != 1 {
					s.t.Errorf("%d merged and %d replayed, want all but the held row merged", m.Inserts("merged"), m.Inserts("replayed"))
				}
			})
		})
	}
}

func TestIdleClientsKeepNoLargeReply(t *testing.T) {
	eachStage(t, largeSchema, func(t *testing.T, s *stage) {
		const clients, size = 40, 1 << 20
		before := s.proxy.LiveHeap(t)
		for k := range clients {
			expect(t, s.send(s.proxied(), harness.Extended("INSERT INTO t VALUES ($1, $2) RETURNING v", k, strings.Repeat("x", size))), "")
		}
		s.expectOnlyMerged(clients)
		harness.Eventually(t, "the replies to be freed", func() bool { return s.proxy.LiveHeap(t)-before < clients*size/2 })
	}, "--pprof")
}

func TestIdleBackendKeepsNoLargeReply(t *testing.T) {
	eachStage(t, largeSchema, func(t *testing.T, s *stage) {
		// The reply has more columns than anything that the backend reads after it.
		const size, insert = 8 << 20, "INSERT INTO t VALUES ($1, $2) RETURNING k, k, k, v, v, v, v, v, v, v, v"
		client, before, k := s.proxied().Dial(t), s.proxy.LiveHeap(t), 0
		harness.Eventually(t, "a row to merge", func() bool { // a slow flush has its row replayed
			k++
			harness.Must(t, client.Send(harness.Extended(insert, k, strings.Repeat("x", size/8))))
			expect(t, client, "")
			return s.metrics().Inserts("merged") > 0
		})
		harness.Eventually(t, "the reply to be freed", func() bool { return s.proxy.LiveHeap(t)-before < size/2 })
	}, "--pprof")
}

func TestLargeCustomSettingsThatATableReadsAreNotKept(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (k int, v text DEFAULT left(current_setting('app.note'), 1))"}, func(t *testing.T, s *stage) {
		const rows, size = 200, 500_000
		client, before := s.proxied().Dial(t), s.proxy.LiveHeap(t)
		for k := range rows {
			client.MustQuery(t, fmt.Sprintf("SELECT FROM set_config('app.note', '%d' || repeat('x', %d), false)", k, size))
			client.MustQuery(t, fmt.Sprintf("INSERT INTO t (k) VALUES (%d)", k))
		}
		client.Close()
		harness.Eventually(t, "the settings to be freed", func() bool { return s.proxy.LiveHeap(t)-before < rows*size/4 })
	}, "--pprof")
}
