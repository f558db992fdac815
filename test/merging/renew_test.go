package merging

import (
	"fmt"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestFormsOfAChangedTableShareItsReading(t *testing.T) {
	eachNamed(t, map[string]string{
		"its facts stay":  "ALTER TABLE t SET (fillfactor = 90)",
		"a default moves": "ALTER TABLE t ALTER v SET DEFAULT 8",
	}, func(t *testing.T, ddl string) {
		eachStage(t, []string{"CREATE TABLE t (id bigserial, k int, v int DEFAULT 7)"}, func(t *testing.T, s *stage) {
			const forms = 12
			reads := s.watchCatalogReads()
			c := s.crowd(s.proxied(), 2)
			row := func(form int) rowMaker {
				return numbered(fmt.Sprintf("INSERT INTO t (k, v) VALUES ($1, DEFAULT) RETURNING id AS id%d", form))
			}
			for form := range forms {
				c.warm(row(form))
			}
			s.admin("DELETE FROM t; " + ddl + "; INSERT INTO t (k) VALUES (0)")
			before, earlier := reads.count.Load(), s.metrics()
			for form := range forms {
				expectCodes(t, c.send(2, row(form)), nil)
			}
			if n := reads.count.Load() - before; n == 0 || n > forms/2 {
				t.Errorf("%d forms read their table %d times", forms, n)
			}
			if merged, sent := s.metrics().Since(earlier).Inserts("merged"), s.count("SELECT count(*) - 1 FROM t"); merged != sent {
				t.Errorf("%d of %d rows merged", merged, sent)
			}
			if s.count("SELECT count(DISTINCT v) FROM t") != 1 {
				t.Error("rows got an old default")
			}
		})
	})
}

func TestChangedTablesOfOneBatchCostOneRollback(t *testing.T) {
	const tables = 12
	var schema []string
	var inserts []harness.Step
	for i := range tables {
		schema = append(schema, fmt.Sprintf("CREATE TABLE t%d (k int)", i))
		inserts = append(inserts, harness.Query(fmt.Sprintf("INSERT INTO t%d VALUES (1)", i)))
	}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		client := s.proxied().Dial(t)
		for i, insert := range inserts {
			harness.Must(t, client.Send(insert))
			client.Receive()
			s.admin(fmt.Sprintf("ALTER TABLE t%d ADD v int", i))
		}
		s.awaitStudies()
		s.admin("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = 'pgcarpool flush' AND datname = current_database()")
		earlier := s.metrics()
		for _, c := range s.gather(s.proxied(), inserts...) {
			if replies := c.Receive(); replies.Failed() {
				t.Errorf("a row got:\n%v", replies)
			}
		}
		if n := s.metrics().Since(earlier).Flushes("rolled_back"); n == 0 || n >= tables {
			t.Errorf("%d changed tables cost %d rollbacks", tables, n)
		}
	}, fewBackends...)
}
