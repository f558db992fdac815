package merging

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each of a sequence's values goes to a stored row, and only then do clients get 2200H.
func TestLastValuesOfASequenceAreNotWasted(t *testing.T) {
	type ending struct {
		column string
		last   int // where setval puts the sequence, after its form has merged
		left   int
	}
	eachNamed(t, map[string]ending{
		"a smallint identity":   {"smallint GENERATED ALWAYS AS IDENTITY", 32767 - 50, 50},
		"a serial":              {"serial", 2147483647 - 50, 50},
		"a bigint with a limit": {"bigint GENERATED ALWAYS AS IDENTITY (MAXVALUE 9000000)", 9000000 - 50, 50},
		"a bigserial":           {"bigserial", 1<<63 - 1 - 50, 50},
		"a falling identity":    {"smallint GENERATED ALWAYS AS IDENTITY (INCREMENT -1)", -32768 + 50, 50},
		"steps of a thousand":   {"int GENERATED ALWAYS AS IDENTITY (INCREMENT 1000)", 2147483647 - 50_000, 50},
		"reached under load":    {"smallint GENERATED ALWAYS AS IDENTITY", 32767 - 9000, 9000},
	}, func(t *testing.T, end ending) {
		eachStage(t, []string{"CREATE TABLE t (k int, id " + end.column + ")"}, func(t *testing.T, s *stage) {
			c, row := s.crowd(s.proxied(), 96), numbered("INSERT INTO t (k) VALUES ($1) RETURNING id")
			c.warm(row)
			// The table has room, or flushes could time out on each other as they extend it, while they may still waste IDs.
			s.admin(fmt.Sprintf("INSERT INTO t OVERRIDING SYSTEM VALUE SELECT 0, 0 FROM generate_series(1, %d); DELETE FROM t", 5*end.left))
			s.admin("VACUUM (TRUNCATE off) t")
			s.admin(fmt.Sprintf("SELECT setval('t_id_seq', %d)", end.last))
			made := append(c.send(end.left-50, row), c.abreast(row)...)
			codes := map[string]int{}
			for _, e := range made {
				codes[e.replies.Code()]++
			}
			const spared = 8000 // before these, a flush that times out may waste its IDs
			stored := s.count("SELECT count(*) FROM t")
			if codes[""] != stored || codes["2200H"] != len(made)-stored || stored < min(end.left, spared) || stored > end.left {
				t.Errorf("with %d values left, %d rows are stored, and clients got %v", end.left, stored, codes)
			} else if stored < end.left {
				s.t.Errorf("with %d values left, %d rows are stored", end.left, stored)
			}
		})
	})
}

// No guard can foresee these failures.
func TestBadRowsWasteFewIDs(t *testing.T) {
	type failure struct{ schema, conflict, code string }
	eachNamed(t, map[string]failure{
		"row security":         {"ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (v > 0)", "", "42501"},
		"an unreadable parent": {"CREATE TABLE parent (v int PRIMARY KEY); INSERT INTO parent SELECT generate_series(1, 20000); ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES parent", "", "23503"},
		"a second unique key":  {"ALTER TABLE t ADD UNIQUE (v); INSERT INTO t (id, k, v) VALUES (71500000, 0, 0)", "ON CONFLICT (k) DO NOTHING", "23505"},
		"an upsert's other key": {"ALTER TABLE t ADD UNIQUE (v); INSERT INTO t (id, k, v) VALUES (71500000, 0, 0)",
			"ON CONFLICT (k) DO UPDATE SET v = excluded.v", "23505"},
	}, func(t *testing.T, f failure) {
		schema := []string{"CREATE TABLE t (id bigserial, k int UNIQUE, v int); GRANT ALL ON t, t_id_seq TO writer", f.schema}
		eachStage(t, schema, func(t *testing.T, s *stage) {
			c := s.crowd(s.proxied().As("writer", ""), 300)
			made := c.send(15000, func(n int) harness.Step {
				return harness.Extended("INSERT INTO t (k, v) VALUES ($1, $2) "+f.conflict+" RETURNING id", int4(n), ifBad(n, 0, n))
			})
			expectCodes(t, made, badGet(f.code))
			s.expectFewIDs()
			s.expectSharedCommit(s.count("SELECT count(*) FROM t"))
		})
	})
}

