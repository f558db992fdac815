package merging

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// textColumns returns the definitions of so many columns, from c0 up.
func textColumns(n int, options string) string {
	columns := make([]string, n)
	for i := range columns {
		columns[i] = fmt.Sprintf("c%d text %s", i, options)
	}
	return strings.Join(columns, ", ")
}

func TestRowThatIsWideOnlyInAllRunsAlone(t *testing.T) {
	schema := "CREATE TABLE t (k int PRIMARY KEY, v text, " + textColumns(3, "DEFAULT repeat('x', 30000)") + "); INSERT INTO t VALUES (0)"
	for name, step := range map[string]harness.Step{
		"update": harness.Query("UPDATE t SET v = NULL WHERE k = 0 RETURNING *"),
		"delete": harness.Query("DELETE FROM t WHERE k = 0 RETURNING *"),
		"insert": harness.Query("INSERT INTO t (k) VALUES (1) RETURNING c0, c1, c2"),
		"echoes": harness.Extended("INSERT INTO t (k, v) VALUES (1, $1) RETURNING k"+strings.Repeat(", v", 100), strings.Repeat("x", 1000)),
	} {
		t.Run(name, func(t *testing.T) {
			eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
				if rows := expect(t, s.send(s.proxied(), step), "").Rows(); len(rows) != 1 || strings.Count(rows[0], "x") < 90_000 {
					t.Errorf("got %d rows, or a short one", len(rows))
				}
				if m := s.metrics(); m.Inserts("replayed") != 1 {
					t.Errorf("%d merged and %d replayed", m.Inserts("merged"), m.Inserts("replayed"))
				}
			})
		})
	}
}

func TestBatchIsCutByItsResults(t *testing.T) { testBatchIsCut(t, "SELECT", "RETURNING v") }

const tellsValue = `CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE '%', NEW.v; RETURN NEW; END$$;
CREATE TRIGGER tell BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION tell()`

func TestBatchIsCutByItsNotices(t *testing.T) { testBatchIsCut(t, tellsValue, "") }

func testBatchIsCut(t *testing.T, setUp, returning string) {
	const rows, size = 80, 60_000
	schema := fmt.Sprintf("CREATE TABLE t (k int PRIMARY KEY, n int, v text); INSERT INTO t SELECT generate_series(0, %d), 0, repeat('x', %d)", rows, size)
	eachStage(t, []string{schema, setUp}, func(t *testing.T, s *stage) {
		update := func(k int) harness.Step {
			return harness.Extended("UPDATE t SET n = n + 1 WHERE k = $1 "+returning, k)
		}
		s.crowd(s.proxied(), 1).warm(func(int) harness.Step { return update(rows) })
		var steps []harness.Step
		for k := range rows {
			steps = append(steps, update(k))
		}
		for _, client := range s.gather(s.proxied(), steps...) {
			expect(t, client, "")
		}
		const largest = "SELECT sum(length(v)) BETWEEN 2 * max(length(v)) AND 1100000, count(*) FROM t GROUP BY xmin::text ORDER BY 2 DESC LIMIT 1"
		if got := s.admin(largest)[0]; !strings.HasPrefix(got, "t|") {
			t.Errorf("the largest batch must have several rows and about 1 MB of results at most: %s", got)
		}
	}, fewBackends...)
}

func TestFormsOfAWideTableShareItsDefinition(t *testing.T) {
	const forms = 150
	eachStage(t, []string{"CREATE TABLE t (k int PRIMARY KEY, " + textColumns(800, "") + "); INSERT INTO t VALUES (0)"}, func(t *testing.T, s *stage) {
		client := s.proxied().Dial(t)
		heapAfter := func(first int) int {
			for i := range forms {
				harness.Eventually(t, "a form to merge", func() bool {
					before := s.metrics().Inserts("merged")
					client.MustQuery(t, fmt.Sprintf("UPDATE t SET c%d = 'a' WHERE k = 0", first+i))
					return s.metrics().Inserts("merged") > before
				})
			}
			return s.proxy.LiveHeap(t)
		}
		before := heapAfter(0)
		if each := (heapAfter(forms) - before) / forms; each > 40_000 {
			t.Errorf("a form takes %d bytes", each)
		}
	}, "--pprof")
}

func TestRowsWithHugeNoticesRunAlone(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (k int PRIMARY KEY, n int, v text); INSERT INTO t VALUES (0, 0, repeat('x', 100000))", tellsValue}, func(t *testing.T, s *stage) {
		client := s.proxied().Dial(t)
		for range 10 {
			if notices := client.Query("UPDATE t SET n = n + 1 WHERE k = 0").Lines("NoticeResponse"); len(notices) != 1 {
				t.Fatalf("got %d notices", len(notices))
			}
		}
		if merged := s.metrics().Inserts("merged"); merged != 1 {
			t.Errorf("%d rows merged, want only the first", merged)
		}
	})
}
