package merging

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Two rows name each other as parent, while the old rows with their keys are being deleted. Whichever runs first has none.
// The flush is held up between its snapshot and those rows, by a check that is slow for the rows before them.
func TestRowsAreNotEachOthersParents(t *testing.T) {
	schema := []string{"CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t, work int CHECK (length(md5(repeat('x', work))) > 0))"}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		row := func(id int, parent any, work int) harness.Step {
			return harness.Extended("INSERT INTO t VALUES ($1, $2, $3)", id, parent, work)
		}
		s.crowd(s.proxied(), 1).warm(func(n int) harness.Step { return row(100+n, nil, 0) })
		console := s.console().Dial(t)
		for range 10 {
			s.admin("DELETE FROM t; INSERT INTO t VALUES (1), (2)")
			cleaner := s.hold("DELETE FROM t")
			console.MustQuery(t, "PAUSE")
			var clients []*harness.Client
			for _, step := range []harness.Step{row(1, 2, 5e6), row(2, 1, 5e6), row(3, nil, 0)} {
				clients = append(clients, s.send(s.proxied(), step))
			}
			harness.Eventually(t, "the rows to be parked", func() bool { return s.metrics().Parked() == len(clients) })
			console.MustQuery(t, "RESUME")
			harness.Eventually(t, "a row to run", func() bool {
				return len(s.watcher.MustQuery(t, `SELECT pid FROM pg_stat_activity
					WHERE datname = current_database() AND state = 'active' AND query ILIKE 'insert%'`)) > 0
			})
			cleaner.MustQuery(t, "COMMIT")
			for i, code := range []string{"23503", "23503", ""} {
				expect(t, clients[i], code)
				clients[i].Close()
			}
			cleaner.Close()
		}
	})
}
