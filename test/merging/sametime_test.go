package merging

import (
	"fmt"
	"slices"
	"strings"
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
			r := s.connect(s.proxied(), writes)
			s.play(r, s.abreast)
			if m := r.counted; r.stores() != len(writes) || m.Inserts("merged") > m.Flushes("committed") {
				t.Errorf("%s:\n%v", r.summary(), r.replies)
			}
		}, fewBackends...)
	})
}

// Rows that have waited for each other must not get the same rounded time, as their key, if they were sent at different ones.
// Any other row keeps its transaction's.
func TestRoundedTimeInAKeyIsThatOfTheRowsArrival(t *testing.T) {
	eachNamed(t, map[string]string{
		"now":                   "timestamptz(3) DEFAULT now()",
		"now, cut":              "timestamptz DEFAULT date_trunc('milliseconds', now())",
		"the running clock":     "timestamptz(3) DEFAULT clock_timestamp()",
		"with a random digit":   "text DEFAULT to_char(clock_timestamp(), 'SSSSMS') || floor(random() * 10)",
		"the running clock cut": "timestamptz DEFAULT date_trunc('milliseconds', clock_timestamp())",
	}, func(t *testing.T, column string) {
		eachStage(t, []string{"CREATE TABLE t (k int, at " + column + ", PRIMARY KEY (k, at))"}, func(t *testing.T, s *stage) {
			row, c := numbered("INSERT INTO t VALUES ($1) ON CONFLICT DO NOTHING"), s.crowd(s.proxied(), 3)
			if c.decide(row); strings.Contains(column, "clock_timestamp") { // whose time the node cannot choose
				if s.proxy.Merges(t, func() { c.exchange(0, row) }) {
					t.Error("the row has merged")
				}
				return
			}
			resume := s.paused()
			sent := s.admin("SELECT now() - interval '1 ms'")[0]
			for i, key := range []int{-1, -1, -2} {
				harness.Must(t, c.clients[i].Send(row(key)))
				harness.Eventually(t, "the row to be parked", func() bool { return s.metrics().Parked() > i })
				s.admin("SELECT pg_sleep(0.05)")
			}
			s.admin("BEGIN; LOCK t IN SHARE MODE") // which holds the flush, so that its start can be read
			resume()
			harness.Eventually(t, "the flush to wait", func() bool { return s.flushWaiters() == 1 })
			began := s.watcher.MustQuery(t, "SELECT extract(epoch FROM xact_start) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'")[0]
			s.admin("COMMIT")
			for _, client := range c.clients {
				expect(t, client, "")
			}
			if s.count("SELECT count(*) FROM t WHERE k < 0 AND at >= '"+sent+"' AND (k = -1) = (extract(epoch FROM at) < "+began+" - 0.045)") != len(c.clients) {
				t.Errorf("the rows were sent from %s, their flush began at %s, and the table has %v", sent, began, s.tables.dump(t))
			}
		}, slices.Concat(fewBackends, harness.OutwaitLocks)...)
	})
}
