package merging

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// crowdTable has the crowd send until its table counts as crowded, which takes a run of flushes with several rows.
func (c *crowd) crowdTable(row rowMaker) (made []exchange) {
	for range 40 {
		made = append(made, c.abreast(row)...)
	}
	return made
}

// A node looks for no parent that it has found before. The children of one that is then deleted must still be refused, and only they.
func TestChildrenOfAParentThatWasDeleted(t *testing.T) {
	const schema = `CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(0, 4);
		CREATE TABLE t (id bigserial, n int, p int REFERENCES parent ON DELETE CASCADE, q int REFERENCES parent ON DELETE CASCADE)`
	eachNamed(t, map[string]string{"copy": "id", "arrays": "-n"}, func(t *testing.T, returning string) {
		eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
			c := s.crowd(s.proxied(), 50)
			row := func(n int) harness.Step {
				return harness.Extended("INSERT INTO t (n, p, q) VALUES ($1, $2, $3) RETURNING "+returning, int4(n), int4(n%5), ifBad(n, 9, 0))
			}
			expectCodes(t, c.crowdTable(row), badGet("23503"))
			s.admin("DELETE FROM parent WHERE id = 3")
			before, want := s.count("SELECT count(*) FROM t"), 0
			expectCodes(t, slices.Concat(c.abreast(row), c.abreast(row), c.abreast(row), c.abreast(row)), func(n int) string {
				if n%5 == 3 || isBad(n) {
					return "23503"
				}
				want++
				return ""
			})
			if got := s.count("SELECT count(*) FROM t") - before; got != want {
				t.Errorf("%d rows were acknowledged, and %d stored", want, got)
			}
		})
	})
}

// Large flushes claim their keys, while small ones and replays wait for those claims. Of two rows with one key, just one may be stored.
func TestRivalsInLargeAndSmallFlushes(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (id bigserial PRIMARY KEY, k int UNIQUE, n int)"}, func(t *testing.T, s *stage) {
		row := func(n int) harness.Step {
			k := n
			if n%10 == 0 {
				k -= 1 + 10*(n%3)
			}
			return harness.Extended("INSERT INTO t (k, n) VALUES ($1, $2) RETURNING id, k, n", int4(k), int4(n))
		}
		c := s.crowd(s.proxied(), 60)
		made := c.crowdTable(row)
		var direct []exchange
		var beside sync.WaitGroup
		rivals := s.crowd(s.direct, 2)
		beside.Go(func() { direct = rivals.send(300, row) })
		for range 10 {
			made = slices.Concat(made, c.abreast(row), c.send(300, row))
		}
		beside.Wait()
		var got []string
		for _, e := range slices.Concat(made, direct) {
			if code := e.replies.Code(); code != "" && code != "23505" || e.replies.Broken() || code != "" && e.n%10 != 0 && e.n%10 != 9 {
				t.Fatalf("row %d got:\n%v", e.n, e.replies)
			}
			got = append(got, e.replies.Rows()...)
		}
		s.expectRows(got, "SELECT id, k, n FROM t")
		rows := len(made) + len(direct)
		if keys := s.count("SELECT count(*) FROM t WHERE k > 0"); keys != rows-rows/10 {
			t.Errorf("%d keys are stored, want %d", keys, rows-rows/10)
		}
	})
}

// After a run of refusals, suspects share a round trip in which none is stored. Each must get its own error and lastval, and a good one must be stored once.
func TestSuspectsThatShareARoundTrip(t *testing.T) {
	const schema = `CREATE TABLE t (id bigserial, k int PRIMARY KEY, v int NOT NULL CHECK (v > 0), note timestamptz); INSERT INTO t (k, v) VALUES (0, 1)`
	eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
		codes := map[int]string{0: "23514", 4: "23502", 8: "22P02", 12: "23505"}
		innocents := false
		row := func(n int) harness.Step {
			args := []any{int4(n), int4(1), nil}
			switch n % 16 {
			case 0:
				args[1] = int4(0)
			case 4:
				args[1] = nil
			case 8:
				args[1] = fmt.Sprint(n, "a")
			case 12:
				args[0] = int4(0)
			case 2:
				if innocents {
					args[2] = "now" // which no batch can carry
				}
			}
			return harness.Extended("INSERT INTO t (k, v, note) VALUES ($1, $2, $3) RETURNING id, k", args...)
		}
		c := s.crowd(s.proxied(), 32)
		var got []string
		for round := range 24 {
			innocents = round%8 == 7
			made := c.abreast(row)
			expectCodes(t, made, func(n int) string { return codes[n%16] })
			for _, e := range made {
				got = append(got, e.replies.Rows()...)
				want := ""
				switch e.n % 16 {
				case 0, 4:
					want = fmt.Sprintf("Failing row contains (%s, %d, ", c.clients[e.client].MustQuery(t, "SELECT lastval()")[0], e.n)
				case 8:
					want = fmt.Sprint(e.n, "a")
				}
				if !strings.Contains(fmt.Sprint(e.replies), want) {
					t.Fatalf("row %d should be told %q, but got:\n%v", e.n, want, e.replies)
				}
			}
		}
		s.expectRows(got, "SELECT id, k FROM t WHERE k > 0")
	})
}

// expectRows checks that the rows which clients were told of are those of a query, in any order.
func (s *stage) expectRows(told []string, query string) {
	s.t.Helper()
	if want := s.direct.Rows(s.t, query); !slices.Equal(slices.Sorted(slices.Values(told)), slices.Sorted(slices.Values(want))) {
		s.t.Errorf("%d replies differ from the table's %d rows", len(told), len(want))
	}
}

// Crowded tables that share a flush have one test for all their sequences. It must waste none of the last values either.
func TestLastValuesOfOneOfSeveralCrowdedTables(t *testing.T) {
	const schema = "CREATE TABLE t0 (id serial, n int); CREATE TABLE t1 (id serial, n int); CREATE TABLE t2 (id serial, n int)"
	eachNamed(t, map[string]string{"called": "2147483645, true", "restarted": "2147483646, false"}, func(t *testing.T, position string) {
		eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
			row := func(n int) harness.Step {
				return harness.Extended(fmt.Sprintf("INSERT INTO t%d (n) VALUES ($1)", n%3), int4(n))
			}
			c := s.crowd(s.proxied(), 9)
			expectCodes(t, c.crowdTable(row), nil)
			s.admin("SELECT setval('t1_id_seq', " + position + ")")
			var codes []string
			for _, e := range c.abreast(row) {
				if e.replies.Failed() {
					codes = append(codes, e.replies.Code())
				}
			}
			if stored := s.count("SELECT count(*) FROM t1 WHERE id > 2147483645"); stored != 2 || !slices.Equal(codes, []string{"2200H"}) {
				t.Errorf("%d rows got one of the last two values, and the others %v", stored, codes)
			}
		})
	})
}
