package merging

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const (
	// Nothing but the ID is unique, so no key hides a row that was sent twice.
	loadTable  = "CREATE TABLE t (id bigint GENERATED ALWAYS AS IDENTITY, token int, v int, era int DEFAULT 0)"
	loadInsert = "INSERT INTO t (token, v) VALUES ($1, '007') RETURNING id"
)

// load is clients that insert without pause, each row with a token of its own as $1.
type load struct {
	s       *stage
	tokens  atomic.Int64 // the last token taken
	stop    atomic.Bool
	clients sync.WaitGroup
	answers [][]answer // for each client, in order
}

type answer struct {
	token   int64
	replies harness.Transcript
}

// startLoad spreads the clients over the targets.
func (s *stage) startLoad(clients int, sql string, targets ...harness.Target) *load {
	l := &load{s: s, answers: make([][]answer, clients)}
	s.t.Cleanup(func() { l.stop.Store(true) })
	for i := range clients {
		client := targets[i%len(targets)].Dial(s.t)
		l.clients.Go(func() {
			for !l.stop.Load() {
				token := l.tokens.Add(1)
				replies := client.Do(harness.Extended(sql, token))
				l.answers[i] = append(l.answers[i], answer{token, replies})
				if replies.Broken() || replies.Code() == "08007" {
					return
				}
			}
		})
	}
	l.advance(200)
	return l
}

// advance waits until so many more rows have been sent.
func (l *load) advance(rows int64) {
	l.s.t.Helper()
	goal := l.tokens.Load() + rows
	harness.Eventually(l.s.t, "the load to advance", func() bool { return l.tokens.Load() >= goal })
}

// finish stops the load and audits it: an acknowledged row is stored once under
// the ID that its client got, each client's IDs rise, a refused row is absent,
// and there are no errors but those allowed. It returns how many were acknowledged.
func (l *load) finish(allowed ...string) (acknowledged int) {
	t := l.s.t
	t.Helper()
	l.stop.Store(true)
	l.clients.Wait()
	stored := map[string][]string{}
	for _, row := range l.s.admin("SELECT token || ' ' || id FROM t") {
		token, id, _ := strings.Cut(row, " ")
		stored[token] = append(stored[token], id)
	}
	for _, answers := range l.answers {
		lastID := 0
		for _, a := range answers {
			ids, code := stored[fmt.Sprint(a.token)], a.replies.Code()
			switch {
			case a.replies.Failed() && !slices.Contains(allowed, code):
				t.Fatalf("row %d failed:\n%v", a.token, a.replies)
			case code == "08007" && len(ids) <= 1, code != "" && len(ids) == 0:
				continue
			case code != "" || len(ids) != 1 || !slices.Equal(ids, a.replies.Rows()):
				t.Fatalf("row %d is stored with the IDs %v, but its client was told:\n%v", a.token, ids, a.replies)
			}
			id, err := strconv.Atoi(ids[0])
			if err != nil || id <= lastID {
				t.Fatalf("a client got the ID %s after %d", ids[0], lastID)
			}
			lastID = id
			acknowledged++
		}
	}
	return acknowledged
}

// expectOnlyMerged checks that no row needed a statement of its own.
func (s *stage) expectOnlyMerged(acknowledged int) {
	s.t.Helper()
	s.expectMerged(s.metrics(), acknowledged)
}

// expectMerged checks that just so many rows were counted as merged.
func (s *stage) expectMerged(m harness.Metrics, rows int) {
	s.t.Helper()
	if merged := m.Inserts("merged"); merged > rows {
		s.t.Errorf("%d rows were merged, want only %d", merged, rows)
	} else if merged < rows {
		s.t.Errorf("of %d good rows, %d were merged, %d replayed and %d passed through", rows, merged, m.Inserts("replayed"), m.Inserts("passed"))
	}
}

// eachLoad runs test, which returns how many rows were acknowledged, with many flushes at a time and with one. They outwait
// the brief locks of the test's DDL and of each other, so all rows must merge.
func eachLoad(t *testing.T, schema []string, test func(*testing.T, *stage) int) {
	t.Parallel()
	allMerge := func(t *testing.T, s *stage) { s.expectOnlyMerged(test(t, s)) }
	t.Run("many flushes", func(t *testing.T) { eachStage(t, schema, allMerge, harness.OutwaitLocks...) })
	t.Run("one flush at a time", func(t *testing.T) {
		eachStage(t, schema, allMerge, slices.Concat(harness.OutwaitLocks, fewBackends)...)
	})
}

