package merging

import (
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A sequence counts the runs of new code, since no rollback undoes a draw.
const countedRuns = `CREATE SEQUENCE runs MAXVALUE 1000;
	CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
		PERFORM nextval('runs'), pg_logical_emit_message(false, 'p', 'm'); RETURN NEW; END$$;`

func (s *stage) runs() int { return s.count("SELECT coalesce(pg_sequence_last_value('runs'), 0)") }

// sendIntoLock starts a row that has merged before, and returns once its flush waits for the lock that sql takes.
func (s *stage) sendIntoLock(row rowMaker, sql string) (client, holder *harness.Client) {
	s.crowd(s.proxied(), 1).warm(row)
	s.awaitStudies()
	holder = s.direct.Dial(s.t)
	holder.MustQuery(s.t, "BEGIN; "+sql)
	client = s.send(s.proxied(), row(0))
	harness.Eventually(s.t, "the flush to wait", func() bool { return s.flushWaiters() > 0 })
	return client, holder
}

func TestRowThatWaitsOutAMigrationRunsItsCodeOnce(t *testing.T) {
	const (
		plain  = "CREATE TABLE target (k int);"
		parted = "CREATE TABLE whole (k int) PARTITION BY RANGE (k); CREATE TABLE target PARTITION OF whole DEFAULT;"
		copies = `CREATE TABLE t (k int); CREATE FUNCTION copied() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO %s VALUES (NEW.k); RETURN NEW; END';
			CREATE TRIGGER copied AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION copied()`
	)
	eachNamed(t, map[string][2]string{
		"a partition": {parted, "INSERT INTO whole VALUES ($1)"},
		"a partition's partition": {`CREATE TABLE whole (k int) PARTITION BY RANGE (k); CREATE TABLE half PARTITION OF whole DEFAULT PARTITION BY RANGE (k);
			CREATE TABLE target PARTITION OF half DEFAULT`, "INSERT INTO whole VALUES ($1)"},
		"a trigger's table":     {plain + fmt.Sprintf(copies, "target"), "INSERT INTO t VALUES ($1)"},
		"a trigger's partition": {parted + fmt.Sprintf(copies, "whole"), "INSERT INTO t VALUES ($1)"},
		"a default's table": {plain + `CREATE FUNCTION put() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO target VALUES (1); RETURN 1; END';
			CREATE TABLE t (k int, v int DEFAULT put())`, "INSERT INTO t VALUES ($1)"},
		"a call's table": {plain + "CREATE FUNCTION put(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO target VALUES (n); RETURN n; END'", "SELECT put($1)"},
	}, func(t *testing.T, c [2]string) {
		eachStage(t, []string{countedRuns + c[0]}, func(t *testing.T, s *stage) {
			client, holder := s.sendIntoLock(numbered(c[1]), "CREATE TRIGGER noted BEFORE INSERT ON target FOR EACH ROW EXECUTE FUNCTION noted()")
			holder.MustQuery(t, "COMMIT")
			if expect(t, client, ""); s.runs() != 1 {
				t.Errorf("the new trigger ran %d times", s.runs())
			}
		}, harness.OutwaitLocks...)
	})
}

// No lock keeps a function from being replaced between a flush's check and its row. Here the row's first trigger waits meanwhile.
func TestRowThatHasMetAReplacedFunctionRunsAgainOnlyIfThatIsUndone(t *testing.T) {
	const schema = countedRuns + `CREATE TABLE t (k int);
		CREATE FUNCTION first() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (NEW.k); INSERT INTO later VALUES (1); RETURN NEW; END';
		CREATE FUNCTION second() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE TABLE log (k int UNIQUE); CREATE TABLE later (k int);
		CREATE TRIGGER a BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION first(); CREATE TRIGGER b AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION second()`
	const lasting = "PERFORM nextval('runs'), pg_logical_emit_message(false, 'p', 'm');"
	eachNamed(t, map[string]struct{ body, code string }{
		"it merges":                 {"NEW.k := 1;", ""},
		"it no longer merges":       {"DELETE FROM log WHERE k < 0;", ""},
		"it has a handler":          {"BEGIN PERFORM 1 / NEW.k; EXCEPTION WHEN division_by_zero THEN NULL; END;", ""},
		"it outlasts a rollback":    {lasting, "40001"},
		"it does so and then fails": {lasting + "RAISE unique_violation;", "40001"},
	}, func(t *testing.T, c struct{ body, code string }) {
		eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
			client, holder := s.sendIntoLock(numbered("INSERT INTO t VALUES ($1)"), "INSERT INTO log VALUES (0)")
			holder.MustQuery(t, "CREATE OR REPLACE FUNCTION second() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN "+c.body+" RETURN NEW; END$$; DELETE FROM log; COMMIT")
			expect(t, client, c.code)
			if stored := s.count("SELECT count(*) FROM t WHERE k = 0"); s.runs() > 1 || (stored == 1) != (c.code == "") {
				t.Errorf("the row is stored %d times, and its lasting code ran %d times", stored, s.runs())
			}
		}, harness.OutwaitLocks...)
	})
}

