package merging

import (
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Until its next draw, such a sequence shows no last value.
func TestLastValuesOfARestartedSequenceAreNotWasted(t *testing.T) {
	const left, end = 30, 1<<63 - 1
	eachNamed(t, map[string]string{
		"RESTART": fmt.Sprint("ALTER SEQUENCE t_id_seq RESTART WITH ", end-left+1),
		"setval":  fmt.Sprintf("SELECT setval('t_id_seq', %d, false)", end-left+1),
	}, func(t *testing.T, restart string) {
		eachStage(t, []string{"CREATE TABLE t (k int, id bigserial)"}, func(t *testing.T, s *stage) {
			c, row := s.crowd(s.proxied(), 2*left), numbered("INSERT INTO t (k) VALUES ($1)")
			c.warm(row)
			s.admin("DELETE FROM t; " + restart)
			c.abreast(row)
			if stored := s.count("SELECT count(*) FROM t"); stored != left {
				t.Errorf("with %d values left, %d rows are stored", left, stored)
			}
		}, fewBackends...)
	})
}

// For such a role it shows nothing at all, so its rows run alone until one has drawn.
func TestRestartedSequenceThatItsRoleMayNotQuery(t *testing.T) {
	const left, end = 30, 1<<63 - 1
	const schema = `CREATE SCHEMA hidden; CREATE SEQUENCE hidden.s; CREATE TABLE t (k int, id bigint DEFAULT nextval('hidden.s')); GRANT INSERT ON t TO writer`
	eachNamed(t, map[string]string{
		"no SELECT":               "GRANT USAGE ON hidden.s TO writer; GRANT USAGE ON SCHEMA hidden TO writer",
		"no use of its schema":    "GRANT ALL ON hidden.s TO writer",
		"no right to run queries": "GRANT ALL ON hidden.s TO writer; GRANT USAGE ON SCHEMA hidden TO writer; REVOKE EXECUTE ON FUNCTION query_to_xml FROM PUBLIC",
	}, func(t *testing.T, grants string) {
		eachStage(t, []string{schema, grants}, func(t *testing.T, s *stage) {
			c, row := s.crowd(s.proxied().As("writer", ""), 2*left), numbered("INSERT INTO t (k) VALUES ($1)")
			c.warm(row)

			s.admin("ALTER SEQUENCE hidden.s RESTART WITH 1")
			before := s.metrics()
			for range 2 {
				expectCodes(t, []exchange{c.exchange(0, row)}, nil)
			}
			if merged, last := s.metrics().Since(before).Inserts("merged"), s.count("SELECT last_value FROM hidden.s"); merged != 1 || last != 2 {
				t.Errorf("of the first two rows after a restart, %d merged, and they took %d IDs", merged, last)
			}

			s.admin(fmt.Sprint("DELETE FROM t; ALTER SEQUENCE hidden.s RESTART WITH ", end-left+1))
			c.abreast(row)
			if stored := s.count("SELECT count(*) FROM t"); stored != left {
				t.Errorf("with %d values left, %d rows are stored", left, stored)
			}
		}, fewBackends...)
	})
}

// In the other order, a batch could close a deadlock with a migration that alters the table and then its sequence.
func TestBatchLocksItsTableBeforeItsSequence(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (id serial, k int)"}, func(t *testing.T, s *stage) {
		row := numbered("INSERT INTO t (k) VALUES ($1)")
		s.crowd(s.proxied(), 1).warm(row)
		migration := s.hold("LOCK t IN SHARE MODE")
		client := s.send(s.proxied(), row(0))
		s.expectWaitWithoutSequence()
		migration.MustQuery(t, "COMMIT")
		expect(t, client, "")
	}, harness.OutwaitLocks...)
}
