package merging

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

var parameter = regexp.MustCompile(`\$(\d+)`)

// batch is with for several statements under one Sync. Each has the pattern, which must be of one step.
func (s statement) batch(args []any) (in insert) {
	for i, sql := range strings.Split(s.sql, " && ") {
		n := 0
		for _, match := range parameter.FindAllStringSubmatch(sql, -1) {
			number, _ := strconv.Atoi(match[1])
			n = max(n, number)
		}
		one := s
		if one.sql = sql; one.via == "" {
			one.via = "P B Dp E S"
		}
		if next := one.with(args[:n]...); i == 0 {
			in = next
		} else {
			in.step = append(in.step[:len(in.step)-1], next.step...)
		}
		args = args[n:]
	}
	return in
}

func TestCasesOfUnits(t *testing.T) {
	t.Parallel()
	eachCase(t, "units", func(t *testing.T, pg *harness.Postgres, c testCase) {
		c.play(t, pg, func(s *stage) { s.run(c) })
	})
}

// unitSchema makes up two tables, with what may tie their rows together.
func unitSchema(random *rand.Rand) []string {
	oneOf := func(options ...string) string { return options[random.IntN(len(options))] }
	const logs = `CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
  IF NEW.k % 2 = 0 THEN INSERT INTO log (k) VALUES (NEW.k); RAISE NOTICE '%', NEW.k; END IF; RETURN NEW; END$$`
	return []string{
		"CREATE TABLE t (" + oneOf("", "id bigserial, ") + "k int PRIMARY KEY, v varchar(6), n int DEFAULT 1 CHECK (n < 40), at timestamptz DEFAULT now())",
		"CREATE TABLE u (id bigserial, k int" + oneOf("", "", " REFERENCES t") + ", v text NOT NULL)",
		"CREATE TABLE log (id bigserial, k int); CREATE TABLE rates (k int PRIMARY KEY, v text); INSERT INTO rates VALUES (1, 'r'), (2, NULL), (3, 's')",
		"INSERT INTO t (k) VALUES (1), (2); CREATE SEQUENCE earlier", logs,
		"CREATE FUNCTION add(int, text) RETURNS bigint LANGUAGE sql AS 'INSERT INTO log (k) SELECT $1 WHERE $1 > 1; INSERT INTO u (k, v) VALUES ($1, $2) RETURNING id'",
		oneOf("SELECT", "SELECT", "CREATE TRIGGER f "+oneOf("BEFORE", "AFTER")+" INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f()"),
	}
}

// unitMaker makes up requests for unitSchema. One value in thirty is bad, or at least odd.
type unitMaker struct {
	*rand.Rand
	literals bool
	keys     []string
	made     []string // the new keys of the current request
	args     []any
	params   int // of the current statement
}

func (m *unitMaker) oneOf(options ...string) string { return options[m.IntN(len(options))] }

// valueMark stands for any key, one that is mostly new, one that is mostly present, a text, or the last parameter again.
var valueMark = regexp.MustCompile(`<([kvnp]|again)>`)

func (m *unitMaker) value(mark string) string {
	if mark == "<again>" && m.params > 0 {
		return fmt.Sprint("$", m.params)
	}
	v, bad := m.oneOf(m.keys...), m.oneOf("NULL", "'x'")
	switch usual := m.IntN(6) > 0; {
	case mark == "<n>" && usual:
		v = fmt.Sprint(100 + m.IntN(1000))
		m.made = append(m.made, v)
	case mark == "<p>" && usual && m.made != nil:
		v = m.oneOf(m.made...)
	case mark == "<p>" && usual:
		v = m.oneOf("1", "2")
	case mark == "<v>":
		v, bad = m.oneOf("'a'", "'b'", "'c'"), m.oneOf("NULL", "'too long'")
	}
	if m.IntN(30) == 0 {
		v = bad
	}
	if m.literals || v == "NULL" {
		return v
	}
	m.args, m.params = append(m.args, strings.Trim(v, "'")), m.params+1
	return fmt.Sprint("$", m.params)
}

