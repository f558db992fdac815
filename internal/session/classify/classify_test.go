package classify

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

func classified(sql string) *Summary {
	var s Summary
	s.Classify([]byte(sql), sqltext.Dialect{StandardStrings: true, UTF8: true})
	return &s
}

func TestCommands(t *testing.T) {
	type command struct {
		verb  Verb
		index int
		name  string
	}
	for sql, want := range map[string][]command{
		"-- ping":    nil,
		"SELECT 1;":  {{Ping, 0, ""}},
		"SELECT 1 a": nil,
		"SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;": {
			{UnlockAll, 0, ""}, {CloseAll, 1, ""}, {UnlistenAll, 2, ""}, {ResetAll, 3, ""},
		},
		`;; DEALLOCATE PREPARE "A"; DEALLOCATE prepare; deallocate all`: {
			{Deallocate, 0, "A"}, {Deallocate, 1, "prepare"}, {DeallocateAll, 2, ""},
		},
		"BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY": {{Begin, 0, ""}},
		"BEGIN READ ONLY,":                           nil,
		"WITH w AS (SELECT 1) INSERT INTO t TABLE w": {{Insert, 0, ""}},
		"WITH w AS (INSERT INTO t VALUES (1) RETURNING a) INSERT INTO u TABLE w": {{Insert, 0, ""}},
		"LISTEN a b":                        nil,
		"EXPLAIN EXECUTE p(1)":              {{Execute, 0, "p"}},
		"GRANT EXECUTE ON FUNCTION f TO r":  nil,
		"ROLLBACK WORK TO SAVEPOINT s; END": {{RollbackTo, 0, "s"}, {Commit, 1, ""}},
		"CREATE RULE r AS ON INSERT TO t DO (NOTIFY a; NOTIFY b); UNLISTEN c":                         {{Unlisten, 1, "c"}},
		"CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN a THEN 1 END; END; UNLISTEN c": {{Unlisten, 1, "c"}},
	} {
		var got []command
		for _, c := range classified(sql).Commands {
			got = append(got, command{c.Verb, c.Index, c.Name.String()})
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", sql, got, want)
		}
	}
}

func TestPrepareGivesItsText(t *testing.T) {
	const sql = "SELECT 2; PREPARE p (int) AS SELECT $1 AS a; SELECT 3"
	if c := classified(sql).Commands[0]; c.Verb != Prepare || sql[c.Start:c.End] != "SELECT $1 AS a" {
		t.Fatalf("got %+v", c)
	}
}

func TestWritesAndFills(t *testing.T) {
	for sql, want := range map[string][3]bool{
		"SELECT lastval() AS id":                     {false, false, true},
		"SELECT lastval() FROM t":                    {},
		"SELECT lastval() + 1":                       {},
		"SELECT lastval(), (1).f":                    {},
		"SELECT nextval('s'), lastval()":             {false, true},
		"UPDATE t SET a = lastval()":                 {true},
		"UPDATE t SET a = DEFAULT":                   {true, true},
		"WITH w AS (INSERT INTO t TABLE u) SELECT 1": {true, true},
		"COPY t FROM STDIN":                          {true, true},
		"DO 'BEGIN DELETE FROM t; END'":              {true},
		"DO 'BEGIN EXECUTE x; END'":                  {true, true},
	} {
		if s := classified(sql); [3]bool{s.Writes, s.Fills, s.OnlyCallsLastval()} != want {
			t.Errorf("%s: writes %v, fills %v, only calls lastval %v", sql, s.Writes, s.Fills, s.OnlyCallsLastval())
		}
	}
}

// A text of any length is summarised in memory that is small beside it.
func TestRepeatsAreNotKept(t *testing.T) {
	for _, unit := range []string{"end;", "insert into t values (1);", "execute p;", "execute p; execute q; execute r;", "begin; execute p; execute q; commit;", "savepoint a;", "select 1;", "select lastval();", "reset application_name;"} {
		sql := "x;" + strings.Repeat(unit, 200_000)
		s := classified(sql)
		size := len(s.Commands)*int(unsafe.Sizeof(Command{})) + len(s.SequenceCalls)*int(unsafe.Sizeof(SequenceCall{}))
		if size > len(sql) || s.Overflows != (unit == "reset application_name;") {
			t.Errorf("%s: %d bytes for a text of %d; overflows: %v", unit, size, len(sql), s.Overflows)
		}
	}
}

