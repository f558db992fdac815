package merging

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

var lockSchema = []string{
	"CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(0, 999)",
	"CREATE TABLE t (k int PRIMARY KEY, p int REFERENCES parent, n int DEFAULT 0)",
	"INSERT INTO t (k) SELECT generate_series(500, 599)",
}

const lockInsert = "INSERT INTO t (k, p) VALUES ($1, $2) "

// blockers are the ways in which a transaction makes the rows with the keys
// first..first+n-1 wait. Each row's parent has the row's own key.
var blockers = []struct {
	name, hold, tail string
	first            int
}{
	{"a held unique key", "INSERT INTO t (k) SELECT generate_series(%d, %d)", "RETURNING *", 1},
	{"a held key under DO NOTHING", "INSERT INTO t (k) SELECT generate_series(%d, %d)", "ON CONFLICT DO NOTHING", 1},
	{"a key being deleted", "DELETE FROM t WHERE k BETWEEN %d AND %d", "", 500},
	{"a parent being deleted", "DELETE FROM parent WHERE id BETWEEN %d AND %d", "RETURNING *", 1},
	{"a row being updated", "UPDATE t SET n = 10 WHERE k BETWEEN %d AND %d", "ON CONFLICT (k) DO UPDATE SET n = t.n + 1 RETURNING *", 500},
}

// TestBlockedRowsWaitAlone holds its blocker until every other row has been
// answered, so a batch mate that waits with a blocked row fails the test.
func TestBlockedRowsWaitAlone(t *testing.T) {
	t.Parallel()
	for _, blocker := range blockers {
		for _, blocked := range []int{1, 30} {
			for _, end := range []string{"COMMIT", "ROLLBACK"} {
				t.Run(fmt.Sprintf("%s, %d rows on 12 backends, %s", blocker.name, blocked, end), func(t *testing.T) {
					eachStage(t, lockSchema, func(t *testing.T, s *stage) {
						hold := fmt.Sprintf(blocker.hold, blocker.first, blocker.first+blocked-1)
						s.block(lockInsert+blocker.tail, hold, end, blocker.first, blocked)
					}, "--max-backends", "12")
				})
			}
		}
	}
}

func (s *stage) block(sql, hold, end string, first, blocked int) {
	t := s.t
	var inserts []insert // the blocked ones come first
	for k := range blocked {
		inserts = append(inserts, statement{sql: sql}.with(first+k, first+k))
	}
	for k := 800; k < 810; k++ {
		inserts = append(inserts, statement{sql: sql}.with(k, k))
	}
	// Rows that outwait their study all go to their sessions, and make no batch.
	s.crowd(s.proxied(), 1).warm(func(n int) harness.Step { return harness.Extended(sql, 1000+n, 0) })
	s.tables.restore(t)
	holder := s.direct.Dial(t)
	r := s.connect(s.proxied(), inserts)
	s.play(r, func(r *round) {
		holder.MustQuery(t, "BEGIN; "+hold)
		for i := range inserts {
			mixed := i * 7 % len(inserts) // 7 shares no factor with the number of rows
			harness.Must(t, r.clients[mixed].Send(inserts[mixed].step))
		}
		for i := blocked; i < len(inserts); i++ {
			r.replies[i] = expect(t, r.clients[i], "")
		}
		holder.MustQuery(t, end)
		for i := range blocked {
			r.replies[i] = r.clients[i].Receive()
		}
	})
	holder.MustQuery(t, "BEGIN; "+hold+"; "+end)
	s.check("beside a blocker", r, true, func(i int) harness.Transcript { return s.alone(inserts[i]) })
	// Among blocked rows a flush waits so briefly that it may take one slow batch mate for another of them.
	if r.counted.Inserts("merged") < len(inserts)-blocked-min(1, blocked-1) {
		s.t.Errorf("the batch mates did not merge: %s", r.summary())
	}
}

