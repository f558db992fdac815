package merging

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A suspect row runs alone under what the node knows of its table. If that is out of date, its error is not its client's.
func TestSuspectRowMeetsAChangedTable(t *testing.T) {
	eachNamed(t, map[string]string{
		"a custom setting": "coalesce(current_setting('app.ok', true), '') = 'yes'",
		"its application":  "current_setting('application_name') = 'mine'",
	}, func(t *testing.T, check string) {
		eachStage(t, []string{"CREATE TABLE t (at timestamptz)"}, func(t *testing.T, s *stage) {
			at := func(value string) rowMaker {
				return func(int) harness.Step { return harness.Extended("INSERT INTO t VALUES ($1)", value) }
			}
			c := s.crowd(s.proxied().With("application_name", "mine"), 1)
			c.clients[0].MustQuery(t, "SET app.ok = yes")
			c.warm(at("2020-01-01"))
			expectCodes(t, c.send(4, at("now")), nil) // no batch can have this word
			s.admin("ALTER TABLE t ADD CHECK (" + check + ") NOT VALID")
			expectCodes(t, c.send(1, at("now")), nil)
		}, fewBackends...)
	})
}

// The row is tried in a flush before its session runs it, and none of that may show.
func TestWaiterGetsWhatItWouldDirectly(t *testing.T) {
	const schema = `CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1), (2);
		CREATE TABLE t (id bigserial, k int UNIQUE, p int REFERENCES parent, at timestamptz DEFAULT '2020-01-01', words tsvector); INSERT INTO t (k) VALUES (1);
		CREATE TABLE deferred (id bigserial, p int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)`
	const upsert = "INSERT INTO t (k) VALUES ($1) ON CONFLICT (k) DO UPDATE SET at = t.at + '1 day' RETURNING *"
	type wait struct{ hold, session, sql, code string }
	eachNamed(t, map[string]wait{
		"a duplicate":       {"INSERT INTO t (k) VALUES (2)", "", "INSERT INTO t (k) VALUES ($1 + 1)", "23505"},
		"a skipped row":     {"INSERT INTO t (k) VALUES (2)", "", "INSERT INTO t (k) VALUES ($1 + 1) ON CONFLICT DO NOTHING RETURNING id", ""},
		"a deleted parent":  {"DELETE FROM parent WHERE id = 1", "", "INSERT INTO t (p) VALUES ($1) RETURNING id", "23503"},
		"a deferred parent": {"DELETE FROM parent WHERE id = 1", "", "INSERT INTO deferred (p) VALUES ($1) RETURNING id", "23503"},
		"a time zone":       {"UPDATE t SET p = 2", "SET TimeZone = 'Asia/Kolkata'", upsert, ""},
		"a notice":          {"SELECT FROM parent FOR UPDATE", "", "INSERT INTO t (p, words) VALUES ($1, to_tsvector('simple', repeat('a', 3000)))", ""},
	}, func(t *testing.T, w wait) {
		eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
			in := statement{sql: w.sql, session: []string{w.session}, then: []string{"SELECT lastval()"}}.with(1)
			s.compare([]insert{in}, false)
			s.awaitStudies()
			holder := s.direct.Dial(t)
			r := s.connect(s.proxied(), []insert{in})
			s.play(r, func(r *round) {
				holder.MustQuery(t, "BEGIN; "+w.hold)
				before := s.metrics()
				harness.Must(t, r.clients[0].Send(in.step))
				harness.Eventually(t, "the row to wait alone", func() bool { return s.metrics().Since(before).Flushes("rolled_back") > 0 && s.waiters() > 0 })
				holder.MustQuery(t, "COMMIT")
				r.replies[0] = append(r.replies[0], expect(t, r.clients[0], w.code)...)
			})
			holder.MustQuery(t, w.hold)
			s.check("behind a lock", r, true, func(int) harness.Transcript { return s.alone(in) })
		})
	})
}

// The server's error for a bad row comes from the flush's own backend, also on one that has never stored a row alone.
func TestBadRowsNeedNoSession(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (id bigserial, k int UNIQUE); INSERT INTO t (k) VALUES (0)"}, func(t *testing.T, s *stage) {
		c := s.crowd(s.proxied(), 50)
		row := func(n int) harness.Step {
			return harness.Extended("INSERT INTO t (k) VALUES ($1) RETURNING id", ifBad(n, 0, n))
		}
		c.warm(row)
		before := s.metrics()
		expectCodes(t, c.send(5000, row), badGet("23505"))
		const replays = "pgcarpool_replay_seconds_count"
		if _, exists := before[replays]; !exists || s.metrics().Since(before).Sum(replays) > 10 {
			s.t.Errorf("sessions replayed %v of 50 bad rows", s.metrics().Since(before).Sum(replays))
		}
	})
}

// A row that runs alone tests a short sequence. One that locked it before the table would deadlock with the migration.
func TestSuspectLocksItsTableBeforeItsSequence(t *testing.T) {
	eachNamed(t, map[string]string{"a rewrite": "ALTER TABLE t ALTER id TYPE bigint", "an index": "CREATE INDEX ON t (at)"}, func(t *testing.T, change string) {
		eachStage(t, []string{"CREATE TABLE t (id serial, at timestamptz)"}, func(t *testing.T, s *stage) {
			const insert = "INSERT INTO t (at) VALUES ($1)"
			s.crowd(s.proxied(), 1).warm(func(int) harness.Step { return harness.Extended(insert, "2020-01-01") })
			migration := s.hold(change)
			client := s.send(s.proxied(), harness.Extended(insert, "now")) // no batch can have this word
			s.expectWaitWithoutSequence()
			migration.MustQuery(t, "ALTER SEQUENCE t_id_seq AS bigint; COMMIT")
			expect(t, client, "")
		}, harness.OutwaitLocks...)
	})
}

// expectWaitWithoutSequence waits until a backend waits for t, and checks that it does not hold t's sequence.
func (s *stage) expectWaitWithoutSequence() {
	s.t.Helper()
	var sequenceLocks []string
	harness.Eventually(s.t, "a wait for the table", func() bool {
		sequenceLocks = s.watcher.MustQuery(s.t, `WITH l AS (SELECT l.* FROM pg_locks l JOIN pg_database d ON d.oid = database AND datname = current_database())
			SELECT (SELECT count(*) FROM l WHERE pid = w.pid AND relation = 't_id_seq'::regclass) FROM l w WHERE relation = 't'::regclass AND NOT granted`)
		return len(sequenceLocks) > 0
	})
	if sequenceLocks[0] != "0" {
		s.t.Fatal("the sequence is held during the wait for the table")
	}
}
