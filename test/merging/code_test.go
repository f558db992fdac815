package merging

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// replaceInsideAFlush sends three rows. The first has run the old function when it waits for a key of the log, and the others then run a new body.
func replaceInsideAFlush(t *testing.T, body string, check func(t *testing.T, s *stage, clients []*harness.Client)) {
	const function = "CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NULL; END$$;"
	schema := "CREATE TABLE t (k int); CREATE TABLE log (k int UNIQUE, id bigint); CREATE TABLE later (k int);" +
		fmt.Sprintf(function, "INSERT INTO log VALUES (NEW.k); INSERT INTO later VALUES (1)") +
		"CREATE TRIGGER f AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()"
	eachStage(t, []string{schema, "CREATE SEQUENCE runs MAXVALUE 99"}, func(t *testing.T, s *stage) {
		row := numbered("INSERT INTO t VALUES ($1)")
		s.crowd(s.proxied(), 1).warm(row)
		s.admin("DELETE FROM log")
		s.admin("BEGIN; INSERT INTO log VALUES (1), (2), (3)") // whichever comes first waits
		clients := s.gather(s.proxied(), row(1), row(2), row(3))
		harness.Eventually(t, "the flush to wait", func() bool { return s.flushWaiters() > 0 })
		s.admin(fmt.Sprintf(function, body) + "DELETE FROM log; COMMIT")
		check(t, s, clients)
	}, slices.Concat(fewBackends, harness.OutwaitLocks)...)
}

// No rollback frees the new function's lock.
func TestFunctionReplacedInsideAFlushCommitsNothingAndLeavesNothing(t *testing.T) {
	const body = `INSERT INTO log VALUES (NEW.k, txid_current());
		PERFORM pg_advisory_lock(nextval('runs')) WHERE current_setting('application_name') = 'pgcarpool flush'`
	replaceInsideAFlush(t, body, func(t *testing.T, s *stage, clients []*harness.Client) {
		for _, client := range clients {
			expect(t, client, "40001")
		}
		if got := s.admin("SELECT concat_ws(' ', count(*), (SELECT last_value FROM runs)) FROM log")[0]; got != "0 2" {
			t.Errorf("want no row, after a flush has run the new function for two; got %s", got)
		}
		harness.Eventually(t, "the flush's locks to go", func() bool {
			// Locks with two keys are the node's own: among many nodes, a flush backend keeps one.
			return s.count("SELECT count(*) FROM pg_locks, pg_database d WHERE locktype = 'advisory' AND objsubid = 1 AND database = d.oid AND datname = current_database()") == 0
		})
		for k, client := range clients {
			client.MustQuery(t, fmt.Sprintf("INSERT INTO t VALUES (%d)", k))
		}
		if got := s.admin("SELECT concat_ws(' ', count(*), count(DISTINCT id), (SELECT last_value FROM runs)) FROM log")[0]; got != "3 3 2" {
			t.Errorf("want the next tries stored by three transactions, and in no flush; got %s", got)
		}
	})
}

// A rollback undoes this new function, so the rows are sent again. It can tell a shared transaction.
func TestFunctionReplacedInsideAFlushSendsItsRowsAgainApart(t *testing.T) {
	const body = `INSERT INTO log VALUES (NEW.k, txid_current()); PERFORM nextval('runs') WHERE current_setting('application_name') = 'pgcarpool flush'`
	replaceInsideAFlush(t, body, func(t *testing.T, s *stage, clients []*harness.Client) {
		for _, client := range clients {
			expect(t, client, "")
		}
		if got := s.admin("SELECT concat_ws(' ', count(*), count(DISTINCT id), (SELECT is_called FROM runs)) FROM log")[0]; got != "3 3 t" {
			t.Errorf("want three rows of three transactions, after a flush has run the new function; got %s", got)
		}
	})
}

