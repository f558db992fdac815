package merging

import (
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Upserts of one key share a commit, but nobody can see the versions between. So xmin still tells every visible version from the next.
func TestXminIsStillAVersionOfAMergedUpsertsRow(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (k int PRIMARY KEY, body int)"}, func(t *testing.T, s *stage) {
		upsert := numbered("INSERT INTO t VALUES (1, $1) ON CONFLICT (k) DO UPDATE SET body = excluded.body")
		c := s.crowd(s.proxied(), 20)
		c.warm(upsert)
		reader, bodies := s.proxied().Dial(t), map[string]string{}
		look := func() (xmin string) {
			var body string
			_, err := fmt.Sscan(reader.MustQuery(t, "SELECT concat_ws(' ', xmin, body) FROM t")[0], &xmin, &body)
			if harness.Must(t, err); bodies[xmin] != "" && bodies[xmin] != body {
				t.Fatalf("version %s has had the bodies %s and %s", xmin, bodies[xmin], body)
			}
			bodies[xmin] = body
			return xmin
		}
		harness.Eventually(t, "upserts of the key to share a commit", func() bool {
			before, stale := s.metrics(), look()
			done := make(chan []exchange, 1)
			go func() { done <- c.send(1000, upsert) }()
			for len(done) == 0 {
				look()
			}
			expectCodes(t, <-done, nil)
			if updated := reader.MustQuery(t, "UPDATE t SET body = 0 WHERE xmin = '"+stale+"' RETURNING k"); len(updated) > 0 {
				t.Fatal("an update of a stale version went through")
			}
			m := s.metrics().Since(before)
			return m.Inserts("merged") > m.Flushes("committed")
		})
	})
}
