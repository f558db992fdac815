package merging

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A flush that has just found an ANALYZE harmless then waits for the table's lock, and a trigger comes meanwhile.
func TestTriggerJustAfterAnAnalyzeIsNoticed(t *testing.T) {
	schema := []string{
		"CREATE TABLE t (id bigserial, k int); ALTER TABLE t ALTER id SET STATISTICS 1, ALTER k SET STATISTICS 1",
		"CREATE FUNCTION negate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := -NEW.id; RETURN NEW; END'",
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		var (
			made    []exchange
			done    atomic.Bool
			running sync.WaitGroup
		)
		c := s.crowd(s.proxied(), 200)
		running.Go(func() {
			made = c.sendWhile(func() bool { return !done.Load() }, numbered("INSERT INTO t (k) VALUES ($1) RETURNING id"))
		})
		stop := func() { done.Store(true); running.Wait() }
		defer stop()
		for round := range 8 {
			before := s.metrics().Inserts("merged")
			harness.Eventually(t, "rows to merge", func() bool { return s.metrics().Inserts("merged") > before+2000 })
			s.admin("ANALYZE t")
			s.admin(fmt.Sprintf("CREATE TRIGGER negate BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION negate(); SELECT pg_sleep(%d / 1000.0)", 5+2*round))
			s.admin("SELECT pg_sleep(0.03)") // the stimulus
			s.admin("DROP TRIGGER negate ON t")
		}
		stop()
		expectCodes(t, made, nil)
		stored := map[string]bool{}
		for _, row := range s.admin("SELECT k, id FROM t") {
			stored[row] = true
		}
		for _, e := range made {
			if id := e.replies.Rows()[0]; !stored[fmt.Sprint(e.n, "|", id)] {
				t.Fatalf("row %d was told the ID %s, which is not its own", e.n, id)
			}
		}
	})
}

func TestRoleThatMayNotRunQueriesFromTextMerges(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (id bigserial, k int)"}, func(t *testing.T, s *stage) {
		s.admin("REVOKE EXECUTE ON FUNCTION query_to_xml FROM PUBLIC; GRANT ALL ON t, t_id_seq TO writer")
		c, row := s.crowd(s.proxied().As("writer", ""), 50), numbered("INSERT INTO t (k) VALUES ($1) RETURNING id")
		c.warm(row)
		s.admin("ANALYZE t")
		c.expectMerging(1000, row)
	})
}
