package sessions

import (
	"strings"
	"testing"
)

// The text that the server got shows what the rewritten call does for each row.
func TestLastvalRunsNoQueryForEachRow(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		for _, insert := range []string{"keyless SELECT v", "child (parent) SELECT id"} {
			c.MustQuery(t, "INSERT INTO t (v) VALUES ('a')")
			replies := c.Query("INSERT INTO " + insert + " FROM t WHERE id = lastval() RETURNING current_query()")
			if text := strings.Join(replies.Lines("DataRow"), ""); !strings.Contains(text, "CASE") || strings.Contains(text, "query_to_xml") {
				t.Errorf("%s got:\n%v", insert, replies)
			}
		}
	})
}