func (m *unitMaker) write() string {
	rows := func(row ...string) (list string) {
		for range 1 + m.IntN(3) {
			list += ", " + m.oneOf(row...)
		}
		return list[2:]
	}
	own := "INSERT INTO t (k, v) VALUES " + rows("(<k>, <v>)", "(<k>, <v>)", "(<k>, <v>)", "(<k>, DEFAULT)", "(<k>, upper(<v>))")
	child := "INSERT INTO u (k, v) VALUES " + rows("(<p>, <v>)")
	return m.oneOf(strings.ReplaceAll(own, "<k>", "<n>"), own+" ON CONFLICT DO NOTHING", own+" ON CONFLICT (k) DO UPDATE SET n = 3 * t.n, v = t.v || excluded.v"+m.oneOf("", " WHERE t.n < 3"),
		child, child, "UPDATE t SET n = n + 1, v = <v> WHERE k = <k>", "DELETE FROM t WHERE k = <k>") + m.oneOf("", " RETURNING *", " RETURNING k")
}

// request fills in the values of some statements.
func (m *unitMaker) request(statements []string) insert {
	m.args, m.made, statements = nil, nil, slices.Clone(statements)
	for i, sql := range statements {
		m.params = 0
		statements[i] = valueMark.ReplaceAllStringFunc(sql, m.value)
	}
	separator := " && "
	if m.literals {
		separator = m.oneOf(separator, "; ")
	}
	return statement{sql: strings.Join(statements, separator), session: []string{"SELECT nextval('earlier')"}, then: []string{"SELECT lastval()"}}.with(m.args...)
}

// playUnits sends rounds in which each client has one of two made-up requests.
func playUnits(t *testing.T, makeUp func(*unitMaker) []string) {
	eachSeed(t, func(t *testing.T, pg *harness.Postgres, seed uint64, y *tally) {
		m := &unitMaker{Rand: rand.New(rand.NewPCG(seed, 0))}
		schema := unitSchema(m.Rand)
		defer func() {
			if t.Failed() {
				t.Logf("repeat with -seed %d -schemas 1; the schema:\n%s", seed, strings.Join(schema, ";\n"))
			}
		}()
		// With one backend for sessions, units that run alone cannot interleave, as they could directly.
		s := newStage(t, pg, schema, slices.Concat(fewBackends, harness.OutwaitLocks, []string{"--max-role-backends", "1"})...)
		for range 2 {
			m.literals = m.IntN(3) == 0
			kinds, requests := [][]string{makeUp(m), makeUp(m)}, make([]insert, 5)
			for i := range requests {
				m.keys = []string{"1", "2", "3", fmt.Sprint(10 + i), fmt.Sprint(20 + i), fmt.Sprint(30 + i)}
				requests[i] = m.request(kinds[m.IntN(3)/2])
			}
			s.compare(requests, false)
			s.awaitStudies()
			y.add(s.compare(requests, true))
		}
	})
}

func TestGeneratedUnits(t *testing.T) {
	playUnits(t, func(m *unitMaker) (statements []string) {
		for range 1 + m.IntN(3) {
			statements = append(statements, m.write())
		}
		return statements
	})
}

func TestGeneratedCallsAndWith(t *testing.T) {
	playUnits(t, func(m *unitMaker) []string {
		with := "WITH r AS " + m.oneOf("", "MATERIALIZED ", "NOT MATERIALIZED ") + "(SELECT k, v FROM rates WHERE k = <p>" + m.oneOf("", " AND v IS NOT NULL") + ")" +
			", q AS (SELECT v AS w FROM rates WHERE k = 1) INSERT INTO " + m.oneOf("t", "u") + " (k, v) " +
			m.oneOf("SELECT <n>, v FROM r", "SELECT r.k, coalesce(v, <v>) || w FROM r, q", "VALUES (<n>, (SELECT v FROM r))", "SELECT <k>, w || <v> FROM q") +
			m.oneOf("", " ON CONFLICT DO NOTHING") + m.oneOf("", " RETURNING *")
		return slices.Repeat([]string{m.oneOf(with, m.oneOf("SELECT ", "SELECT * FROM ")+"add(<p>, <v>)")}, 1+m.IntN(4)/3)
	})
}

