package merging

import (
	"fmt"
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
