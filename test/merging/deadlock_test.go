package merging

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The first transaction waits for the second, and will soon look for a deadlock. A batch needs one lock of the first, and the
// second needs the batch's other keys. Single rows would close no circle. The flush would wait until after that look.
func TestFlushMakesNoBystanderADeadlocksVictim(t *testing.T) {
	const (
		schema = `CREATE TABLE shop AS SELECT 0 AS n;
			CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(1, 1000);
			CREATE TABLE t (k int PRIMARY KEY REFERENCES parent, n int); INSERT INTO t SELECT generate_series(11, 14);
			CREATE TABLE log (k int);
			CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE t SET n = 1 WHERE k = NEW.k; RETURN NEW; END';
			CREATE TRIGGER f AFTER INSERT ON log FOR EACH ROW EXECUTE FUNCTION f();
			DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET deadlock_timeout = 3000', current_database()); END $$`
		insert, update     = "INSERT INTO t VALUES ($1)", "UPDATE t SET n = 1 WHERE k = $1"
		holdsOld, needsOld = "UPDATE t SET n = 0 WHERE k = 14", "UPDATE t SET n = 0 WHERE k < 14"
		holdsNew, needsNew = "INSERT INTO t VALUES (4)", "INSERT INTO t VALUES (1), (2), (3) ON CONFLICT DO NOTHING"
		firstNew, firstOld = 1, 11
	)
	type circle struct {
		sql          string
		firstKey     int
		holds, needs string
	}
	eachNamed(t, map[string]circle{
		"upserts":   {insert + " ON CONFLICT (k) DO UPDATE SET n = 1", firstOld, holdsOld, needsOld},
		"updates":   {update, firstOld, holdsOld, needsOld},
		"a trigger": {"INSERT INTO log VALUES ($1)", firstOld, holdsOld, needsOld},
		"a new key": {insert + " ON CONFLICT DO NOTHING", firstNew, holdsNew, needsNew},
		"a parent":  {insert + " ON CONFLICT DO NOTHING", firstNew, "SELECT FROM parent WHERE id = 4 FOR UPDATE", needsNew},
		"units":     {insert + ", (11) ON CONFLICT DO NOTHING", firstNew, holdsNew, needsNew},
	}, func(t *testing.T, c circle) {
		eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
			row := numbered(c.sql)
			s.crowd(s.proxied(), 1).warm(func(n int) harness.Step { return row(100 + n%900) })
			first, second := s.hold(c.holds), s.hold("SET deadlock_timeout = '1h'; UPDATE shop SET n = 1")
			clients := s.crowd(s.proxied(), 4).clients
			resume := s.paused()
			for i, client := range clients {
				harness.Must(t, client.Send(row(c.firstKey+i)))
				harness.Eventually(t, "the row to be parked", func() bool { return s.metrics().Parked() > i })
			}
			waitedFor := func(who, long string) bool {
				return len(s.watcher.MustQuery(t, `SELECT pid FROM pg_locks JOIN pg_stat_activity USING (pid)
					WHERE datname = current_database() AND application_name LIKE '`+who+`' AND waitstart < clock_timestamp() - interval '`+long+`'`)) > 0
			}
			harness.Must(t, first.Send(harness.Query("UPDATE shop SET n = 2; COMMIT")))
			harness.Eventually(t, "half of deadlock_timeout to pass", func() bool { return waitedFor("%", "1.5 s") })
			resume()
			harness.Eventually(t, "a row to meet the lock", func() bool { return s.waiters() > 0 || waitedFor("pgcarpool flush", "0 s") })
			harness.Must(t, second.Send(harness.Query(c.needs+"; COMMIT")))
			for _, client := range slices.Concat([]*harness.Client{first, second}, clients) {
				expect(t, client, "")
			}
		}, "--flush-lock-wait", "2900ms", "--max-backends", "8")
	})
}

func TestRowsMergeAfterTheirRoleHasLostSightOfLocks(t *testing.T) {
	const schema = "CREATE TABLE t (k int); GRANT ALL ON t TO writer"
	eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
		c, row := s.crowd(s.proxied().As("writer", ""), 8), numbered("INSERT INTO t VALUES ($1)")
		c.warm(row)
		s.admin("DELETE FROM t; REVOKE EXECUTE ON FUNCTION pg_lock_status FROM PUBLIC")
		expectCodes(t, c.abreast(row), nil)
		s.expectSharedCommit(len(c.clients))
	}, fewBackends...)
}
