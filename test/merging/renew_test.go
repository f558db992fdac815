package merging

import (
	"fmt"
	"testing"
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
