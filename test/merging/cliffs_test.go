package merging

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// These loads would be slower merged than passed through, if the work that is meant to save work went unchecked.

// catalogReads watches a node read the definitions of tables.
type catalogReads struct {
	count atomic.Int64
	held  atomic.Pointer[chan struct{}] // while set, they wait for it to be closed
}

// watchCatalogReads replaces the stage's proxy with one whose links are watched.
func (s *stage) watchCatalogReads(flags ...string) *catalogReads {
	return s.watchFlushes("pg_get_expr", flags...)
}

// watchFlushes is the same for any statements of flush backends that have some text.
func (s *stage) watchFlushes(text string, flags ...string) *catalogReads {
	relay, err := faultlink.Start(s.direct.Addr)
	harness.Must(s.t, err)
	s.t.Cleanup(relay.Close)
	reads := &catalogReads{}
	type prepared struct {
		link *faultlink.Link
		name string
	}
	var readsDefinitions sync.Map // by prepared
	relay.SetRule(func(m faultlink.Message) faultlink.Action {
		first, rest, _ := bytes.Cut(m.Body, []byte{0})
		if m.Is(faultlink.ToServer, 'P') {
			readsDefinitions.Store(prepared{m.Link, string(first)}, bytes.Contains(rest, []byte(text)))
		}
		if !m.Is(faultlink.ToServer, 'B') || !m.Link.IsFlush() {
			return faultlink.Action{}
		}
		name, _, _ := bytes.Cut(rest, []byte{0})
		if does, _ := readsDefinitions.Load(prepared{m.Link, string(name)}); does == true {
			reads.count.Add(1)
			if held := reads.held.Load(); held != nil {
				select {
				case <-*held:
				case <-s.t.Context().Done():
				}
			}
		}
		return faultlink.Action{}
	})
	s.proxy.Kill()
	s.proxy = harness.StartProxy(s.t, s.direct.Via(relay.Addr()).URL(), flags...)
	return reads
}

func (s *stage) studies() int { return int(s.metrics().Sum("pgcarpool_studies_total")) }

// expectMerging sends good rows, nearly all of which must merge at the first try.
func (c *crowd) expectMerging(rows int, row rowMaker) {
	c.s.t.Helper()
	before := c.s.metrics()
	expectCodes(c.s.t, c.send(rows, row), nil)
	if m := c.s.metrics().Since(before); m.Inserts("merged") < rows*95/100 || m.Flushes("committed") >= m.Inserts("merged") {
		c.s.t.Errorf("of %d good rows, %d merged in %d flushes, %d were replayed and %d passed through",
			rows, m.Inserts("merged"), m.Flushes("committed"), m.Inserts("replayed"), m.Inserts("passed"))
	}
}

func TestVaryingLiteralIsNoNewForm(t *testing.T) {
	eachNamed(t, map[string]string{
		"in SET":       "INSERT INTO t VALUES (%d, 0) ON CONFLICT (k) DO UPDATE SET n = %[1]d + 1 RETURNING n - 1",
		"in WHERE":     "INSERT INTO t VALUES (%d, %[1]d) ON CONFLICT (k) DO UPDATE SET n = excluded.n WHERE t.n < %[1]d RETURNING n",
		"in RETURNING": "INSERT INTO t VALUES (-%d, 0) RETURNING n + %[1]d",
		"a string":     "INSERT INTO t VALUES (%d, 0) ON CONFLICT (k) DO UPDATE SET v = '%[1]d' RETURNING v",
	}, func(t *testing.T, sql string) {
		eachNamed(t, map[string][]string{"merging": nil, "with no-merge": {"--no-merge", "t"}}, func(t *testing.T, flags []string) {
			schema := []string{"CREATE TABLE t (k int PRIMARY KEY, n int, v text); INSERT INTO t SELECT generate_series(1, 3000), 0"}
			eachStage(t, schema, func(t *testing.T, s *stage) {
				reads := s.watchCatalogReads(flags...)
				c, row := s.crowd(s.proxied(), 32), func(n int) harness.Step { return harness.Query(fmt.Sprintf(sql, n)) }
				c.decide(row)
				for _, e := range c.send(300, row) {
					if got := e.replies.Rows(); len(got) != 1 || got[0] != fmt.Sprint(e.n) {
						t.Fatalf("row %d got:\n%v", e.n, e.replies)
					}
				}
				if reads.count.Load() > 20 || s.studies() > 5 {
					t.Fatalf("300 rows cost %d studies and %d reads of the catalog", s.studies(), reads.count.Load())
				}
				if flags == nil {
					c.expectMerging(1000, row)
				}
			})
		})
	})
}

