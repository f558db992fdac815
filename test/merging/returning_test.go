package merging

import (
	"strings"
	"testing"
)

// The referee masks such values, so it would not see that two are the same.
func TestEachVolatileItemOfReturningIsComputed(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (k int)"}, func(t *testing.T, s *stage) {
		c, row := s.crowd(s.proxied(), 8), numbered("INSERT INTO t VALUES ($1) RETURNING gen_random_uuid(), gen_random_uuid()")
		c.warm(row)
		for _, e := range c.abreast(row) {
			if first, second, _ := strings.Cut(strings.Join(e.replies.Rows(), ""), "|"); first == second {
				t.Fatalf("a client got:\n%v", e.replies)
			}
		}
	}, fewBackends...)
}