// unitsOf returns a load in which unit n has the keys 3n+2, 3n+1 and 3n. A bad one has the taken key 0 in the middle.
func unitsOf(sql string) rowMaker {
	return func(n int) harness.Step {
		return statement{sql: sql}.with(int4(3*n+2), ifBad(n, 0, 3*n+1), int4(3*n)).step
	}
}

// In each encoding, and beside bad ones, a unit is stored whole or not at all, with its IDs in order and a time of its own.
func TestCrowdOfUnits(t *testing.T) {
	const one, three = "INSERT INTO t (k) VALUES ($1)", "INSERT INTO t (k) VALUES ($1), ($2), ($3)"
	statements := strings.Repeat(" && "+one+" RETURNING id, k, at", 3)[4:]
	type load struct{ sql, rule, code, encoding string }
	loads := map[string]load{
		"copied rows":              {three + " RETURNING id, k, at", "PRIMARY KEY", "23505", "copy"},
		"copied statements":        {statements, "CHECK (k <> 0 OR id = 0)", "23514", "copy"},
		"statements that may wait": {statements, "PRIMARY KEY", "23505", "own"},
		"computed results":         {three + " RETURNING id, k + 0, at", "PRIMARY KEY", "23505", "arrays"},
		"two shapes":               {"INSERT INTO t (k) VALUES ($1), ($2 + 0), ($3) RETURNING id, k, at", "PRIMARY KEY", "23505", "own"},
	}
	eachNamed(t, loads, func(t *testing.T, l load) {
		schema := []string{"CREATE TABLE t (id bigserial, k int " + l.rule + ", at timestamptz DEFAULT now()); INSERT INTO t VALUES (0, 0)"}
		eachStage(t, schema, func(t *testing.T, s *stage) {
			c := s.crowd(s.proxied(), 40)
			c.warm(unitsOf(l.sql))
			s.admin("DELETE FROM t WHERE k > 0")
			var made []exchange
			for range 8 {
				made = append(made, c.abreast(unitsOf(l.sql))...)
			}
			made = append(made, c.send(1000, unitsOf(l.sql))...)
			expectCodes(t, made, badGet(l.code))
			var told []string
			for _, e := range made {
				if !isBad(e.n) {
					told = append(told, e.replies.Rows()...)
				}
			}
			if stored := s.admin("SELECT id, k, at FROM t WHERE k > 0"); !slices.Equal(slices.Sorted(slices.Values(told)), slices.Sorted(slices.Values(stored))) {
				t.Errorf("the %d rows that clients were told of are not the %d that are stored", len(told), len(stored))
			}
			s.expectNone("units are torn", `(SELECT FROM t WHERE k > 0 GROUP BY k / 3
				HAVING count(DISTINCT (at, xmin::text)) > 1 OR array_agg(k % 3 ORDER BY id) <> '{2,1,0}') units`)
			s.expectNone("times were given to several units of a commit", "(SELECT FROM t GROUP BY at, xmin::text HAVING count(*) > 3) times")
			if s.metrics().Sum("pgcarpool_flushed_rows_total", `encoding="`+l.encoding+`"`) == 0 {
				t.Error("no row went by", l.encoding)
			}
		}, slices.Concat(fewBackends, harness.OutwaitLocks)...)
	})
}