// However a long text is thinned out, each name's first and last EXECUTE between two other commands are kept, in their order.
func TestFirstAndLastExecutesAreKept(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var sql strings.Builder
		var want []int
		first, last := map[int]int{}, map[int]int{}
		names, count := 1+random.IntN(30), 1+random.IntN(5000)
		for i := range count + 1 {
			if name := random.IntN(names); i < count && random.IntN(1000) > 0 {
				fmt.Fprintf(&sql, "execute p%d;", name)
				if _, met := first[name]; !met {
					first[name] = i
				}
				last[name] = i
				continue
			}
			sql.WriteString("deallocate x;")
			want = append(slices.AppendSeq(slices.AppendSeq(want, maps.Values(first)), maps.Values(last)), i)
			clear(first)
			clear(last)
		}
		s := classified(sql.String())
		var kept []int
		for _, c := range s.Commands {
			kept = append(kept, c.Index)
		}
		if s.Overflows || !slices.IsSorted(kept) || slices.ContainsFunc(want, func(i int) bool { return !slices.Contains(kept, i) }) {
			t.Errorf("seed %d: overflows %v, kept %v, want %v", seed, s.Overflows, kept, want)
		}
	}
}

// Each of these would take hours if a look-ahead ran to the end of the block from every statement in it.
func TestLongBlocksAreScannedOnce(t *testing.T) {
	for _, unit := range []string{"then set a ", "begin declare ", "else commit ", "loop create ", "then truncate a ", "then alter ", "then do ", "then copy ", "execute 'a' "} {
		if s := classified("DO $$" + strings.Repeat(unit, 200_000) + "$$"); s.Count != 1 {
			t.Errorf("%s: %d statements", unit, s.Count)
		}
	}
}

func TestSequenceCalls(t *testing.T) {
	for sql, want := range map[string]string{
		"INSERT INTO t VALUES (pg_catalog.lastval(), currval(f('a', 'b')))":                          "[pg_catalog.lastval()|][currval(f('a', 'b'))|f('a', 'b')]",
		"SELECT a IS DISTINCT FROM lastval() FROM t":                                                 "[lastval()|]",
		"SELECT substring(a FROM lastval()) FROM t, lastval() x, currval('s') ORDER BY 1, lastval()": "[lastval()|][lastval()|][currval('s')|'s'][lastval()|]",
		"DO $x$DECLARE n int := lastval(); BEGIN PERFORM currval('s'); END$x$":                       "[lastval()|][currval('s')|'s']",
		"CREATE VIEW v AS SELECT lastval()":                                                          "",
	} {
		got := ""
		for _, c := range classified(sql).SequenceCalls {
			got += fmt.Sprintf("[%s|%s]", sql[c.Start:c.End], sql[c.ArgStart:c.ArgEnd])
		}
		if got != want {
			t.Errorf("%s: got %s", sql, got)
		}
	}
}

func TestOrdinaryTextDoesNotAllocate(t *testing.T) {
	var s Summary
	for _, text := range []string{"UPDATE a SET b = b + 1 WHERE c = 'x'", "INSERT INTO t (a) VALUES (now())", "DEALLOCATE pdo_stmt_1", "END"} {
		sql := []byte(text)
		if n := testing.AllocsPerRun(10, func() { s.Classify(sql, sqltext.Dialect{}) }); n > 0 {
			t.Errorf("%s: %v allocations", text, n)
		}
	}
}

// FuzzClassify checks that every span lies in the text, in order, since the session slices by them.
func FuzzClassify(f *testing.F) {
	for _, sql := range []string{
		"PREPARE p AS SELECT currval($1), lastval(); EXECUTE p", "DO $$BEGIN EXECUTE 'SET a.b = 1'; END$$",
		"SELECT set_config($1, 'a', true), nextval('\"a\".b')", "CREATE TEMP TABLE t AS EXECUTE p",
		"SELECT ) currval(; RESET a; ); DO $$currval(; DO $x$lastval()$x$)$$",
	} {
		f.Add(sql)
	}
	f.Fuzz(func(t *testing.T, sql string) {
		s, end := classified(sql), 0
		for _, c := range s.SequenceCalls {
			if c.Start < end || c.End <= c.Start || c.End > len(sql) || c.ArgStart > c.ArgEnd || c.ArgEnd > c.End {
				t.Fatalf("call %+v", c)
			}
			end = c.End
		}
		for _, c := range s.Commands {
			if c.Index >= s.Count || c.Verb == Prepare && (c.Start > c.End || c.End > len(sql)) {
				t.Fatalf("command %+v", c)
			}
			for _, call := range s.SequenceCalls {
				if call.Start < c.End && c.End < call.End {
					t.Fatalf("command %+v ends inside call %+v", c, call)
				}
			}
		}
	})
}
