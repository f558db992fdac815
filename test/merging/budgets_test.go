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

// The form's replies have been small, so nothing cuts these batches.
func TestBatchWithUnforeseenRepliesRunsRowByRow(t *testing.T) {
	type burst struct {
		rows, size       int
		setUp, returning string
	}
	eachNamed(t, map[string]burst{
		"results":       {80, 60_000, "SELECT", "RETURNING v"},
		"notices":       {4, 1_500_000, tellsValue, ""},
		"one notice":    {1, 5_000_000, tellsValue, ""},
		"a text search": {4, 1_500_000, "SELECT", "RETURNING v || to_tsvector('simple', '')::text"},
	}, func(t *testing.T, b burst) {
		schema := fmt.Sprintf("CREATE TABLE t (k int PRIMARY KEY, n int, v text); INSERT INTO t VALUES (0, 0, ''); INSERT INTO t SELECT generate_series(1, %d), 0, repeat('~', %d)", b.rows, b.size)
		eachStage(t, []string{schema, b.setUp}, func(t *testing.T, s *stage) {
			update := func(k int) harness.Step {
				return harness.Extended("UPDATE t SET n = n + 1 WHERE k = $1 "+b.returning, k)
			}
			s.crowd(s.proxied(), 1).warm(func(int) harness.Step { return update(0) })
			var steps []harness.Step
			for k := range b.rows {
				steps = append(steps, update(1+k))
			}
			for _, client := range s.gather(s.proxied(), steps...) {
				if got := strings.Count(expect(t, client, "").String(), "~"); got != b.size {
					t.Errorf("a client got %d of %d bytes", got, b.size)
				}
			}
			s.expectNone("rows were not updated once", "t WHERE k > 0 AND n <> 1")
			s.expectNone("commits had over 4 MiB of replies", "(SELECT FROM t GROUP BY xmin::text HAVING count(*) > 1 AND sum(length(v)) > 4 << 20) large")
			if b.rows == 1 && s.metrics().Inserts("merged") > 1 {
				t.Error("the row has merged")
			}
		}, fewBackends...)
	})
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

func TestUnitsWithHugeResultsRunAlone(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (k int, v text DEFAULT repeat('x', 40000))"}, func(t *testing.T, s *stage) {
		client := s.proxied().Dial(t)
		for range 10 {
			if rows := client.MustQuery(t, "INSERT INTO t VALUES (1), (2), (3), (4), (5), (6), (7) RETURNING v"); len(rows) != 7 {
				t.Fatalf("got %d rows", len(rows))
			}
		}
		if merged := s.metrics().Inserts("merged"); merged != 1 {
			t.Errorf("%d units merged, want only the first", merged)
		}
	})
}
