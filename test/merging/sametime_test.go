package merging

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each case has a schema, and then statements that give one row a version in milliseconds. Two such writes in one commit would get the same.
func TestRoundedVersionsOfARowShareNoCommit(t *testing.T) {
	const (
		coarse  = "CREATE TABLE t (k int PRIMARY KEY, v int, at timestamptz(3) DEFAULT clock_timestamp());"
		precise = "CREATE TABLE t (k int PRIMARY KEY, v int, at timestamptz);"
		stored  = "INSERT INTO t VALUES (1);"
		upsert  = "INSERT INTO t (k) VALUES (1) ON CONFLICT (k) DO UPDATE SET "
		stamp   = " DO UPDATE SET at = now()"
		parent  = coarse + stored + "CREATE TABLE u (k int, at timestamptz DEFAULT now());"
	)
	trigger := func(when, body string) string {
		return "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN " + body + "; RETURN NEW; END$$; CREATE TRIGGER f " + when + " FOR EACH ROW EXECUTE FUNCTION f()"
	}
	byKey := func(definition, target string, keys ...string) []string {
		sql := []string{"CREATE TABLE t (at timestamptz(3), k " + definition + ")"}
		for _, key := range keys {
			sql = append(sql, fmt.Sprintf("INSERT INTO t (k) VALUES (%s) ON CONFLICT (%s)", key, target)+stamp)
		}
		return sql
	}
	eachNamed(t, map[string][]string{
		"the running clock":   {coarse, upsert + "at = clock_timestamp()"},
		"in an update":        {coarse + stored, "UPDATE t SET at = clock_timestamp() WHERE k = 1"},
		"rounded by a reader": {precise + stored, "UPDATE t SET at = clock_timestamp() WHERE k = 1"},
		"a partial key": {"CREATE TABLE t (k int, v int, at timestamptz(3)); CREATE UNIQUE INDEX ON t (k) WHERE v > 0",
			"INSERT INTO t VALUES (1, 1) ON CONFLICT (k) WHERE v > 0" + stamp, "INSERT INTO t VALUES (1, 2) ON CONFLICT (k) WHERE v > 0" + stamp},
		"as the default":        {coarse, upsert + "at = DEFAULT"},
		"through EXCLUDED":      {coarse, upsert + "at = EXCLUDED.at"},
		"in a function":         {coarse + "CREATE FUNCTION f() RETURNS timestamptz RETURN clock_timestamp()", upsert + "at = f()"},
		"in a trigger":          {coarse + trigger("BEFORE UPDATE ON t", "NEW.at := clock_timestamp()"), upsert + "v = 1"},
		"rounded by a trigger":  {precise + trigger("BEFORE UPDATE ON t", "NEW.at := date_trunc('milliseconds', NEW.at)"), upsert + "at = now()"},
		"rounded by a domain":   {precise + "CREATE DOMAIN ms AS timestamptz(3)", upsert + "at = CAST(now() AS ms)"},
		"a generated version":   {precise + "ALTER TABLE t ADD version timestamptz(3) GENERATED ALWAYS AS (at) STORED", upsert + "at = now()"},
		"a parent's":            {parent + trigger("AFTER INSERT ON u", "UPDATE t SET at = clock_timestamp() WHERE k = NEW.k"), "INSERT INTO u VALUES (1)"},
		"a parent's, from NEW":  {parent + trigger("AFTER INSERT ON u", "UPDATE t SET at = NEW.at WHERE k = NEW.k"), "INSERT INTO u VALUES (1)"},
		"in a call":             {coarse + stored + "CREATE FUNCTION f() RETURNS void LANGUAGE sql AS 'UPDATE t SET at = clock_timestamp() WHERE k = 1'", "SELECT f()"},
		"as an argument":        {coarse + stored + "CREATE FUNCTION f(timestamptz) RETURNS void LANGUAGE sql AS 'UPDATE t SET at = $1 WHERE k = 1'", "SELECT f(clock_timestamp())"},
		"a key with a NULL":     byKey("int UNIQUE NULLS NOT DISTINCT", "k", "NULL::int"),
		"two spellings":         byKey("text); CREATE UNIQUE INDEX ON t (lower(k)", "lower(k)", "'a'", "'A'"),
		"two scales":            byKey("numeric UNIQUE", "k", "1.0", "1.00"),
		"spaces that are cut":   byKey("varchar(1) UNIQUE", "k", "'a'", "'a '"),
		"a key that is rounded": byKey("timestamp(0) UNIQUE", "k", "'2030-01-01 00:00:00.1'", "'2030-01-01 00:00:00.2'"),
		"a date in words":       byKey("date UNIQUE", "k", "'2030-01-01'", "'1 Jan 2030'"),
		"two keys": {coarse + "CREATE UNIQUE INDEX ON t (v); INSERT INTO t VALUES (1, 2)",
			upsert + "at = now()", "INSERT INTO t VALUES (3, 2) ON CONFLICT (v)" + stamp},
	}, func(t *testing.T, sql []string) {
		eachStage(t, sql[:1], func(t *testing.T, s *stage) {
			writes := []insert{{step: harness.Query(sql[1])}, {step: harness.Query(sql[len(sql)-1])}}
			s.play(s.connect(s.proxied(), writes), s.oneByOne)
			r, since := s.connect(s.proxied(), writes), s.admin("SELECT now() - interval '1 ms'")[0]
			s.play(r, func(r *round) {
				s.abreast(r)
				if s.count("SELECT count(*) FROM t") != 1 || s.count("SELECT count(*) FROM t WHERE at >= '"+since+"'") != 1 {
					t.Errorf("want one row with a new version, and the table has %v", s.admin("SELECT t::text FROM t"))
				}
			})
			if m := r.counted; r.stores() != len(writes) || m.Inserts("merged") > m.Flushes("committed") {
				t.Errorf("%s:\n%v", r.summary(), r.replies)
			}
		}, fewBackends...)
	})
}

