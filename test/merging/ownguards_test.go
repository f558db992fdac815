package merging

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestGuardsKeepBadRowsFromStatementsOfTheirOwn(t *testing.T) {
	const schema = `CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1);
		CREATE TABLE t (k int PRIMARY KEY, v int NOT NULL CHECK (v > 0), p int REFERENCES parent); INSERT INTO t SELECT -g, 1 FROM generate_series(0, 99) g;`
	type form struct {
		schema, sql string
		keyed       bool
	}
	forms := map[string]form{
		"update": {sql: "UPDATE t SET v = $2, p = $3 WHERE k = $1", keyed: true},
		"call": {sql: "SELECT f($1, parent => $3, v => $2)", schema: `CREATE FUNCTION f(OUT made int, int, v int, parent int) LANGUAGE plpgsql AS
			'BEGIN INSERT INTO t (p, k, v) VALUES (parent, $2, v) RETURNING k INTO made; END'`},
		"trigger with a local time": {sql: "INSERT INTO t VALUES ($1, $2, $3)", schema: `CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS
			$$BEGIN PERFORM timestamptz '2020-01-01'; RETURN NULL; END$$; CREATE TRIGGER f AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()`},
	}
	eachNamed(t, forms, func(t *testing.T, f form) {
		eachStage(t, []string{schema + f.schema}, func(t *testing.T, s *stage) {
			codes := map[int]string{3: "23514", 7: "23502", 11: "23503", 15: "23505"}
			if f.keyed {
				delete(codes, 15)
			}
			row := func(n int, code string) harness.Step {
				args := []any{n, 1, 1}
				switch {
				case f.keyed:
					args[0] = -n % 100
				case code == "23505":
					args[0] = 0
				}
				switch code {
				case "23514":
					args[1] = 0
				case "23502":
					args[1] = nil
				case "23503":
					args[2] = 2
				}
				return harness.Extended(f.sql, args...)
			}
			c := s.crowd(s.proxied(), 40)
			c.warm(func(n int) harness.Step { return row(n, "") })
			harness.Eventually(t, "bad rows to roll no flush back", func() bool {
				before := s.metrics()
				expectCodes(t, c.abreast(func(n int) harness.Step { return row(n, codes[n%40]) }), func(n int) string { return codes[n%40] })
				since := s.metrics().Since(before)
				return since.Flushes("rolled_back") == 0 && since.Inserts("merged") == 40-len(codes)
			})
		}, slices.Concat(fewBackends, harness.OutwaitLocks)...)
	})
}

func TestWhichTriggersLetRowsShareAStatement(t *testing.T) {
	type trigger struct {
		when, body string
		shares     bool
	}
	const before, after = "BEFORE INSERT ON t FOR EACH ROW", "AFTER INSERT ON t FOR EACH ROW"
	eachNamed(t, map[string]trigger{
		"computes":       {before, "NEW.k := -NEW.k", true},
		"appends":        {after, "INSERT INTO log VALUES (NEW.k)", true},
		"notifies":       {after, "PERFORM pg_notify('queue_1', NEW.k::text)", true},
		"appends before": {before, "INSERT INTO log VALUES (NEW.k)", false},
		"draws":          {after, "PERFORM nextval('s')", false},
	}, func(t *testing.T, f trigger) {
		schema := fmt.Sprintf(`CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE log (k int); CREATE SEQUENCE s;
			CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NEW; END$$; CREATE TRIGGER f %s EXECUTE FUNCTION f()`, f.body, f.when)
		eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
			c, row := s.crowd(s.proxied(), 12), numbered("INSERT INTO t VALUES ($1)")
			c.warm(row)
			shared := func() bool { return s.metrics().Sum("pgcarpool_flushed_rows_total", `encoding="arrays"`) > 0 }
			harness.Eventually(t, "three rows to share all that they may", func() bool {
				expectCodes(t, c.abreast(row), nil)
				return s.count("SELECT max(n) FROM (SELECT count(*) AS n FROM t GROUP BY xmin::text) commits") >= 3 && (shared() || !f.shares)
			})
			if shared() && !f.shares {
				t.Error("rows have shared a statement")
			}
		}, fewBackends...)
	})
}