func (s *stage) expectNone(what, sql string) {
	s.t.Helper()
	if n := s.tables.count(s.t, "SELECT count(*) FROM "+sql); n != 0 {
		s.t.Errorf("%d %s", n, what)
	}
}

func TestAnalyzeCausesNoReplays(t *testing.T) {
	eachLoad(t, []string{loadTable}, func(t *testing.T, s *stage) int {
		l := s.startLoad(32, loadInsert, s.proxied())
		for range 20 {
			s.admin("ANALYZE t")
			s.admin("VACUUM t")
			l.advance(100)
		}
		return l.finish()
	})
}

func TestRowsMergeAgainAfterAWaitingAlterTable(t *testing.T) {
	eachStage(t, []string{loadTable}, func(t *testing.T, s *stage) {
		const clients = 32
		l := s.startLoad(clients, loadInsert, s.proxied())
		reader := s.direct.Dial(t)
		reader.MustQuery(t, "BEGIN; SELECT FROM t LIMIT 1")
		alter := s.send(s.direct, harness.Query("ALTER TABLE t ADD extra int"))
		s.awaitBlocked(clients)
		time.Sleep(2 * time.Second) // the stimulus: many times as long as a flush waits for a lock
		reader.MustQuery(t, "COMMIT")
		expect(t, alter, "")
		l.advance(500)
		if rows, merged := l.finish(), s.metrics().Inserts("merged"); merged < rows-clients {
			t.Errorf("%d of %d rows merged, want all but one of each client", merged, rows)
		}
	}, fewBackends...)
}

// changeUnderLoad runs each change with the table's era column raised in the same
// transaction, so that every row says which changes came before it.
func (s *stage) changeUnderLoad(l *load, changes ...string) {
	for i, change := range changes {
		s.admin(fmt.Sprintf("BEGIN; ALTER TABLE t ALTER era SET DEFAULT %d; %s; COMMIT", i+1, change))
		l.advance(150)
	}
}

func TestTriggerComesAndGoesUnderLoad(t *testing.T) {
	schema := []string{loadTable, `CREATE TABLE log (tokens int[]); CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql
		AS $$BEGIN INSERT INTO log SELECT array_agg(token) FROM added; RETURN NULL; END$$`}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		l := s.startLoad(16, loadInsert, s.proxied())
		s.changeUnderLoad(l, slices.Repeat([]string{
			"CREATE TRIGGER log AFTER INSERT ON t REFERENCING NEW TABLE AS added EXECUTE FUNCTION log()",
			"DROP TRIGGER log ON t",
		}, 8)...)
		merged := s.metrics().Inserts("merged")
		harness.Eventually(t, "merging to resume", func() bool { return s.metrics().Inserts("merged") > merged })
		l.finish()
		s.expectNone("statements fired the trigger for other than one row", "log WHERE cardinality(tokens) IS DISTINCT FROM 1")
		s.expectNone("rows missed the trigger or fired it wrongly",
			"t FULL JOIN log ON tokens[1] = token WHERE (era % 2 = 1) IS DISTINCT FROM (tokens IS NOT NULL)")
	})
}

func TestColumnIsRetypedUnderLoad(t *testing.T) {
	eachLoad(t, []string{loadTable}, func(t *testing.T, s *stage) int {
		l := s.startLoad(16, loadInsert, s.proxied())
		// Going back to int keeps a mark of whether the text had its zeros.
		s.changeUnderLoad(l, append(slices.Repeat([]string{
			"ALTER TABLE t ALTER v TYPE text",
			"ALTER TABLE t ALTER v TYPE int USING CASE v WHEN '007' THEN -7 ELSE v::int END",
		}, 5), "ALTER TABLE t ALTER v TYPE text")...)
		acknowledged := l.finish()
		s.expectNone("rows were read as the column's former type", "t WHERE (era % 2 = 1) <> (v IN ('007', '-7'))")
		return acknowledged
	})
}

func TestTableIsReplacedUnderLoad(t *testing.T) {
	eachLoad(t, []string{"CREATE TABLE t (id bigserial, token int, v int, era int DEFAULT 0)"}, func(t *testing.T, s *stage) int {
		l := s.startLoad(16, loadInsert, s.proxied())
		var changes []string
		for i := range 8 { // the old table refuses rows from now on, and stays readable through the new one
			changes = append(changes, fmt.Sprintf(`ALTER TABLE t RENAME TO t%d; CREATE TABLE t (LIKE t%[1]d INCLUDING DEFAULTS);
				ALTER TABLE t%[1]d ADD CHECK (false) NO INHERIT NOT VALID, INHERIT t`, i))
		}
		s.changeUnderLoad(l, changes...)
		return l.finish()
	})
}

