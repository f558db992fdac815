package merging

import (
	"fmt"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// eachUsualServer runs a test on servers whose lock table has the default size.
func eachUsualServer(t *testing.T, test func(*testing.T, *stage)) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"max_connections": "100", "max_locks_per_transaction": "64", "fsync": "off"}})
		test(t, newStage(t, pg, nil, fewBackends...))
	})
}

func TestFlushKeepsToItsPartOfTheLockTable(t *testing.T) {
	const (
		partitions, locksEach = 230, 8
		schema                = `CREATE TABLE t (k int, a int UNIQUE) PARTITION BY LIST (a);
			DO $$ BEGIN
				CREATE INDEX ON t (k);
				FOR i IN 1..240 LOOP EXECUTE format('CREATE TABLE t%s PARTITION OF t FOR VALUES IN (%1$s)' || repeat('; CREATE INDEX ON t%1$s (k)', 5), i); END LOOP;
			END $$`
	)
	eachUsualServer(t, func(t *testing.T, s *stage) {
		s.admin(schema)
		c, row := s.crowd(s.proxied(), partitions), numbered("INSERT INTO t (a) VALUES ($1)")
		c.warm(row)
		expectCodes(t, c.abreast(row), nil)
		most := s.count("SELECT max(n) FROM (SELECT count(*) AS n FROM t GROUP BY xmin::text) AS commits")
		if allowed := 50 * s.count("SHOW max_locks_per_transaction") / 2; most < 2 || most*locksEach > allowed {
			t.Errorf("the largest commit had %d rows of %d locks each; want several, and at most %d locks", most, locksEach, allowed)
		}
	})
}

func TestFlushCountsTheLocksOfOtherTables(t *testing.T) {
	const (
		rows, locksEach = 130, 16
		schema          = `CREATE TABLE far (k int, a int UNIQUE) PARTITION BY LIST (a); CREATE TABLE t (a int); CREATE TABLE logged (a int); CREATE TABLE child (a int REFERENCES far (a));
			DO $$ BEGIN
				FOR i IN 1..14 LOOP CREATE INDEX ON far (k); END LOOP;
				CREATE TABLE rest PARTITION OF far DEFAULT;
				FOR i IN 1..110 LOOP EXECUTE format('CREATE TABLE far%s PARTITION OF far FOR VALUES IN (%1$s)', i); END LOOP;
				INSERT INTO far (a) VALUES (-1);
			END $$;
			CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO far (a) VALUES (NEW.a); RETURN NEW; END';
			CREATE TRIGGER log AFTER INSERT ON logged FOR EACH ROW EXECUTE FUNCTION log()`
	)
	eachUsualServer(t, func(t *testing.T, s *stage) {
		s.admin(schema)
		c := s.crowd(s.proxied(), rows)
		for table, value := range map[string]string{"t": "(SELECT k FROM far WHERE a = $1)", "logged": "$1", "child": "least($1, -1)"} {
			row := numbered("INSERT INTO " + table + " VALUES (" + value + ")")
			c.warm(row)
			expectCodes(t, c.abreast(row), nil)
			most := s.count("SELECT max(n) FROM (SELECT count(*) AS n FROM " + table + " GROUP BY xmin::text) AS commits")
			if allowed := 50 * s.count("SHOW max_locks_per_transaction") / 2; most*locksEach > allowed {
				t.Errorf("%s: the largest commit had %d rows of %d locks each; want at most %d locks", table, most, locksEach, allowed)
			}
		}
	})
}

func TestRowsBeyondOneForEachPartitionCountNoLocks(t *testing.T) {
	const schema = `CREATE TABLE t (k int, a int UNIQUE) PARTITION BY HASH (a);
		DO $$ BEGIN
			FOR i IN 1..15 LOOP CREATE INDEX ON t (k); END LOOP;
			FOR i IN 0..31 LOOP EXECUTE format('CREATE TABLE t%s PARTITION OF t FOR VALUES WITH (MODULUS 32, REMAINDER %1$s)', i); END LOOP;
		END $$`
	eachUsualServer(t, func(t *testing.T, s *stage) {
		s.admin(schema)
		c, row := s.crowd(s.proxied(), 300), numbered("INSERT INTO t (a) VALUES ($1)")
		c.warm(row)
		harness.Eventually(t, "a commit of over 100 rows", func() bool {
			expectCodes(t, c.abreast(row), nil)
			return s.count("SELECT max(n) FROM (SELECT count(*) AS n FROM t GROUP BY xmin::text) AS commits") > 100
		})
	})
}

// Each row has a table or a day of its own, unless all have one day.
func TestFlushCountsTheLocksOfTablesAndPeriods(t *testing.T) {
	const (
		rows, locksEach = 130, 16
		schema          = `CREATE TABLE days (at timestamptz, k int) PARTITION BY RANGE (at);
			DO $$ BEGIN
				FOR i IN 1..15 LOOP CREATE INDEX ON days (k); END LOOP;
				FOR i IN 0..129 LOOP
					EXECUTE format('CREATE TABLE day%s PARTITION OF days (at DEFAULT %L) FOR VALUES FROM (%2$L) TO (%L)', i, date '2000-01-01' + i, date '2000-01-02' + i);
				END LOOP;
			END $$`
	)
	day := func(n int) string { return time.Date(2000, 1, 1+n%rows, 12, 0, 0, 0, time.UTC).Format(time.DateTime) }
	eachUsualServer(t, func(t *testing.T, s *stage) {
		s.admin(schema)
		c := s.crowd(s.proxied(), rows)
		largest := func(sql func(n int) string) int {
			s.admin("DELETE FROM days")
			expectCodes(t, c.abreast(func(n int) harness.Step { return harness.Query(sql(n)) }), nil)
			return s.count("SELECT max(n) FROM (SELECT count(*) AS n FROM days GROUP BY xmin::text) AS commits")
		}
		allowed := 50 * s.count("SHOW max_locks_per_transaction") / 2 / locksEach
		harness.Eventually(t, "a large commit for one day", func() bool {
			return largest(func(n int) string { return fmt.Sprintf("INSERT INTO days VALUES ('%s', %d)", day(0), n) }) > allowed
		})
		for name, sql := range map[string]func(int) string{
			"days":   func(n int) string { return fmt.Sprintf("INSERT INTO days VALUES ('%s', %d)", day(n), n) },
			"tables": func(n int) string { return fmt.Sprintf("INSERT INTO day%d (k) VALUES (1)", n%rows) },
		} {
			for range 4 {
				if most := largest(sql); most > allowed {
					t.Errorf("%s: a commit had %d rows of %d locks each; want at most %d", name, most, locksEach, allowed)
				}
			}
		}
	})
}