func TestParentsAndChildrenOfManyUnitsAreCopied(t *testing.T) {
	schema := []string{"CREATE TABLE u (id uuid DEFAULT gen_random_uuid(), k int); CREATE TABLE t (k int PRIMARY KEY, id bigserial); ALTER TABLE u ADD FOREIGN KEY (k) REFERENCES t"}
	eachStage(t, schema, func(t *testing.T, s *stage) {
		order := func(n int) harness.Step {
			return statement{sql: "INSERT INTO t VALUES ($1) && INSERT INTO u (k) VALUES ($1), ($2)"}.with(int4(n), int4(n), ifBad(n, -1, n)).step
		}
		c := s.crowd(s.proxied(), 40)
		c.warm(order)
		for range 8 {
			expectCodes(t, c.abreast(order), badGet("23503"))
		}
		s.expectNone("parents lack a child", "t WHERE (SELECT count(*) FROM u WHERE u.k = t.k) <> 2")
		if m := s.metrics(); m.Sum("pgcarpool_flushed_rows_total", `encoding="copy"`) == 0 || m.Inserts("replayed") > m.Inserts("merged") {
			t.Error("no row was copied, or the guard for parents has turned good units away")
		}
	}, slices.Concat(fewBackends, harness.OutwaitLocks)...)
}

var twoTables = []string{"CREATE TABLE t (k int); CREATE TABLE u (k int PRIMARY KEY, n int DEFAULT 0); INSERT INTO u VALUES (0)"}

func intoBoth(n int) harness.Step {
	return statement{sql: "INSERT INTO t VALUES ($1) && INSERT INTO u VALUES ($1) ON CONFLICT (k) DO UPDATE SET n = u.n + 1 RETURNING n"}.with(n, n).step
}

func TestUnitWaitsWholeForItsLastRowsLock(t *testing.T) {
	eachStage(t, twoTables, func(t *testing.T, s *stage) {
		s.crowd(s.proxied(), 1).warm(intoBoth)
		holder := s.direct.Dial(t)
		holder.MustQuery(t, "BEGIN; UPDATE u SET n = 10 WHERE k = 0")
		clients := s.gather(s.proxied(), intoBoth(-1), intoBoth(0), intoBoth(-2))
		expect(t, clients[0], "")
		expect(t, clients[2], "")
		s.awaitBlocked(1)
		s.expectNone("rows of the waiting unit are there", "t WHERE k = 0")
		holder.MustQuery(t, "COMMIT")
		if rows := expect(t, clients[1], "").Rows(); !slices.Equal(rows, []string{"11"}) || s.count("SELECT count(*) FROM t WHERE k <= 0") != 3 {
			t.Errorf("the unit got %v, and t has %v", rows, s.admin("TABLE t"))
		}
	}, fewBackends...)
}

func TestUnitMeetsDDLOnItsSecondTable(t *testing.T) {
	eachStage(t, twoTables, func(t *testing.T, s *stage) {
		c := s.crowd(s.proxied(), 4)
		c.warm(intoBoth)
		s.admin(`CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := pg_current_xact_id()::text; RETURN NEW; END';
			CREATE TRIGGER f BEFORE INSERT ON u FOR EACH ROW EXECUTE FUNCTION f()`)
		expectCodes(t, c.abreast(intoBoth), nil)
		if n := s.count("SELECT count(DISTINCT n) FROM u JOIN t USING (k) WHERE n > 0"); n != len(c.clients) {
			t.Errorf("%d units have seen %d transactions", len(c.clients), n)
		}
	}, fewBackends...)
}