// A bad row turns guards on. Each of these tables takes a value that a guess at its rule would turn away.
func TestStrictGuardTurnsNoGoodRowsAway(t *testing.T) {
	type strict struct {
		since       int
		schema      string
		good, bad   string
		code, value string
	}
	const blind = "CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false);"
	eachNamed(t, map[string]strict{
		"a case-blind column's CHECK": {schema: blind + "CREATE TABLE t (k int, v text COLLATE blind CHECK (v = 'ok'))", good: "OK", bad: "no", code: "23514"},
		"a rounding domain":           {schema: "CREATE DOMAIN d AS numeric(3, 0); CREATE TABLE t (k int, v d CHECK (v >= 1))", good: "0.6", bad: "0", code: "23514", value: "$2::numeric"},
		"a rounding domain's CHECK":   {schema: "CREATE DOMAIN d AS numeric(3, 0) CHECK (VALUE >= 1); CREATE TABLE t (k int, v d)", good: "0.6", bad: "0", code: "23514", value: "$2::numeric"},
		"a CHECK that is not enforced": {since: 18, schema: "CREATE TABLE t (k int, v int CHECK (v > 0) CHECK (v > 5) NOT ENFORCED)",
			good: "1", bad: "0", code: "23514"},
		"a parent that is not enforced": {since: 18, schema: `CREATE TABLE a (v int PRIMARY KEY); CREATE TABLE b (v int PRIMARY KEY); INSERT INTO a VALUES (1);
			CREATE TABLE t (k int, v int REFERENCES a REFERENCES b NOT ENFORCED)`, good: "1", bad: "0", code: "23503"},
		"a PERIOD key": {since: 18, schema: `CREATE EXTENSION btree_gist; CREATE TABLE parent (id int, v int4range, PRIMARY KEY (id, v WITHOUT OVERLAPS));
			INSERT INTO parent VALUES (1, '[0,9)'); CREATE TABLE t (k int, v int4range, p int, FOREIGN KEY (p, PERIOD v) REFERENCES parent)`,
			good: "[1,2)", bad: "[1,20)", code: "23503", value: "$2, 1"},
		"a text key to a char parent": {schema: "CREATE TABLE parent (v char(3) PRIMARY KEY); INSERT INTO parent VALUES ('a'); CREATE TABLE t (k int, v text REFERENCES parent)",
			good: "a ", bad: "b", code: "23503"},
	}, func(t *testing.T, g strict) {
		t.Parallel()
		if g.value == "" {
			g.value = "$2"
		}
		row := func(v string) rowMaker {
			return func(n int) harness.Step { return harness.Extended("INSERT INTO t VALUES ($1, "+g.value+")", n, v) }
		}
		eachOfCases(t, []testCase{{name: "after a bad row", since: g.since}}, func(t *testing.T, pg *harness.Postgres, _ testCase) {
			s := newStage(t, pg, []string{g.schema})
			c := s.crowd(s.proxied(), 32)
			c.warm(row(g.good))
			bad := int(s.rowsMade.Load()) + 5
			for _, e := range c.abreast(func(n int) harness.Step { return row(map[bool]string{true: g.bad, false: g.good}[n == bad])(n) }) {
				expectCodes(t, []exchange{e}, func(n int) string { return map[bool]string{true: g.code}[n == bad] })
			}
			c.expectMerging(3000, row(g.good))
		})
	})
}

// Studies fail from some time on, as those of a table with hundreds of partitions do on a busy server.
func TestWorkingPlanOutlivesAFailedStudy(t *testing.T) {
	const deparser = "CREATE OR REPLACE FUNCTION pg_catalog.pg_get_expr(pg_node_tree, oid) RETURNS text LANGUAGE plpgsql STABLE STRICT AS 'BEGIN %s; END'"
	schema := []string{"CREATE TABLE t (id bigserial, k int); ALTER FUNCTION pg_get_expr(pg_node_tree, oid) RENAME TO original",
		fmt.Sprintf(deparser, "RETURN original($1, $2)")}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		c, row := s.crowd(s.proxied(), 8), numbered("INSERT INTO t (k) VALUES ($1)")
		c.warm(row)
		s.admin(fmt.Sprintf(deparser, "RAISE query_canceled"))
		before := s.metrics()
		for range 64 { // the stimulus: a plan is looked at again after a minute
			expectCodes(t, c.send(8, row), nil)
			time.Sleep(time.Second)
		}
		if m := s.metrics().Since(before); m.Inserts("merged") != 8*64 {
			s.t.Errorf("%d rows were replayed and %d passed through", m.Inserts("replayed"), m.Inserts("passed"))
		} else if m.Sum("pgcarpool_studies_total") == 0 {
			t.Error("no study was tried")
		}
	})
}