func TestPatientRowThatWaitsOutAMigrationRunsItsCodeOnce(t *testing.T) {
	const (
		upsert = "INSERT INTO %s AS o VALUES ($1, now()) ON CONFLICT (k) DO UPDATE SET at = excluded.at WHERE o.at < excluded.at"
		schema = countedRuns + `CREATE TABLE state (k int PRIMARY KEY, at timestamptz); CREATE TABLE history (k int);
			CREATE TABLE whole (k int PRIMARY KEY, at timestamptz) PARTITION BY RANGE (k); CREATE TABLE part PARTITION OF whole DEFAULT`
	)
	eachNamed(t, map[string]rowMaker{
		"part": numbered(fmt.Sprintf(upsert, "whole")),
		"history": func(n int) harness.Step {
			return harness.Query(strings.ReplaceAll(fmt.Sprintf(upsert, "state")+"; INSERT INTO history VALUES ($1)", "$1", fmt.Sprint(n)))
		},
	}, func(t *testing.T, row rowMaker) {
		table := path.Base(t.Name())
		eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
			client, holder := s.sendIntoLock(row, "CREATE TRIGGER noted BEFORE INSERT ON "+table+" FOR EACH ROW EXECUTE FUNCTION noted()")
			harness.Eventually(t, "the row to wait ahead of its check", func() bool {
				return s.waiters() == 1 && s.count("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock' AND query !~ '[$]1'") == 1
			})
			holder.MustQuery(t, "COMMIT")
			// At a partition it now and then tries to do without the lock, and may just then meet the trigger.
			replies := client.Receive()
			if code := replies.Code(); code != "" && (code != "40001" || table != "part") || s.runs() != 1 {
				t.Errorf("the row got %v, and the new trigger ran %d times", replies, s.runs())
			}
		})
	})
}

func TestPatientRowDoesNotWaitForAnotherPartition(t *testing.T) {
	const schema = `CREATE TABLE t (k int PRIMARY KEY, at timestamptz) PARTITION BY RANGE (k);
		CREATE TABLE old PARTITION OF t FOR VALUES FROM (-9) TO (0); CREATE TABLE new PARTITION OF t FOR VALUES FROM (0) TO (MAXVALUE); INSERT INTO t VALUES (0, '2000-01-01')`
	eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
		row := numbered("INSERT INTO t VALUES ($1, now()) ON CONFLICT (k) DO UPDATE SET at = excluded.at WHERE t.at < excluded.at")
		s.crowd(s.proxied(), 1).warm(row)
		s.admin("BEGIN; LOCK old")
		holder := s.direct.Dial(t)
		holder.MustQuery(t, "BEGIN; SELECT FROM new WHERE k = 0 FOR UPDATE")
		client := s.send(s.proxied(), row(0))
		harness.Eventually(t, "the row to wait", func() bool { return s.waiters() == 1 })
		holder.MustQuery(t, "COMMIT")
		expect(t, client, "")

		s.admin("COMMIT")
		holder.MustQuery(t, "BEGIN; SELECT FROM new WHERE k = 0 FOR UPDATE")
		client = s.send(s.proxied(), row(0))
		harness.Eventually(t, "the row to wait again", func() bool { return s.waiters() == 1 && s.flushWaiters()+s.lockWaiters() > 0 })
		holder.MustQuery(t, "TRUNCATE old; COMMIT") // a deadlock, if it held that partition
		expect(t, client, "")
	})
}

// The row has run a replaced function, and its backend ends before it can find that out.
func TestRowOfALostBackendRunsAgainOnlyIfThatIsUndone(t *testing.T) {
	const (
		function = "CREATE OR REPLACE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s RETURN NEW; END$$;"
		upsert   = "INSERT INTO t VALUES ($1, now()) ON CONFLICT (k) DO UPDATE SET at = excluded.at WHERE t.at < excluded.at"
	)
	schema := countedRuns + fmt.Sprintf(function, "") + `CREATE TABLE t (k int PRIMARY KEY, at timestamptz); INSERT INTO t VALUES (0, '2000-01-01');
		CREATE TRIGGER late AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION late()`
	const lasting = "PERFORM nextval('runs'), pg_logical_emit_message(false, 'p', 'm');"
	type play struct {
		body, code string
		options    []string
	}
	eachNamed(t, map[string]play{
		"undone in a batch":  {"", "", harness.OutwaitLocks},
		"lasting in a batch": {lasting, "40001", harness.OutwaitLocks},
		"undone by itself":   {"", "", nil},
		"lasting by itself":  {lasting, "40001", nil},
	}, func(t *testing.T, c play) {
		eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
			waiting := func(event, since string) func() bool {
				return func() bool {
					return s.count("SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE datname = current_database() AND wait_event = '"+event+"' AND waitstart < now() - interval '"+since+"'") == 1
				}
			}
			s.admin("SELECT pg_advisory_lock(1)")
			client, holder := s.sendIntoLock(numbered(upsert), "SELECT FROM t WHERE k = 0 FOR UPDATE")
			harness.Eventually(t, "a wait that is no brief try", waiting("transactionid", "1 s"))
			holder.MustQuery(t, fmt.Sprintf(function, c.body+"PERFORM pg_advisory_xact_lock(1);")+"COMMIT")
			harness.Eventually(t, "the new function to run", waiting("advisory", "0 s"))
			s.admin("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory'")
			s.admin("SELECT pg_advisory_unlock(1)")
			expect(t, client, c.code)
			if stored := s.count("SELECT count(*) FROM t WHERE k = 0 AND at > '2001-01-01'"); s.runs() > 1 || (stored == 1) != (c.code == "") {
				t.Errorf("the row is stored %d times, and its lasting code ran %d times", stored, s.runs())
			}
		}, c.options...)
	})
}