func TestSlowTriggerPassesThrough(t *testing.T) {
	schema := `CREATE TABLE t (k int); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE began timestamptz := clock_timestamp();
		BEGIN WHILE clock_timestamp() < began + make_interval(secs => 0.005) LOOP END LOOP; RETURN NEW; END$$;
		CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()`
	eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
		c, row := s.crowd(s.proxied(), 4), numbered("INSERT INTO t VALUES ($1)")
		c.warm(row)
		expectCodes(t, c.send(40, row), nil)
		if shapes := strings.Join(s.console().Rows(t, "SHOW SHAPES"), "\n"); !strings.Contains(shapes, "been slow") {
			t.Errorf("no row has passed through for its slowness:\n%s", shapes)
		}
	}, "--slow-flush", "1ms")
}

const counted = `CREATE TABLE t (id bigserial, k int CHECK (k > 0)); CREATE TABLE log (id bigserial, k int);
CREATE TABLE totals (k int PRIMARY KEY, n int); INSERT INTO totals SELECT generate_series(0, 9), 0;
CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE part int := NEW.k % 10; BEGIN
	UPDATE totals SET n = n + 1 WHERE k = part; IF part < 5 THEN INSERT INTO log (k) VALUES (NEW.k); END IF; RETURN NULL; END$$;
CREATE TRIGGER f AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()`

func TestCountersAndDrawsOfTwoNodesAddUp(t *testing.T) {
	eachStage(t, []string{counted}, func(t *testing.T, s *stage) {
		c := s.crowd(s.proxied(), 20)
		c.clients = append(c.clients, s.crowd(s.direct.Via(harness.StartProxy(t, s.direct.URL(), harness.OutwaitLocks...).Addr), 20).clients...)
		row := func(n int) harness.Step { return harness.Extended("INSERT INTO t (k) VALUES ($1)", ifBad(n, 0, n)) }
		c.warm(row)
		made := append(c.send(1000, row), c.crowdOf(20).abreast(row)...)
		expectCodes(t, made, badGet("23514"))
		s.expectNone("counters are wrong", "totals WHERE n <> (SELECT count(*) FROM t WHERE t.k % 10 = totals.k)")
		s.expectNone("rows were not logged once", "t WHERE (k % 10 < 5)::int <> (SELECT count(*) FROM log WHERE log.k = t.k)")
		s.expectSharedCommit(s.count("SELECT count(*) FROM t"))
		for _, e := range made[len(made)-20:] {
			table := map[bool]string{true: "log", false: "t"}[e.n%10 < 5]
			if got := c.clients[e.client].MustQuery(t, "SELECT k FROM "+table+" WHERE id = (SELECT lastval())"); !isBad(e.n) && !slices.Equal(got, []string{fmt.Sprint(e.n)}) {
				t.Errorf("after row %d, lastval() leads to %v", e.n, got)
			}
		}
	}, harness.OutwaitLocks...)
}

func (c *crowd) crowdOf(size int) *crowd { return &crowd{s: c.s, clients: c.clients[:size]} }

// The flush holds counter 1 when it meets counter 2. Alone, no row would hold both.
func TestTransactionThatLocksCountersInAnotherOrderGoesOn(t *testing.T) {
	eachStage(t, []string{counted}, func(t *testing.T, s *stage) {
		row := numbered("INSERT INTO t (k) VALUES ($1)")
		s.crowd(s.proxied(), 1).warm(row)
		s.admin("BEGIN; UPDATE totals SET n = n WHERE k = 2")
		clients := s.gather(s.proxied(), row(1), row(2))
		expect(t, clients[0], "")
		s.admin("UPDATE totals SET n = n WHERE k = 1; COMMIT")
		expect(t, clients[1], "")
	})
}

