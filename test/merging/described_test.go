package merging

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Tables whose clients ask for descriptions at once share a check. A change of any one must show in the next description.
func TestDescriptionsOfTablesThatShareACheck(t *testing.T) {
	const schema = "CREATE TABLE t0 (n int); CREATE TABLE t1 (n int); CREATE TABLE t2 (n int)"
	eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
		sql := func(n int) string { return fmt.Sprintf("INSERT INTO t%d (n) VALUES ($1) RETURNING *", n%3) }
		describe := func(n int) harness.Step {
			return harness.Step{harness.Parse("", sql(n)), harness.DescribeStatement(""), harness.Sync()}
		}
		c, direct := s.crowd(s.proxied(), 24), s.direct.Dial(t)
		for _, change := range []string{
			"ALTER TABLE t0 ADD a text", "ANALYZE t1", "ALTER TABLE t1 ALTER n TYPE bigint", "ALTER TABLE t2 ADD b date", "ALTER TABLE t0 RENAME a TO c", "DROP TABLE t1",
		} {
			for table := range 3 {
				c.warm(func(int) harness.Step { return harness.Extended(sql(table), "1") })
			}
			expectCodes(t, c.send(240, describe), nil)
			s.admin(change)
			want := []harness.Transcript{direct.Do(describe(0)), direct.Do(describe(1)), direct.Do(describe(2))}
			for _, e := range c.send(72, describe) {
				if !slices.Equal(e.replies, want[e.n%3]) {
					t.Fatalf("after %s, got:\n%v\nwant:\n%v", change, e.replies, want[e.n%3])
				}
			}
		}
	})
}
