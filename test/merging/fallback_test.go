package merging

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The key's = is not on the search path, so the guard for parents cannot be parsed.
func TestOrphanIsIsolatedWhenItsGuardFails(t *testing.T) {
	schema := []string{`CREATE SCHEMA ext; CREATE EXTENSION ltree SCHEMA ext;
		CREATE TABLE parent (k ext.ltree PRIMARY KEY); INSERT INTO parent VALUES ('a');
		CREATE TABLE t (k ext.ltree REFERENCES parent)`}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		const rows, orphan = 20, 7
		steps, codes := make([]harness.Step, rows), make([]string, rows)
		for i := range steps {
			steps[i] = harness.Query("INSERT INTO t VALUES ('a')")
		}
		steps[orphan], codes[orphan] = harness.Query("INSERT INTO t VALUES ('b')"), "23503"
		expect(t, s.send(s.proxied(), steps[0]), "")
		for i, client := range s.gather(s.proxied(), steps...) {
			expect(t, client, codes[i])
		}
		s.expectOnlyMerged(rows)
	}, fewBackends...)
}

func TestNewTriggerThatDropsRowsLeavesNoneUncertain(t *testing.T) {
	schema := []string{`CREATE TABLE t (a int); CREATE FUNCTION drop_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'`}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		step := harness.Query("INSERT INTO t VALUES (1)")
		clients := make([]*harness.Client, 16)
		for i := range clients {
			clients[i] = s.proxied().Dial(t)
		}
		// Only a busy shape sends its rows before its check.
		for round := range 400 {
			for _, client := range clients {
				harness.Must(t, client.Send(step))
			}
			if round == 390 {
				s.admin("CREATE TRIGGER drop_row BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION drop_row()")
			}
			for _, client := range clients {
				expect(t, client, "")
			}
		}
	})
}

func TestMergingStopsWhenRowSecurityStartsToApply(t *testing.T) {
	schema := []string{`CREATE TABLE t (a int); GRANT ALL ON t TO PUBLIC;
		CREATE FUNCTION stored() RETURNS bigint STABLE SECURITY DEFINER LANGUAGE sql AS 'SELECT count(*) FROM t';
		ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON t USING (true) WITH CHECK (stored() < 5)`}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		role := "bypasses_" + s.direct.Database
		s.admin("CREATE ROLE " + role + " LOGIN BYPASSRLS")
		client := s.dial(s.proxied(), role)
		client.MustQuery(t, "INSERT INTO t VALUES (1)")
		s.expectOnlyMerged(1)
		before := s.metrics()
		s.admin("ALTER ROLE " + role + " NOBYPASSRLS")
		client.MustQuery(t, "INSERT INTO t VALUES (2)")
		s.expectMerged(s.metrics().Since(before), 0)
	})
}

func TestLongLiteralMergesInEveryClause(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (k int PRIMARY KEY, v text)"}, func(t *testing.T, s *stage) {
		const upsert = "INSERT INTO t VALUES (1, '%s') ON CONFLICT (k) DO UPDATE SET v = '%s'"
		long, client := strings.Repeat("x", 10_000), s.proxied().Dial(t)
		client.MustQuery(t, fmt.Sprintf(upsert, long, "short"))
		client.MustQuery(t, fmt.Sprintf(upsert, "short", long))
		s.expectOnlyMerged(2)
		if studies := s.studies(); studies != 1 { // a literal that stayed in the form would be kept with its plan
			s.t.Errorf("the two statements cost %d studies", studies)
		}
	})
}
