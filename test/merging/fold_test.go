package merging

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const foldedRows = "pgcarpool_folded_rows_total"

// foldCase has 18 clients, on the stored keys 1 and 2 and the new key 3. They send 1, 2, 3 and so on, but for the one in the middle.
type foldCase struct {
	change, alias, set, returning string
	middle                        []any
	folds, uncounted              bool
}

func (c foldCase) inserts() (inserts []insert) {
	set := c.set
	if !c.uncounted {
		set = "turn = t.turn + 1, " + set // which tells the referee their order
	}
	st := statement{
		sql:  "INSERT INTO t AS " + cmp.Or(c.alias, "t") + " (k, v) VALUES ($1, $2) ON CONFLICT (k) DO UPDATE SET " + set + " RETURNING turn, " + cmp.Or(c.returning, "n, k, small, n, label"),
		then: []string{"SELECT lastval() > 0"},
	}
	for i := range 18 {
		var v any = 1 + i
		if i == 9 && c.middle != nil {
			v = c.middle[0]
		}
		inserts = append(inserts, st.with(1+i%3, v))
	}
	return inserts
}

const foldSchema = `CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(1, 18);
	CREATE TABLE t (id bigserial, k int PRIMARY KEY, turn int DEFAULT 0, n bigint DEFAULT 1, small smallint DEFAULT 0, v int, label text DEFAULT 'new', at timestamptz);
	INSERT INTO t (id, k, n, small, label) VALUES (1, 1, 100, 32000, 'old'), (2, 2, NULL, -5, NULL);`

// partitionedFold gives that table a partition whose columns are in another order.
const partitionedFold = `ALTER TABLE t RENAME TO whole; CREATE TABLE t (LIKE whole INCLUDING ALL) PARTITION BY RANGE (k);
	CREATE TABLE part (gone int, LIKE whole); ALTER TABLE part DROP gone; ALTER TABLE t ATTACH PARTITION part DEFAULT; INSERT INTO t TABLE whole;`

func TestRepeatsOfAKeyFoldOnlyWhereNothingShows(t *testing.T) {
	const add, overwrite = "n = t.n + EXCLUDED.v", "v = EXCLUDED.v"
	eachNamed(t, map[string]foldCase{
		"a constant":            {set: "n = t.n + 1", folds: true},
		"two counters":          {set: "n = (EXCLUDED.n + t.n), small = t.small - EXCLUDED.v", folds: true},
		"the latest value":      {set: overwrite + ", at = now()", folds: true, uncounted: true},
		"a negative step":       {set: add, middle: []any{-7}, folds: true},
		"a NULL step":           {set: add, middle: []any{nil}, folds: true},
		"a step that is bad":    {set: add, change: "ALTER TABLE t ADD CHECK (v < 99)", middle: []any{99}, folds: true},
		"a partition":           {set: add, change: partitionedFold, folds: true},
		"a partition's check":   {set: "n = t.n + 1", change: partitionedFold + "ALTER TABLE part ADD CHECK (n <> 103)"},
		"a partition's parent":  {set: overwrite, change: partitionedFold + "ALTER TABLE part ADD FOREIGN KEY (v) REFERENCES parent", middle: []any{99}},
		"an overflow":           {set: "small = t.small + EXCLUDED.v", middle: []any{760}},
		"a product":             {set: "n = t.n * 2"},
		"a reversed difference": {set: "n = EXCLUDED.v - t.n"},
		"another's sum":         {set: "n = t.small + 1, small = t.small + 1"},
		"a condition":           {set: "n = t.n + 1 WHERE t.n < 103"},
		"a returned expression": {set: add, returning: "-n"},
		"a qualified counter":   {alias: "new", set: "n = new.n + 1", returning: "new.n", uncounted: true},
		"a returned value":      {set: overwrite, returning: "v"},
		"a check on the way":    {set: "n = t.n + 1", change: "ALTER TABLE t ADD CHECK (n <> 103)"},
		"an index on the way":   {set: "n = t.n + 1", change: "CREATE INDEX ON t ((1 / (n - 103)))"},
		"a key on the way":      {set: "n = t.n + 1", change: "ALTER TABLE t ADD UNIQUE (n); INSERT INTO t (id, k, n) VALUES (0, 0, 103)"},
		"a parent on the way":   {set: overwrite, change: "ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES parent", middle: []any{99}},
		"a generated column":    {set: add, change: "ALTER TABLE t ADD twice bigint GENERATED ALWAYS AS (2 * n) STORED", returning: "twice"},
		"an operator of the user's": {set: add, change: `CREATE OPERATOR + (LEFTARG = bigint, RIGHTARG = int, FUNCTION = int84mul);
			DO $$BEGIN EXECUTE format('ALTER DATABASE %I SET search_path = public, pg_catalog', current_database()); END$$`},
	}, func(t *testing.T, c foldCase) {
		eachStage(t, []string{foldSchema + c.change}, func(t *testing.T, s *stage) {
			inserts := c.inserts()
			if r := s.compare(inserts[:1], false); r.stores() != 1 {
				t.Fatal(r.replies[0])
			}
			s.awaitStudies()
			rounds := 0
			harness.Eventually(t, "repeats to fold", func() bool {
				rounds++
				return (s.compare(inserts, true).counted.Sum(foldedRows) > 0 || !c.folds) && rounds > 1
			})
		}, slices.Concat(fewBackends, harness.OutwaitLocks)...)
	})
}

func TestLogicalDecodingSeesEachRepeatOfAKey(t *testing.T) {
	t.Parallel()
	pg := harness.StartPostgres(t, localpg.Options{Install: harness.Newest(t).Install, Settings: map[string]string{"wal_level": "logical"}})
	s := newStage(t, pg, []string{"CREATE TABLE t (k int PRIMARY KEY, n int)"}, append([]string{"--share-lsn"}, fewBackends...)...)
	step := harness.Extended("INSERT INTO t VALUES ($1, 1) ON CONFLICT (k) DO UPDATE SET n = t.n + 1", 1)
	s.crowd(s.proxied(), 1).warm(func(int) harness.Step { return step })
	for _, client := range s.gather(s.proxied(), slices.Repeat([]harness.Step{step}, 12)...) {
		expect(t, client, "")
	}
	if got := s.admin("SELECT (ctid = format('(0,%s)', n)::tid)::text FROM t"); fmt.Sprint(got) != "[true]" {
		t.Error("not every upsert has written a version of the row")
	}
}
