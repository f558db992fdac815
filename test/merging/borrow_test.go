package merging

import (
	"cmp"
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
		lent   bool   // the borrower's good row merges without a study
		sql    string // in place of the plain insert
	}
	const keyed = "CREATE UNIQUE INDEX ON t (v); GRANT ALL ON t_id_seq TO other; "
	eachNamed(t, map[string]rights{
		"equal rights":              {grants: "GRANT ALL ON t, t_id_seq TO other", lent: true},
		"no right on the table":     {grants: "GRANT ALL ON t_id_seq TO other"},
		"no right on the sequence":  {grants: "GRANT ALL ON t TO other"},
		"no right to read":          {grants: "GRANT INSERT ON t TO other; GRANT ALL ON t_id_seq TO other"},
		"an unreadable sequence":    {grants: "GRANT ALL ON t TO other; GRANT UPDATE ON t_id_seq TO other"},
		"no right on a DEFAULT":     {grants: "GRANT SELECT, INSERT (v, at) ON t TO other; GRANT ALL ON t_id_seq TO other"},
		"no right on the time":      {grants: "GRANT SELECT, INSERT (v, w) ON t TO other; GRANT ALL ON t_id_seq TO other"},
		"a table in its own schema": {grants: "GRANT ALL ON t, t_id_seq TO other; CREATE SCHEMA AUTHORIZATION other CREATE TABLE t (id bigserial, w text, v numeric)"},
		"a policy": {grants: `GRANT ALL ON t, t_id_seq TO other; ALTER TABLE t OWNER TO writer;
			ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (v < 0)`},
		"no right to update":        {grants: keyed + "GRANT SELECT, INSERT ON t TO other", sql: "INSERT INTO t (v) VALUES (1) ON CONFLICT (v) DO UPDATE SET w = 0"},
		"no right to set a DEFAULT": {grants: keyed + "GRANT SELECT, UPDATE (at) ON t TO other", sql: "UPDATE t SET at = now(), w = DEFAULT WHERE v = 1"},
		"no right on a cast's schema": {
			grants: "GRANT ALL ON t, t_id_seq TO other; CREATE SCHEMA hidden; GRANT USAGE ON SCHEMA hidden TO writer; CREATE DOMAIN hidden.number AS int",
			sql:    "INSERT INTO t (v) VALUES (1::hidden.number)",
		},
	}, func(t *testing.T, c rights) {
		eachStage(t, []string{table + c.grants}, func(t *testing.T, s *stage) {
			sql := cmp.Or(c.sql, "INSERT INTO t (v, w) VALUES (1, DEFAULT) RETURNING id, v")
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