func TestManyPartitionsMerge(t *testing.T) {
	schema := []string{`CREATE TABLE t (id bigserial, k int PRIMARY KEY, at timestamptz DEFAULT now()) PARTITION BY HASH (k);
		DO $$ BEGIN FOR i IN 0..479 LOOP EXECUTE format('CREATE TABLE t%s PARTITION OF t FOR VALUES WITH (MODULUS 480, REMAINDER %1$s)', i); END LOOP; END $$`}
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		s := newStage(t, pg, []string{"CREATE TABLE unused (k int)"})
		s.admin(schema[0]) // too many tables for the stage to keep copies of
		c, row := s.crowd(s.proxied(), 100), numbered("INSERT INTO t (k) VALUES ($1) RETURNING id")
		c.warm(row)
		c.expectMerging(5000, row)
	})
}

// The statistics are from when each workflow had one row, so the index on wf alone looks as good as the key.
func TestDuplicatesAreLookedUpByTheKey(t *testing.T) {
	schema := []string{`CREATE TABLE t (id bigserial, wf int, seq int, UNIQUE (wf, seq)) WITH (autovacuum_enabled = off);
		INSERT INTO t (wf, seq) SELECT generate_series(1, 5000), 0; CREATE INDEX by_workflow ON t (wf); ANALYZE t`}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		const rows = 6000
		made := s.crowd(s.proxied(), 300).send(rows, func(n int) harness.Step {
			return harness.Extended("INSERT INTO t (wf, seq) VALUES ($1, $2) RETURNING id", int4(1), ifBad(n, 0, n))
		})
		expectCodes(t, made, badGet("23505"))
		s.proxy.Kill() // a backend reports what it has read as it ends
		harness.Eventually(t, "the statistics", func() bool {
			return s.count("SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend'") == 2
		})
		read := s.count("SELECT seq_tup_read + (SELECT sum(idx_tup_read) FROM pg_stat_user_indexes WHERE relname = 't') FROM pg_stat_user_tables WHERE relname = 't'")
		if t.Logf("%d rows made the server read %d", rows, read); read > 10*rows {
			t.Error("want a few for each")
		}
	})
}

func TestTypeWithNoBinaryFormMerges(t *testing.T) {
	eachNamed(t, map[string]rowMaker{
		"a value": func(n int) harness.Step {
			return harness.Extended("INSERT INTO t (k, v) VALUES ($1, $2)", int4(n), "1 .. 2")
		},
		"a NULL": func(n int) harness.Step {
			return harness.Extended("INSERT INTO t (k, v) VALUES ($1, $2)", int4(n), nil)
		},
		"left out": numbered("INSERT INTO t (k) VALUES ($1)"),
		"an array": func(n int) harness.Step {
			return harness.Extended("INSERT INTO t (k, vs) VALUES ($1, $2)", int4(n), map[bool]any{true: "{1}"}[n%500 == 0])
		},
	}, func(t *testing.T, row rowMaker) {
		eachStage(t, []string{"CREATE EXTENSION seg; CREATE TABLE t (id bigserial, k int, v seg, vs seg[])"}, func(t *testing.T, s *stage) {
			c := s.crowd(s.proxied(), 150)
			c.warm(row)
			for range 12 {
				expectCodes(t, c.abreast(row), nil)
			}
			if failed := s.metrics().Flushes("rolled_back"); failed > 2 {
				t.Errorf("%d flushes of good rows failed", failed)
			}
			s.expectFewIDs()
		}, fewBackends...)
	})
}