func TestPartitionsAreAddedUnderLoad(t *testing.T) {
	schema := []string{loadTable + " PARTITION BY LIST (era); CREATE TABLE t0 PARTITION OF t FOR VALUES IN (0)"}
	eachLoad(t, schema, func(t *testing.T, s *stage) int {
		l := s.startLoad(16, loadInsert, s.proxied())
		var changes []string
		for i := range 10 {
			changes = append(changes, fmt.Sprintf("CREATE TABLE t%d PARTITION OF t FOR VALUES IN (%[1]d)", i+1))
		}
		s.changeUnderLoad(l, changes...)
		return l.finish()
	})
}

// TestWideRowsFromTwoNodes makes flushes wait for each other to extend the
// table. Those waits belong to no row, so no client may hear of them.
func TestWideRowsFromTwoNodes(t *testing.T) {
	eachStage(t, []string{loadTable, "ALTER TABLE t ADD wide text; ALTER TABLE t ALTER wide SET STORAGE EXTERNAL"}, func(t *testing.T, s *stage) {
		second := harness.StartProxy(t, s.direct.URL())
		l := s.startLoad(48, "INSERT INTO t (token, wide) VALUES ($1, '"+incompressible(20_000)+"') RETURNING id",
			s.proxied(), s.direct.Via(second.Addr))
		l.advance(2000)
		l.finish()
	})
}

// TestKeysContestedByTwoNodes sends the same few keys, in no common order,
// through two nodes. Their batches could deadlock, which lone rows cannot.
func TestKeysContestedByTwoNodes(t *testing.T) {
	schema := []string{"CREATE TABLE t (id bigserial, token int, k int UNIQUE); CREATE TABLE counters (k int PRIMARY KEY, n int)"}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		second := harness.StartProxy(t, s.direct.URL())
		nodes := []harness.Target{s.proxied(), s.direct.Via(second.Addr)}

		l := s.startLoad(32, "INSERT INTO t (token, k) VALUES ($1, $1 / 32 * 8 + $1 * 5 % 8) RETURNING id", nodes...)
		l.advance(1500)
		l.finish("23505")
		s.expectNone("keys were refused to every client", fmt.Sprintf(
			"generate_series(1, %d) n WHERE NOT EXISTS (SELECT FROM t WHERE k = n / 32 * 8 + n * 5 %% 8)", l.tokens.Load()))

		l = s.startLoad(32, "INSERT INTO counters VALUES ($1 * 5 % 8, 1) ON CONFLICT (k) DO UPDATE SET n = counters.n + 1 RETURNING k || ' ' || n", nodes...)
		l.advance(1500)
		l.stop.Store(true)
		l.clients.Wait()
		var told []string
		for _, a := range slices.Concat(l.answers...) {
			if rows := a.replies.Rows(); a.replies.Failed() || len(rows) != 1 || !strings.HasPrefix(rows[0], fmt.Sprint(a.token*5%8, " ")) {
				t.Fatalf("upsert %d was told:\n%v", a.token, a.replies)
			}
			told = append(told, a.replies.Rows()...)
		}
		counted := s.admin("SELECT k || ' ' || generate_series(1, n) FROM counters")
		if !slices.Equal(slices.Sorted(slices.Values(told)), slices.Sorted(slices.Values(counted))) {
			t.Errorf("the %d counts that clients were given are not each step of the counters' %d", len(told), len(counted))
		}
	})
}

// TestHotKeyKeepsMerging: one key in every fourth row must not push the rows into replays.
func TestHotKeyKeepsMerging(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE t (k int PRIMARY KEY, n int)"}, func(t *testing.T, s *stage) {
		var steps []harness.Step
		for k := range 40 {
			steps = append(steps, harness.Extended("INSERT INTO t VALUES ($1, 1) ON CONFLICT (k) DO UPDATE SET n = t.n + 1", min(k%4, 1)*k))
		}
		for _, client := range s.gather(s.proxied(), steps...) {
			expect(t, client, "")
		}
		s.expectOnlyMerged(len(steps))
		if got := s.admin("SELECT count(*) || ' ' || max(n) FROM t")[0]; got != "31 10" {
			t.Errorf("got %s keys and highest count, want 31 10", got)
		}
	})
}