// bodyStatements are what generated triggers are made of. Each of the last few would show in a shared transaction.
var (
	bodyStatements = []string{
		"NEW.v := upper(NEW.v) || n", "NEW.w := coalesce(NEW.w, 0) + NEW.k", "n := n + length(NEW.v)", "NEW.w := 12 / (NEW.k - 3)", "NEW.w := twice(n)",
		"RAISE NOTICE '% % %', TG_OP, NEW.k, n", "IF NEW.k = 4 THEN RAISE EXCEPTION 'not %', NEW.k; END IF", "IF NEW.k = 5 THEN RETURN NULL; END IF",
		"SELECT sum(g) INTO n FROM generate_series(1, NEW.k) g", "INSERT INTO log (k, v) VALUES (NEW.k, TG_OP || n)",
		"INSERT INTO log (k, v) VALUES (NEW.w, (to_jsonb(OLD) - 'id')::text)", "INSERT INTO seen VALUES (NEW.k % 3) ON CONFLICT DO NOTHING; n := FOUND::int",
		"INSERT INTO seen VALUES (10 + NEW.k % 5)", "PERFORM note(NEW.k)", "UPDATE totals SET total = total + 1 WHERE k = NEW.k RETURNING total INTO n",
		"INSERT INTO totals VALUES (NEW.k % 2, 1) ON CONFLICT (k) DO UPDATE SET total = totals.total + 1",
		"SELECT rate INTO n FROM rates WHERE k = NEW.k",
	}
	unsharedStatements = []string{
		"INSERT INTO instants VALUES (now()) ON CONFLICT DO NOTHING",
		"RAISE NOTICE '%', current_setting('work_mem'); SET LOCAL work_mem = 777",
		"RAISE NOTICE '%', (SELECT count(*) FROM log WHERE xmin = pg_current_xact_id()::xid)",
	}
)

const bodySchema = `CREATE TABLE t (id bigserial, k int PRIMARY KEY, v varchar(8), w int CHECK (w < 20));
CREATE TABLE log (id bigserial, k int, v text); CREATE TABLE seen (k int PRIMARY KEY); CREATE TABLE instants (at timestamptz PRIMARY KEY);
CREATE TABLE totals (k int PRIMARY KEY, total int); INSERT INTO totals VALUES (1, 0), (2, 0); INSERT INTO t (id, k, v) VALUES (0, 1, 'old');
CREATE TABLE rates (k int PRIMARY KEY, rate int); INSERT INTO rates SELECT k, 7 - k FROM generate_series(1, 6) k;
CREATE FUNCTION twice(int) RETURNS int LANGUAGE sql AS 'SELECT 2 * $1';
CREATE FUNCTION note(int) RETURNS int LANGUAGE sql AS 'INSERT INTO log (k) VALUES ($1) RETURNING k'`

func generateBlock(random *rand.Rand, depth int) string {
	var block strings.Builder
	for range 1 + random.IntN(3) {
		switch n := random.IntN(60); {
		case n == 0:
			block.WriteString(unsharedStatements[random.IntN(len(unsharedStatements))])
		case n < 12 && depth > 0:
			condition := []string{"NEW.k % 2 = 0", "TG_OP = 'INSERT'", "TG_OP IN ('UPDATE')", "n > 1", "NEW.v IS NULL"}[random.IntN(5)]
			fmt.Fprintf(&block, "IF %s THEN %s ELSE %s END IF", condition, generateBlock(random, depth-1), generateBlock(random, depth-1))
		case n < 16 && depth > 0:
			fmt.Fprintf(&block, "FOR i IN 1 .. NEW.k %% 3 LOOP %s END LOOP", generateBlock(random, depth-1))
		default:
			block.WriteString(bodyStatements[random.IntN(len(bodyStatements))])
		}
		block.WriteString(";\n")
	}
	return block.String()
}

func TestGeneratedTriggers(t *testing.T) { playTriggers(t, bodySchema, "1") }

func TestGeneratedTriggersBesideFunctionsInADefaultAndACheck(t *testing.T) {
	playTriggers(t, bodySchema+"; ALTER TABLE t ALTER w SET DEFAULT twice(2), ADD CHECK (twice(k) <> w + 10)", "1")
}

func TestGeneratedTriggersOfANamedTable(t *testing.T) {
	playTriggers(t, bodySchema, "sign(extract(epoch FROM now()) + txid_current())", "--share-transaction", "t")
}

