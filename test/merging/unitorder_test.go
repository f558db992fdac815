package merging

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A unit's first statement waits for a transaction, which then appends an event. The unit's own must come behind that.
func TestUnitDrawsNoIDBeforeItHasItsLock(t *testing.T) {
	const lockAll = "SELECT FROM stream FOR UPDATE"
	eachNamed(t, map[string]struct{ holder, first string }{
		"an update":    {lockAll, "UPDATE stream SET n = n + 1 WHERE k = $1"},
		"an upsert":    {lockAll, "INSERT INTO stream VALUES ($1) ON CONFLICT (k) DO UPDATE SET n = stream.n + 1"},
		"a child":      {lockAll, "INSERT INTO child VALUES ($1)"},
		"a delete":     {"SELECT FROM lease FOR UPDATE", "DELETE FROM lease WHERE k = $1"},
		"a unique key": {"DELETE FROM lease", "INSERT INTO lease VALUES ($1)"},
	}, func(t *testing.T, test struct{ holder, first string }) {
		schema := []string{`CREATE TABLE stream (k int PRIMARY KEY, n int DEFAULT 0); INSERT INTO stream SELECT generate_series(0, 9999);
			CREATE TABLE child (k int REFERENCES stream); CREATE TABLE lease (k int PRIMARY KEY); CREATE TABLE t (id bigserial, k int)`}
		eachStage(t, schema, func(t *testing.T, s *stage) {
			unit := func(n int) harness.Step {
				return statement{sql: test.first + " && INSERT INTO t (k) VALUES ($1)"}.with(int4(n), int4(n)).step
			}
			s.crowd(s.proxied(), 1).warm(unit)
			s.admin("DELETE FROM t; INSERT INTO lease SELECT k FROM stream ON CONFLICT DO NOTHING")
			s.admin("BEGIN; " + test.holder)
			var units []harness.Step
			for n := range 24 {
				units = append(units, unit(n))
			}
			clients := s.gather(s.proxied(), units...)
			harness.Eventually(t, "a unit to wait", func() bool { return s.flushWaiters()+s.lockWaiters() > 0 })
			s.admin("INSERT INTO t (k) VALUES (-1); COMMIT")
			for _, client := range clients {
				expect(t, client, "")
			}
			s.expectNone("events have an ID from before their lock", "t WHERE id < (SELECT id FROM t WHERE k = -1)")
		}, slices.Concat(fewBackends, harness.OutwaitLocks)...)
	})
}