// TestBlockedRowsLeaveRoomForOthers fills every backend that may wait for a
// lock, and then needs a flush, a replay and a pass-through query.
func TestBlockedRowsLeaveRoomForOthers(t *testing.T) {
	eachStage(t, lockSchema, func(t *testing.T, s *stage) {
		holder := s.direct.Dial(t)
		holder.MustQuery(t, "BEGIN; INSERT INTO t (k) SELECT generate_series(1, 40)")
		var blocked []*harness.Client
		for k := range 40 {
			blocked = append(blocked, s.send(s.proxied(), harness.Extended(lockInsert, k+1, 0)))
		}
		harness.Eventually(t, "a row to wait alone", func() bool { return s.waiters() > 0 })
		for k := 800; k < 810; k++ {
			expect(t, s.send(s.proxied(), harness.Extended(lockInsert, k, 0)), "")
			expect(t, s.send(s.proxied(), harness.Extended(lockInsert, k, 0)), "23505")
			expect(t, s.send(s.proxied(), harness.Query("SELECT 1")), "")
		}
		holder.MustQuery(t, "ROLLBACK")
		for _, client := range blocked {
			expect(t, client, "")
		}
	}, "--max-backends", "12")
}

// TestRowBehindAnotherWaiterWaitsAlone: the second to wait for a locked row
// waits for the first, and the server's lock timeout then names no row.
func TestRowBehindAnotherWaiterWaitsAlone(t *testing.T) {
	eachStage(t, lockSchema, func(t *testing.T, s *stage) {
		const upsert = lockInsert + "ON CONFLICT (k) DO UPDATE SET n = t.n + 1"
		holder := s.direct.Dial(t)
		holder.MustQuery(t, "BEGIN; SELECT FROM t WHERE k = 500 FOR UPDATE")
		first := s.send(s.proxied(), harness.Extended(upsert, 500, 0))
		harness.Eventually(t, "the first row to wait alone", func() bool { return s.waiters() > 0 })
		second := s.send(s.proxied(), harness.Extended(upsert, 500, 0))
		for k := 501; k < 520; k++ {
			expect(t, s.send(s.proxied(), harness.Extended(upsert, k, 0)), "")
		}
		holder.MustQuery(t, "COMMIT")
		expect(t, first, "")
		expect(t, second, "")
	}, fewBackends...)
}

// TestLockedPartitionStopsOnlyItsRows holds one partition as ALTER TABLE would.
func TestLockedPartitionStopsOnlyItsRows(t *testing.T) {
	schema := []string{`CREATE TABLE t (k int) PARTITION BY LIST (k);
		CREATE TABLE one PARTITION OF t FOR VALUES IN (1); CREATE TABLE two PARTITION OF t FOR VALUES IN (2)`}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		const insert = "INSERT INTO t VALUES ($1)"
		expect(t, s.send(s.proxied(), harness.Extended(insert, 1)), "")
		holder := s.direct.Dial(t)
		holder.MustQuery(t, "BEGIN; ALTER TABLE one SET (fillfactor = 90), ADD CHECK (k > 0)")
		blocked := s.send(s.proxied(), harness.Extended(insert, 1))
		for _, sql := range []string{insert, insert, insert + " RETURNING k"} { // the last is new to the proxy
			expect(t, s.send(s.proxied(), harness.Extended(sql, 2)), "")
		}
		holder.MustQuery(t, "COMMIT")
		expect(t, blocked, "")
	}, fewBackends...)
}

// TestBatchMatesLoseOneWaitForEachBlocker counts the flushes that a lock ended.
func TestBatchMatesLoseOneWaitForEachBlocker(t *testing.T) {
	t.Parallel()
	const rows, upsert = 32, lockInsert + "ON CONFLICT (k) DO UPDATE SET n = 1"
	for _, blocked := range []int{0, 20, rows - 1} {
		t.Run(fmt.Sprint("row ", blocked), func(t *testing.T) {
			eachStage(t, lockSchema, func(t *testing.T, s *stage) {
				s.crowd(s.proxied(), 1).warm(func(int) harness.Step { return harness.Extended(upsert, 599, 0) })
				holder := s.direct.Dial(t)
				holder.MustQuery(t, fmt.Sprintf("BEGIN; SELECT FROM t WHERE k = %d FOR UPDATE", 500+blocked))
				var steps []harness.Step
				for k := range rows {
					steps = append(steps, harness.Extended(upsert, 500+k, 0))
				}
				clients := s.gather(s.proxied(), steps...)
				for _, client := range slices.Concat(clients[:blocked], clients[blocked+1:]) {
					expect(t, client, "")
				}
				// One flush meets the lock, and a second names the row. Halving would need five.
				if lost := s.rollbacksButRetries(); lost == 0 || lost > 2 {
					s.t.Errorf("one blocked row cost its batch %d flushes", lost)
				}
				holder.MustQuery(t, "COMMIT")
				expect(t, clients[blocked], "")
			}, slices.Concat(fewBackends, debugLog)...)
		})
	}
}