func TestNextIDFollowsTheClientsOwnSetval(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (id bigserial, k int)"}, func(t *testing.T, s *stage) {
		c, row := s.crowd(s.proxied(), 100), numbered("INSERT INTO t (k) VALUES ($1) RETURNING id")
		for _, value := range []int{1000, 500_000, 10} {
			expectCodes(t, c.send(1000, row), nil)
			c.clients[0].MustQuery(t, fmt.Sprintf("SELECT setval('t_id_seq', %d)", value))
			if got := c.exchange(0, row).replies; !slices.Equal(got.Rows(), []string{fmt.Sprint(value + 1)}) {
				t.Errorf("after setval to %d the client got:\n%v", value, got)
			}
		}
	})
}

func TestLastValuesOfANamedSequenceAreNotWasted(t *testing.T) {
	eachStage(t, []string{"CREATE SEQUENCE s AS int; CREATE TABLE t (k int, id int)"}, func(t *testing.T, s *stage) {
		c, row := s.crowd(s.proxied(), 96), numbered("INSERT INTO t VALUES ($1, nextval('s')) RETURNING id")
		c.warm(row)
		s.admin("DELETE FROM t; SELECT setval('s', 2147483647 - 50)")
		c.abreast(row)
		if stored := s.count("SELECT count(*) FROM t"); stored != 50 {
			t.Errorf("with 50 values left, %d rows are stored", stored)
		}
	})
}

// Each backend has its own cache of a sequence's values, and a client's rows go to one backend after another.
func TestIDsFollowEachOtherWithACache(t *testing.T) {
	type cached struct{ schema, id, change string }
	eachNamed(t, map[string]cached{
		"an integer identity": {"CREATE TABLE t (id int GENERATED BY DEFAULT AS IDENTITY (SEQUENCE NAME s CACHE 20), k int)", "DEFAULT", ""},
		"a named sequence":    {"CREATE SEQUENCE s; CREATE TABLE t (id bigint, k int)", "nextval('s')", "ALTER SEQUENCE s CACHE 20"},
	}, func(t *testing.T, seq cached) {
		eachStage(t, []string{seq.schema}, func(t *testing.T, s *stage) {
			c, row := s.crowd(s.proxied(), 16), numbered("INSERT INTO t VALUES ("+seq.id+", $1) RETURNING id")
			c.warm(row)
			s.admin(seq.change)
			idOf := func(e exchange) int {
				expectCodes(t, []exchange{e}, nil)
				id, err := strconv.Atoi(e.replies.Rows()[0])
				harness.Must(t, err)
				return id
			}
			made := c.send(2000, row)
			for i, e := range made[1:] {
				if last := made[i]; last.client == e.client && idOf(e) <= idOf(last) {
					t.Fatalf("a client got ID %d after %d", idOf(e), idOf(last))
				}
			}
			for _, value := range []int{1000, 500_000, 10} {
				c.clients[0].MustQuery(t, fmt.Sprintf("SELECT setval('s', %d)", value))
				if id := idOf(c.exchange(0, row)); id != value+1 {
					t.Errorf("after setval to %d the client got ID %d", value, id)
				}
			}
		})
	})
}

// Each new connection loses a cache, as it does directly. A cache for each flush would be 12 to 50 IDs a row.
func TestCachedSequenceLosesNoValues(t *testing.T) {
	const schema = `CREATE TABLE t (id int GENERATED BY DEFAULT AS IDENTITY (SEQUENCE NAME s CACHE 50), k int);
		CREATE TABLE u (id bigint GENERATED ALWAYS AS IDENTITY (CACHE 50), k int)`
	eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
		row := func(n int) harness.Step {
			return harness.Extended("INSERT INTO "+[]string{"t", "u"}[n%2]+" (k) VALUES ($1) RETURNING id", int4(n))
		}
		expectFew := func(table string) {
			if lost := s.count("SELECT (max(id) - min(id) + 1) / count(*) FROM " + table); lost > 5 {
				t.Errorf("a row of %s cost %d IDs", table, lost)
			}
			s.admin("DELETE FROM " + table)
		}
		one := s.crowd(s.proxied(), 1)
		for range 200 {
			expectCodes(t, one.send(1, row), nil)
			s.awaitStudies() // and so for the flush's backend to be idle
		}
		expectFew("t")
		expectFew("u")
		expectCodes(t, s.crowd(s.proxied(), 4).send(500, func(n int) harness.Step { return row(2 * n) }), nil)
		expectFew("t")

		client := one.clients[0]
		client.Do(row(0))
		next := client.MustQuery(t, "SELECT setval('s', last_value) + 1 FROM s")[0]
		if id := client.Do(row(0)).Rows()[0]; id != next {
			t.Errorf("after a setval to the end of its cache the client got ID %s, and not %s", id, next)
		}
	}, fewBackends...)
}
