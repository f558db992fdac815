package merging

import (
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Once studies have taken too much of the database's time, a role borrows the plan that was made for another.
// It must get none of that role's rights, and none of its names.
func TestBorrowedPlanLendsNoRights(t *testing.T) {
	const table = `CREATE TABLE t (id bigserial, v int, w int DEFAULT 7, at timestamptz DEFAULT now()); GRANT ALL ON t, t_id_seq TO writer;
		CREATE TABLE slow (k int); `
	type rights struct {
		grants string
		lent   bool // the borrower's good row merges without a study
	}
	eachNamed(t, map[string]rights{
		"equal rights":              {"GRANT ALL ON t, t_id_seq TO other", true},
		"no right on the table":     {"GRANT ALL ON t_id_seq TO other", false},
		"no right on the sequence":  {"GRANT ALL ON t TO other", false},
		"no right to read":          {"GRANT INSERT ON t TO other; GRANT ALL ON t_id_seq TO other", false},
		"an unreadable sequence":    {"GRANT ALL ON t TO other; GRANT UPDATE ON t_id_seq TO other", false},
		"no right on a DEFAULT":     {"GRANT SELECT, INSERT (v, at) ON t TO other; GRANT ALL ON t_id_seq TO other", false},
		"no right on the time":      {"GRANT SELECT, INSERT (v, w) ON t TO other; GRANT ALL ON t_id_seq TO other", false},
		"a table in its own schema": {"GRANT ALL ON t, t_id_seq TO other; CREATE SCHEMA AUTHORIZATION other CREATE TABLE t (id bigserial, w text, v numeric)", false},
		"a policy": {`GRANT ALL ON t, t_id_seq TO other; ALTER TABLE t OWNER TO writer;
			ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (v < 0)`, false},
	}, func(t *testing.T, c rights) {
		eachStage(t, []string{table + c.grants}, func(t *testing.T, s *stage) {
			const sql = "INSERT INTO t (v, w) VALUES (1, DEFAULT) RETURNING id, v"
			harness.Eventually(t, "a row that is not studied for its own role", func() bool {
				reads := s.watchCatalogReads() // a new node, whose allowance is whole and which remembers no table
				s.compare([]insert{ask("writer", sql)}, false)
				r := s.connect(s.proxied(), []insert{ask("other", sql, "SELECT lastval()")})
				s.spendStudyAllowance(reads)
				s.play(r, s.oneByOne)
				s.check("under another role's plan", r, true, func(int) harness.Transcript { return s.alone(r.inserts[0]) })
				return r.counted.Sum("pgcarpool_studies_total") == 0 && (!c.lent || r.counted.Inserts("merged") == 1)
			})
		})
	})
}

// spendStudyAllowance makes one study so slow that no other is affordable for a second.
func (s *stage) spendStudyAllowance(reads *catalogReads) {
	c := s.crowd(s.proxied(), 1)
	held, before := make(chan struct{}), reads.count.Load()
	reads.held.Store(&held)
	row := numbered("INSERT INTO slow VALUES ($1)")
	first := s.send(s.proxied(), harness.Query("INSERT INTO slow VALUES (0)"))
	harness.Eventually(s.t, "a study", func() bool { return reads.count.Load() > before })
	time.Sleep(3200 * time.Millisecond) // the stimulus
	reads.held.Store(nil)
	close(held)
	expect(s.t, first, "")
	c.warm(row)
	s.tables.restore(s.t)
}