// playTriggers makes up triggers whose variable n begins as first.
func playTriggers(t *testing.T, tables, first string, flags ...string) {
	eachSeed(t, func(t *testing.T, pg *harness.Postgres, seed uint64, y *tally) {
		random, schema := rand.New(rand.NewPCG(seed, 0)), []string{tables}
		for i := range 1 + random.IntN(2) {
			schema = append(schema, fmt.Sprintf(`CREATE FUNCTION f%d() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE n int := %s; BEGIN %s RETURN NEW; END$$;
CREATE TRIGGER f%[1]d %[4]s INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f%[1]d()`, i, first, generateBlock(random, 2), []string{"BEFORE", "AFTER"}[random.IntN(2)]))
		}
		defer func() {
			if t.Failed() {
				t.Logf("repeat with -seed %d -schemas 1; the triggers:\n%s", seed, strings.Join(schema[1:], ";\n"))
			}
		}()
		s := newStage(t, pg, schema, slices.Concat(fewBackends, harness.OutwaitLocks, flags)...)
		clause := []string{"", "ON CONFLICT DO NOTHING", "ON CONFLICT (k) DO UPDATE SET v = excluded.v"}[random.IntN(3)]
		source := []string{"VALUES ($1, $2)", "VALUES ($1, $2)", "VALUES ((SELECT k FROM rates WHERE k = $1), $2)", "SELECT k, $2 FROM rates WHERE k = $1"}[random.IntN(4)]
		st := statement{
			sql:  "INSERT INTO t (k, v) " + source + " " + clause + []string{"", " RETURNING k, v, w"}[random.IntN(2)],
			then: []string{"SELECT lastval() = currval('t_id_seq'), (SELECT k FROM log WHERE id = (SELECT lastval()))"},
		}
		for range 2 {
			var inserts []insert
			for _, k := range random.Perm(8)[:5] {
				inserts = append(inserts, st.with(1+k, []any{"a", "b", "c", "longer", nil}[random.IntN(5)]))
			}
			// Rows that pass through run side by side, and their triggers may then interleave, as they may directly.
			if s.compare(inserts, false).counted.Inserts("passed") == 0 {
				y.add(s.compare(inserts, true))
			}
		}
	})
}

func TestLookupSharesNoCommitWithAWriteOfItsTable(t *testing.T) {
	eachStage(t, []string{"CREATE TABLE users (k int PRIMARY KEY); CREATE TABLE t (k int)"}, func(t *testing.T, s *stage) {
		writes, reads := numbered("INSERT INTO users VALUES ($1)"), numbered("INSERT INTO t VALUES ((SELECT k FROM users WHERE k = $1))")
		c := s.crowd(s.proxied(), 8)
		c.warm(writes)
		c.warm(reads)
		expectCodes(t, c.abreast(func(n int) harness.Step { return []rowMaker{writes, reads}[n%2](n) }), nil)
		s.expectNone("rows share a commit with the table that they read", "t JOIN users u ON t.xmin = u.xmin")
		if s.count("SELECT count(*) - count(DISTINCT xmin::text) FROM t") == 0 {
			t.Error("no two look-ups have shared a commit")
		}
	}, slices.Concat(fewBackends, harness.OutwaitLocks)...)
}

func TestGuardsKeepBadRowsFromATriggersBatch(t *testing.T) {
	schema := `CREATE TABLE t (k int CHECK (k > 0)); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER f AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()`
	eachStage(t, []string{schema}, func(t *testing.T, s *stage) {
		c := s.crowd(s.proxied(), 100)
		row := func(n int) harness.Step { return harness.Extended("INSERT INTO t VALUES ($1)", ifBad(n, 0, n)) }
		c.warm(row)
		harness.Eventually(t, "a bad row to roll no flush back", func() bool {
			before := s.metrics()
			expectCodes(t, c.abreast(row), badGet("23514"))
			return s.metrics().Since(before).Flushes("rolled_back") == 0
		})
	}, slices.Concat(fewBackends, harness.OutwaitLocks)...)
}
