package merging

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each table has a row or two in a flush, and each round has a bad row in another table.
func TestQuietTablesLearnFromEachOthersBadRows(t *testing.T) {
	const tables = 12
	var schema []string
	for i := range tables {
		schema = append(schema, fmt.Sprintf("CREATE TABLE t%d (id bigserial, k int UNIQUE CHECK (k >= 0)); INSERT INTO t%[1]d (k) VALUES (0)", i))
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		row := func(table, k int) harness.Step {
			return harness.Extended(fmt.Sprintf("INSERT INTO t%d (k) VALUES ($1) RETURNING k", table), int4(k))
		}
		for table := range tables {
			s.crowd(s.proxied(), 1).warm(func(n int) harness.Step { return row(table, n) })
		}
		c, before := s.crowd(s.proxied(), tables), s.metrics()
		for round := range tables {
			code := func(n int) string {
				return map[bool]string{true: []string{"23505", "23514"}[round%2]}[n%tables == round]
			}
			expectCodes(t, c.abreast(func(n int) harness.Step {
				if code(n) != "" {
					return row(n%tables, -(round % 2))
				}
				return row(n%tables, n)
			}), code)
		}
		if failed := s.metrics().Since(before).Flushes("rolled_back"); failed > tables/2 {
			t.Errorf("%d bad rows have failed %d flushes", tables, failed)
		}
	}, fewBackends...)
}

// A plan spells out a default of now(), so a flush that misses one of these changes stores another time than its client would.
func TestWideFlushNoticesAChangeOfOneTable(t *testing.T) {
	const tables, old = 9, "at timestamptz DEFAULT '2001-01-01 00:00+00'"
	schema := "CREATE SCHEMA first; CREATE SCHEMA second; CREATE SCHEMA spare; CREATE TABLE spare.t0 (k int, " + old + ");"
	for i := range tables {
		schema += fmt.Sprintf("CREATE TABLE second.t%d (k int, at timestamptz DEFAULT now()) WITH (autovacuum_enabled = off);", i)
	}
	eachNamed(t, map[string]string{
		"a default":       "ALTER TABLE second.t0 ALTER at SET DEFAULT '2001-01-01 00:00+00'",
		"a namesake":      "ALTER TABLE spare.t0 SET SCHEMA first",
		"a schema's name": "DROP SCHEMA first; ALTER SCHEMA spare RENAME TO first",
	}, func(t *testing.T, change string) {
		t.Parallel()
		harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
			s := bareStage(t, pg.NewDatabase(t, schema), fewBackends...)
			looks := s.watchFlushes("AS heard", fewBackends...)
			target := s.proxied().With("search_path", "first, second")
			into := func(table int) harness.Step {
				return harness.Query(fmt.Sprintf("INSERT INTO t%d (k) VALUES (1) RETURNING at", table))
			}
			c := s.crowd(target, tables)
			for table := range tables {
				c.warm(func(int) harness.Step { return into(table) })
			}
			harness.Eventually(t, "some looks", func() bool {
				expectCodes(t, c.abreast(func(n int) harness.Step { return into(n % tables) }), nil)
				return looks.count.Load() > 0
			})
			s.direct.Exec(t, change)
			for _, e := range c.abreast(func(n int) harness.Step { return into(n % tables) }) {
				if got := e.replies.Rows(); len(got) != 1 || strings.HasPrefix(got[0], "200") != (e.n%tables == 0) {
					t.Errorf("the row for t%d got:\n%v", e.n%tables, e.replies)
				}
			}
		})
	})
}
