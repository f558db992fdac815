package merging

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A node looks only for the keys that have been repeated. When another begins to be, its rows must get that key's error.
func TestKeysThatAreRepeatedInTurn(t *testing.T) {
	const schema = `CREATE TABLE t (id bigserial, a int UNIQUE, b int UNIQUE, c int); CREATE UNIQUE INDEX t_c_key ON t (c); INSERT INTO t VALUES (0, 0, 0, 0)`
	eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
		c := s.crowd(s.proxied(), 50)
		var got []string
		for _, column := range []int{1, 0, 2, 1} {
			row := func(n int) harness.Step {
				args := []any{int4(n), int4(n), int4(n)}
				args[column] = ifBad(n, 0, n)
				return harness.Extended("INSERT INTO t (a, b, c) VALUES ($1, $2, $3) RETURNING id, a", args...)
			}
			for range 6 {
				made := c.abreast(row)
				expectCodes(t, made, badGet("23505"))
				for _, e := range made {
					if got = append(got, e.replies.Rows()...); isBad(e.n) && !strings.Contains(e.replies.String(), "t_"+"abc"[column:column+1]+"_key") {
						t.Fatalf("row %d got:\n%v", e.n, e.replies)
					}
				}
			}
		}
		s.expectRows(got, "SELECT id, a FROM t WHERE id > 0")
	})
}