// The study that follows the DDL does not end until the rows have been answered.
func TestNoRowWaitsForAStudy(t *testing.T) {
	eachNamed(t, map[string]string{
		"an index is built":       "CREATE UNIQUE INDEX CONCURRENTLY ON rest (k)",
		"a partition is attached": "ALTER TABLE t ATTACH PARTITION spare FOR VALUES IN (-1)",
		"a column is added":       "ALTER TABLE t ADD extra int DEFAULT 1",
	}, func(t *testing.T, ddl string) {
		schema := []string{"CREATE TABLE t (id bigserial, k int) PARTITION BY LIST (k); CREATE TABLE rest PARTITION OF t DEFAULT; CREATE TABLE spare (LIKE t)"}
		eachStage(t, schema, func(t *testing.T, s *stage) {
			reads := s.watchCatalogReads("--park-timeout", "10s", "--study-wait", "1s")
			c, row := s.crowd(s.proxied(), 16), numbered("INSERT INTO t (k) VALUES ($1) RETURNING id")
			c.warm(row)
			if reads.count.Load() == 0 {
				t.Fatal("the test cannot see the node's studies")
			}
			held := make(chan struct{})
			reads.held.Store(&held)
			s.admin(ddl)
			expectCodes(t, c.send(200, row), nil)
			close(held)
			c.warm(row)
			c.expectMerging(1000, row)
		})
	})
}

// The study does not end until the row has been answered, and the client's timeout passes before the row's patience.
// A machine that stalls for a whole timeout, before the study or after it, may rightly time the row out. A try on a new node follows that.
func TestSlowStudyTimesOutNoRow(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (k int)"}, func(t *testing.T, s *stage) {
		harness.Eventually(t, "a row to outlast its study", func() bool {
			reads, held := s.watchCatalogReads(), make(chan struct{})
			reads.held.Store(&held)
			defer close(held)
			const timeout = 900 * time.Millisecond
			client := s.proxied().With("options", fmt.Sprint("-c statement_timeout=", timeout)).Dial(t)
			sent := time.Now()
			harness.Must(t, client.Send(harness.Query("INSERT INTO t VALUES (1)")))
			harness.Eventually(t, "a study", func() bool { return reads.count.Load() > 0 || time.Since(sent) >= timeout })
			heldInTime := time.Since(sent) < timeout
			replies := client.Receive()
			if replies.Failed() && (replies.Code() != "57014" || heldInTime && time.Since(sent) < 2*timeout) {
				t.Fatalf("the row got:\n%v", replies)
			}
			return !replies.Failed() && heldInTime
		})
	})
}

// The node remembers the catalog's answers, up to 8 MiB, until a study finds them 10 s old. So each sample follows one that has.
func TestDDLKeepsNoMemory(t *testing.T) {
	t.Parallel()
	const changes, memoLasts = 100, 10 * time.Second
	var columns []string
	for i := range 40 {
		columns = append(columns, fmt.Sprintf("c%d int DEFAULT %[1]d CHECK (c%[1]d >= 0)", i))
	}
	s := newStage(t, harness.Newest(t), []string{"CREATE TABLE t (k int, " + strings.Join(columns, ", ") + ")"}, append([]string{"--pprof"}, fewBackends...)...)
	c, row := s.crowd(s.proxied(), 20), numbered("INSERT INTO t (k) VALUES ($1)")
	heapAfterChanges := func() int {
		for i := range changes {
			if i == changes-1 {
				time.Sleep(memoLasts) // the stimulus
			}
			s.admin(fmt.Sprint("ALTER TABLE t ALTER c0 SET DEFAULT ", s.rowsMade.Load()))
			c.warm(row)
			expectCodes(t, c.send(40, row), nil)
		}
		s.proxy.LiveHeap(t) // pooled buffers go at the second collection
		return s.proxy.LiveHeap(t)
	}
	before := heapAfterChanges()
	kept := (heapAfterChanges() - before) / changes
	if t.Logf("each change keeps %d bytes", kept); kept > 8<<10 {
		t.Error("that is too much")
	}
}

// Each row costs the server several milliseconds.
func TestSlowRowsAreNotSentAgainAndAgain(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (id bigserial, k int, v text)"}, func(t *testing.T, s *stage) {
		c, row := s.crowd(s.proxied(), 200), numbered("INSERT INTO t (k, v) VALUES ($1, md5(repeat(md5($1::int::text), 150000)))")
		c.warm(row)
		expectCodes(t, c.abreast(row), nil) // from which the node may learn
		s.admin("DELETE FROM t")
		for range 2 {
			expectCodes(t, c.abreast(row), nil)
		}
		s.expectFewIDs()
	}, fewBackends...)
}