// rollbacksButRetries counts the flushes that have rolled back. It leaves out the retries of blocked rows, which
// run apart for as long as those wait for a backend. The node must have debugLog.
func (s *stage) rollbacksButRetries() int {
	s.t.Helper()
	counted := s.metrics().Flushes("rolled_back")
	harness.Eventually(s.t, "each rollback to be logged", func() bool { return strings.Count(s.proxy.Log(s.t), " retry=") >= counted })
	return strings.Count(s.proxy.Log(s.t), " retry=false")
}

// TestShortWaitsDoNotAddUp makes a flush wait a little for each of its rows in
// turn. No one wait is long, but the flush must end before it has sat through
// them all, or it could outlast the server's deadlock_timeout.
func TestShortWaitsDoNotAddUp(t *testing.T) {
	eachStage(t, lockSchema, func(t *testing.T, s *stage) {
		const rows, upsert = 50, lockInsert + "ON CONFLICT (k) DO UPDATE SET n = 1"
		expect(t, s.send(s.proxied(), harness.Extended(upsert, 599, 0)), "")
		var holders []*harness.Client
		var steps []harness.Step
		for k := 500; k < 500+rows; k++ {
			holder := s.direct.Dial(t)
			holder.MustQuery(t, fmt.Sprintf("BEGIN; SELECT FROM t WHERE k = %d FOR UPDATE", k))
			holders, steps = append(holders, holder), append(steps, harness.Extended(upsert, k, 0))
		}
		clients := s.gather(s.proxied(), steps...)
		var before harness.Metrics
		for i, holder := range holders {
			if i == 5 { // by now no flush waits for the table
				before = s.metrics()
			}
			time.Sleep(30 * time.Millisecond) // the stimulus
			holder.MustQuery(t, "COMMIT")
		}
		for _, client := range clients {
			expect(t, client, "")
		}
		if m := s.metrics(); m.Since(before).Flushes("rolled_back") == 0 && m.Inserts("replayed") == 0 {
			t.Error("one flush sat through every wait")
		}
	}, fewBackends...)
}

// TestLockedParentWithoutTheRightToLock: the role cannot ask whether a parent is locked.
func TestLockedParentWithoutTheRightToLock(t *testing.T) {
	eachStage(t, append([]string{"ALTER DEFAULT PRIVILEGES GRANT INSERT, SELECT ON TABLES TO writer"}, lockSchema...), func(t *testing.T, s *stage) {
		holder := s.direct.Dial(t)
		holder.MustQuery(t, "BEGIN; SELECT FROM parent WHERE id = 3 FOR UPDATE")
		var steps []harness.Step
		for k := range 8 {
			steps = append(steps, harness.Extended(lockInsert, k, k))
		}
		clients := s.gather(s.proxied().As("writer", ""), steps...)
		for _, mate := range slices.Concat(clients[:3], clients[4:]) {
			expect(t, mate, "")
		}
		holder.MustQuery(t, "COMMIT")
		expect(t, clients[3], "")
	}, fewBackends...)
}

func TestBlockedRowKeepsItsClientsTimeouts(t *testing.T) {
	eachStage(t, lockSchema, func(t *testing.T, s *stage) {
		s.direct.Dial(t).MustQuery(t, "BEGIN; INSERT INTO t (k) VALUES (1)")
		for setting, code := range map[string]string{"lock_timeout": "55P03", "statement_timeout": "57014"} {
			step := harness.Extended(lockInsert, 1, 0)
			want, got := s.send(s.direct.With(setting, "2s"), step), s.send(s.proxied().With(setting, "2s"), step)
			if diff := cmp.Diff(maskAll(expect(t, want, code)), maskAll(expect(t, got, code))); diff != "" {
				t.Errorf("%s (-direct +proxied):\n%s", setting, diff)
			}
		}
	})
}

