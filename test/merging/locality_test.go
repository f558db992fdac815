package merging

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A crowded table's rows are copied in the order of its indexes. Each client must still get its own ID, time and error.
func TestRowsInTheOrderOfTheirIndexes(t *testing.T) {
	eachNamed(t, map[string]string{"keyed": "UNIQUE", "keyless": ""}, func(t *testing.T, unique string) {
		schema := `CREATE TABLE t (id bigserial PRIMARY KEY, kind int, owner int, n int CHECK (n > 0), at timestamptz DEFAULT now());
			CREATE INDEX by_kind ON t (kind, at); CREATE INDEX ON t (abs(n)); CREATE ` + unique + " INDEX ON t (owner, n)"
		eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
			row := func(n int) harness.Step {
				kinds := []any{"1", "1", "2", nil, "1"}
				return harness.Extended("INSERT INTO t (kind, owner, n) VALUES ($1, $2, $3) RETURNING *", kinds[n%len(kinds)], int4(n*37%101), ifBad(n, 0, n))
			}
			c := s.crowd(s.proxied(), 60)
			made := c.crowdTable(row)
			s.admin("DROP INDEX by_kind")
			made = slices.Concat(made, c.abreast(row))
			expectCodes(t, made, badGet("23514"))
			var got []string
			for _, e := range made {
				got = append(got, e.replies.Rows()...)
			}
			s.expectRows(got, "SELECT * FROM t")
		})
	})
}