// While half of the rows are bad, batches may be as small as they like.
func TestBatchesGrowAgainAfterBadRows(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (id bigserial, k int, v int CHECK (1 / v > 0))"}, func(t *testing.T, s *stage) {
		c := s.crowd(s.proxied(), 100)
		row := func(v func(int) int) rowMaker {
			return func(n int) harness.Step {
				return harness.Extended("INSERT INTO t (k, v) VALUES ($1, $2)", int4(n), int4(v(n)))
			}
		}
		expectCodes(t, c.send(1000, row(func(n int) int { return n % 2 })), func(n int) string { return []string{"22012", ""}[n%2] })
		good := row(func(int) int { return 1 })
		end := time.Now().Add(5 * time.Second) // the stimulus: the time in which the rate must be back
		expectCodes(t, c.sendWhile(func() bool { time.Sleep(20 * time.Millisecond); return time.Now().Before(end) }, good), nil)
		before := s.metrics()
		expectCodes(t, c.abreast(good), nil)
		if m := s.metrics().Since(before); m.Inserts("merged") != len(c.clients) || m.Flushes("committed") > 10 {
			s.t.Errorf("of 100 rows, %d merged in %d flushes", m.Inserts("merged"), m.Flushes("committed"))
		}
	}, fewBackends...)
}

// The node cannot tell from their bytes which of these keys are equal, so it cannot have flushes lock them in one order.
func TestUpsertsOnKeysOfUnknownEqualityDoNotDeadlock(t *testing.T) {
	type key struct {
		schema, target string
		value          func(n int) string
	}
	spelling := func(n int) string { return fmt.Sprintf([]string{"key%d", "KEY%d", "Key%d"}[n%3], n*7%50) }
	eachNamed(t, map[string]key{
		"an expression":      {"CREATE TABLE t (k text, n int); CREATE UNIQUE INDEX ON t (lower(k))", "lower(k)", spelling},
		"a generated column": {"CREATE TABLE t (k text, n int, g text GENERATED ALWAYS AS (lower(k)) STORED UNIQUE)", "g", spelling},
		"a case-blind type":  {"CREATE EXTENSION citext; CREATE TABLE t (k citext UNIQUE, n int)", "k", spelling},
	}, func(t *testing.T, k key) {
		eachStage(t, []string{k.schema}, func(t *testing.T, s *stage) {
			const rows = 5000
			c, row := s.crowd(s.proxied(), 200), func(n int) harness.Step {
				return harness.Extended("INSERT INTO t VALUES ($1, 1) ON CONFLICT ("+k.target+") DO UPDATE SET n = t.n + 1", k.value(n))
			}
			expectCodes(t, c.send(rows, row), nil)
			if sum, failed := s.count("SELECT sum(n) FROM t"), s.metrics().Flushes("rolled_back"); sum != rows || failed > rows/100 {
				t.Errorf("%d upserts add up to %d, and cost %d flushes that were rolled back", rows, sum, failed)
			}
		})
	})
}

// A row that is flushed only to run alone afterwards costs more than one that passes through.
func TestSkippedRowsAreNotRunTwice(t *testing.T) {
	eachNamed(t, map[string][2]string{
		"a second sequence":     {"other bigserial", "DO NOTHING"},
		"a time in another key": {"at timestamptz DEFAULT now(), UNIQUE (id, at)", "DO NOTHING"},
		"a coarse time":         {"at timestamp(3)", "(k) DO UPDATE SET at = now() WHERE t.k < 0"},
	}, func(t *testing.T, c [2]string) {
		schema := []string{"CREATE TABLE t (id bigserial, k int UNIQUE, " + c[0] + "); INSERT INTO t (k) SELECT generate_series(1, 6000)"}
		eachStage(t, schema, func(t *testing.T, s *stage) {
			const rows = 5000
			before, began := s.count("SELECT last_value FROM t_id_seq"), time.Now()
			expectCodes(t, s.crowd(s.proxied(), 50).send(rows, numbered("INSERT INTO t (k) VALUES ($1) ON CONFLICT "+c[1])), nil)
			// After each rest, of three seconds in the end, the node tries a hundred rows, and each client may have one more.
			rests := int(time.Since(began) / (3 * time.Second))
			if drawn := s.count("SELECT last_value FROM t_id_seq") - before; drawn > rows*13/10+150*rests {
				s.t.Errorf("%d rows drew %d IDs in %v", rows, drawn, time.Since(began))
			}
		})
	})
}