func TestBlockedRowsTimeoutOutlastsAChangeOfItsTable(t *testing.T) {
	eachStage(t, lockSchema, func(t *testing.T, s *stage) {
		s.direct.Dial(t).MustQuery(t, "BEGIN; INSERT INTO t (k) VALUES (1)")
		step := harness.Extended(lockInsert, 1, 0)
		want, got := s.send(s.direct.With("statement_timeout", "4s"), step), s.send(s.proxied().With("statement_timeout", "4s"), step)
		time.Sleep(3500 * time.Millisecond) // the stimulus
		s.direct.Exec(t, "ALTER TABLE t SET (fillfactor = 90)")
		if diff := cmp.Diff(maskAll(expect(t, want, "57014")), maskAll(expect(t, got, "57014"))); diff != "" {
			t.Errorf("(-direct +proxied):\n%s", diff)
		}
	})
}

// TestBatchMakesNoDeadlock sends the keys 1 and 2 while a transaction holds 2
// and then inserts 1. Run alone, neither row holds one key and waits for another.
func TestBatchMakesNoDeadlock(t *testing.T) {
	eachStage(t, lockSchema, func(t *testing.T, s *stage) {
		const upsert = lockInsert + "ON CONFLICT (k) DO UPDATE SET n = t.n + 1"
		application := s.direct.Dial(t)
		application.MustQuery(t, "BEGIN; SELECT FROM t WHERE k = 502 FOR UPDATE")
		clients := s.gather(s.proxied(), harness.Extended(upsert, 501, 0), harness.Extended(upsert, 502, 0))
		application.MustQuery(t, "UPDATE t SET n = n + 10 WHERE k IN (501, 502); COMMIT")
		for _, client := range clients {
			expect(t, client, "")
		}
		if got := s.admin("SELECT n FROM t WHERE k IN (501, 502)"); !slices.Equal(got, []string{"11", "11"}) {
			t.Errorf("the counters are %v, want 11 twice", got)
		}
	}, fewBackends...)
}

// TestDuplicateCommittedMeanwhile: at REPEATABLE READ, an added DO NOTHING would
// turn the one row's 23505 into 40001 for the whole batch.
func TestDuplicateCommittedMeanwhile(t *testing.T) {
	eachStage(t, lockSchema, func(t *testing.T, s *stage) {
		target := s.proxied().With("default_transaction_isolation", "repeatable read")
		for k := 1; k < 30; k += 3 { // later rounds meet a shape that has been failing
			s.admin(fmt.Sprintf("BEGIN; INSERT INTO t (k) VALUES (%d)", k))
			clients := s.gather(target, harness.Extended(lockInsert, k, 0), harness.Extended(lockInsert, k+1, 0), harness.Extended(lockInsert, k+2, 0))
			harness.Eventually(t, "the flush to wait for the key", func() bool { return s.flushWaiters() > 0 })
			s.admin("COMMIT")
			for i, code := range []string{"23505", "", ""} {
				expect(t, clients[i], code)
			}
		}
	}, harness.OutwaitLocks...)
}

// TestSerializableIsKept builds a read/write cycle that only a serializable
// insert completes, and one that only a read added to the insert would complete.
func TestSerializableIsKept(t *testing.T) {
	const begin = "BEGIN ISOLATION LEVEL SERIALIZABLE; "
	eachStage(t, append([]string{"CREATE TABLE other (n int)"}, lockSchema...), func(t *testing.T, s *stage) {
		target := s.proxied().With("default_transaction_isolation", "serializable")
		pivot, reader := s.direct.Dial(t), s.direct.Dial(t)

		pivot.MustQuery(t, begin+"SELECT count(*) FROM t")
		expect(t, s.send(target, harness.Extended(lockInsert, 1, nil)), "")
		reader.MustQuery(t, begin+"SELECT count(*) FROM t; SELECT count(*) FROM other; COMMIT")
		if got := pivot.Query("INSERT INTO other VALUES (1); COMMIT"); got.Code() != "40001" {
			t.Errorf("an anomaly was committed:\n%v", got)
		}
		pivot.MustQuery(t, "ROLLBACK")

		for k := 2; k < 6; k++ { // after a duplicate, the proxy may want to look before it inserts
			expect(t, s.send(target, harness.Extended(lockInsert, 1, nil)), "23505")
			pivot.MustQuery(t, begin+"SELECT count(*) FROM t")
			expect(t, s.send(target, harness.Extended(lockInsert, k, nil)), "")
			pivot.MustQuery(t, fmt.Sprintf("INSERT INTO t (k) VALUES (%d); COMMIT", 100+k))
		}
	})
}