func TestCancelWithdrawsAWholeUnit(t *testing.T) {
	eachStage(t, twoTables, func(t *testing.T, s *stage) {
		c := s.crowd(s.proxied(), 1)
		c.warm(intoBoth)
		client, resume := c.clients[0], s.paused()
		unit := intoBoth(-1)
		named := statement{sql: "INSERT INTO t VALUES ($1)", via: "named P B E S"}.with(-1).step
		for _, step := range []harness.Step{unit, slices.Concat(unit[:len(unit)-1], named)} {
			harness.Must(t, client.Send(step))
			harness.Eventually(t, "the unit to park", func() bool { return s.metrics().Parked() == 1 })
			harness.Must(t, client.Cancel(s.proxy.Addr))
			expect(t, client, "57014")
		}
		resume()
		c.warm(intoBoth)
		s.expectNone("rows of the cancelled unit are stored", "(SELECT k FROM t UNION SELECT k FROM u) stored WHERE k < 0")
	})
}

func TestUnitsInTheConsole(t *testing.T) {
	eachStage(t, twoTables, func(t *testing.T, s *stage) {
		c := s.crowd(s.proxied(), 1)
		c.warm(intoBoth)
		s.console().Exec(t, "DISABLE MERGING u")
		before := s.metrics()
		expectCodes(t, c.send(1, intoBoth), nil)
		if counted := s.metrics().Since(before); counted.Inserts("merged") != 0 || counted.Inserts("passed") != 1 {
			t.Error("a unit merged although that is off for one of its tables")
		}
		c.clients[0].MustQuery(t, "INSERT INTO t VALUES (0)"+strings.Repeat(", (0)", 16))
		shapes := s.console().Dial(t).Do(harness.Query("SHOW SHAPES")).String()
		for _, want := range []string{"insert into t", "insert into u", "INSERT INTO public.u ...", "more than 16 rows"} {
			if !strings.Contains(shapes, want) {
				t.Errorf("SHOW SHAPES lacks %q:\n%s", want, shapes)
			}
		}
	})
}

// Each unit adds one to two rows, which must therefore look alike to it. Clients of two nodes and of the server itself race.
func TestRacingUnitsSeeEachOtherWhole(t *testing.T) {
	const update, upsert = "UPDATE u SET n = n + 1 WHERE k = $1 RETURNING n", " (k) VALUES ($1), ($2) ON CONFLICT (k) DO UPDATE SET n = u.n + 1 RETURNING n"
	eachNamed(t, map[string]struct{ id, sql string }{
		"updates":           {"", update + " && " + update},
		"upserts":           {"", "INSERT INTO u" + upsert},
		"upserts that draw": {", id bigserial", "INSERT INTO u" + upsert},
	}, func(t *testing.T, c struct{ id, sql string }) {
		eachStage(t, []string{"CREATE TABLE u (k int PRIMARY KEY, n int DEFAULT 1" + c.id + ")"}, func(t *testing.T, s *stage) {
			const pairs, each = 5, 200
			add := func(n int) harness.Step { return statement{sql: c.sql}.with(int4(n%pairs), int4(n%pairs+pairs)).step }
			s.crowd(s.proxied(), 1).warm(add)
			s.admin("DELETE FROM u; INSERT INTO u SELECT k, 0 FROM generate_series(0, 9) k")
			targets := []harness.Target{s.proxied(), s.direct.Via(harness.StartProxy(t, s.direct.URL(), fewBackends...).Addr), s.direct}
			made := make([][]exchange, len(targets))
			var running sync.WaitGroup
			for i, target := range targets {
				clients := s.crowd(target, 16-7*i)
				running.Go(func() { made[i] = clients.send(each, add) })
			}
			running.Wait()
			given := map[string]bool{}
			for _, e := range slices.Concat(made...) {
				rows := e.replies.Rows()
				if e.replies.Failed() || len(rows) != 2 || rows[0] != rows[1] {
					t.Fatalf("a unit got:\n%v", e.replies)
				}
				given[fmt.Sprint(e.n%pairs, rows)] = true
			}
			if total := s.count("SELECT sum(n) FROM u"); len(given) != each*len(targets) || total != 2*len(given) {
				t.Errorf("%d units got %d distinct answers, and added %d", each*len(targets), len(given), total)
			}
		}, fewBackends...)
	})
}
