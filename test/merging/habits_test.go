package merging

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// withHabits returns sql as clients send it whose drivers have made their usual settings.
func withHabits(sql string) (inserts []insert) {
	for _, session := range [][]string{nil, {"SET extra_float_digits = 3"}, {"SET client_min_messages = warning"}} {
		inserts = append(inserts, statement{sql: sql, session: session}.with())
	}
	return inserts
}

const insertLongFloat = "INSERT INTO t (v) VALUES ('0.30000000000000004'::float8) RETURNING v"

func TestDriversHabitsDivideOnlyRowsThatCanTell(t *testing.T) {
	schema := []string{
		"CREATE TABLE t (v text)", "CREATE TABLE loud (v text)",
		"CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'got %', NEW.v; RETURN NEW; END$$",
		"CREATE TRIGGER tell BEFORE INSERT ON loud FOR EACH ROW EXECUTE FUNCTION tell()",
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		for sql, together := range map[string]int{
			insertLongFloat: 3,
			"INSERT INTO t (v) VALUES ('a'); INSERT INTO loud (v) VALUES ('b')":            2,
			"INSERT INTO t (v) VALUES (current_setting('extra_float_digits')) RETURNING v": 1,
			"INSERT INTO loud (v) VALUES ('a')":                                            1,
			"INSERT INTO t (v) VALUES (length(to_tsvector('simple', repeat('a', 3000))))":  1,
		} {
			inserts := append(withHabits(sql), statement{sql: sql, session: []string{"SET extra_float_digits = 0"}}.with())
			s.compare(inserts, false)
			s.awaitStudies()
			if r := s.compare(inserts, true); r.biggest != together {
				t.Errorf("%s: %s", sql, r.summary())
			}
		}
	})
}

func TestHabitsHoldAfterAReloadChangesTheirDefault(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := newStage(t, harness.StartPostgres(t, localpg.Options{Install: install}), []string{"CREATE TABLE t (v text)"})
		s.compare(withHabits(insertLongFloat), false)
		s.awaitStudies()
		s.admin("ALTER SYSTEM SET extra_float_digits = 0")
		s.admin("SELECT pg_reload_conf()")
		harness.Eventually(t, "the reload", func() bool { return s.direct.Rows(t, "SHOW extra_float_digits")[0] == "0" })
		s.compare(withHabits(insertLongFloat)[1:], false)
		s.awaitStudies()
		flushes.check(s, s.compare(withHabits(insertLongFloat), false), false)
	})
}