func TestRowsKeyedByATimeMergeAndAreStored(t *testing.T) {
	const key, index = ", PRIMARY KEY (k, at))", "); CREATE UNIQUE INDEX ON t "
	eachNamed(t, map[string]string{
		"milliseconds":      "timestamp(3) DEFAULT now()" + key,
		"hours":             "timestamptz DEFAULT date_trunc('hour', now())" + key,
		"in UTC":            "timestamp DEFAULT (now() AT TIME ZONE 'utc')" + key,
		"the running clock": "timestamptz(3) DEFAULT clock_timestamp()" + key,
		"cut by the index":  "timestamp DEFAULT now()" + index + "(k, date_trunc('milliseconds', at))",
		"another collation": "timestamptz DEFAULT now()" + index + `(k COLLATE "C", at)`,
		"a partition's key": "timestamptz DEFAULT now()) PARTITION BY RANGE (at); CREATE TABLE u PARTITION OF t (PRIMARY KEY (k, at)) DEFAULT",
	}, func(t *testing.T, column string) {
		eachStage(t, []string{"CREATE TABLE t (k text, at " + column}, func(_ *testing.T, s *stage) {
			s.expectMergedAndStored("INSERT INTO t VALUES ($1)")
			s.expectMergedAndStored("INSERT INTO t VALUES ($1) ON CONFLICT DO NOTHING")
		})
	})
}

func TestUpsertOfARoundedTimeMergesBesideAComputedKey(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (k text PRIMARY KEY, at timestamptz(3)); CREATE UNIQUE INDEX ON t (lower(k))"}, func(_ *testing.T, s *stage) {
		s.expectMergedAndStored("INSERT INTO t VALUES ($1) ON CONFLICT (k) DO UPDATE SET at = now()")
	})
}

// expectMergedAndStored sends rows with different keys together. All must end up in t, and some by one transaction.
func (s *stage) expectMergedAndStored(sql string) {
	s.t.Helper()
	const rows = 20
	row := func(n int) harness.Step { return harness.Extended(sql, strconv.Itoa(n)) }
	c := s.crowd(s.proxied(), rows)
	c.decide(row)
	s.admin("DELETE FROM t")
	expectCodes(s.t, c.abreast(row), nil)
	if stored, commits := s.count("SELECT count(*) FROM t"), s.count("SELECT count(DISTINCT xmin::text) FROM t"); stored != rows || commits == rows {
		s.t.Errorf("%s: of %d rows, %d were stored by %d commits", sql, rows, stored, commits)
	}
}
