package classify

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"pgcarpool/internal/pg/sqltext"
)

func classified(sql string) *Summary {
	var s Summary
	s.Classify([]byte(sql), sqltext.Dialect{StandardStrings: true, UTF8: true})
	return &s
}

func TestFootprint(t *testing.T) {
	for _, c := range []struct {
		sql              string
		effects          Effects
		settings, locals string
	}{
		{sql: "SELECT a FROM t WHERE b = 'SET x = 1' -- LISTEN c"},
		{sql: "UPDATE t SET a = 1"},
		{sql: "INSERT INTO t VALUES (1) ON CONFLICT (a) DO UPDATE SET b = 2"},
		{sql: "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; SET CONSTRAINTS ALL DEFERRED"},
		{sql: "SET LOCAL work_mem = '1MB'; SET LOCAL ROLE r; SET LOCAL TIME ZONE 'UTC'"},
		{sql: "SELECT pg_advisory_xact_lock(1)"},
		{sql: `SET SESSION "App".Tenant TO 7`, settings: "app.tenant"},
		{sql: "SET ROLE r", settings: "role"},
		{sql: "SET LOCAL app.user = 1", locals: "app.user"},
		{sql: "SET TIME ZONE 'UTC'", effects: AnySetting},
		{sql: "SET SESSION AUTHORIZATION r", effects: AnySetting},
		{sql: "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY", effects: AnySetting},
		{sql: "SET work_mem TO DEFAULT", effects: AnySetting | Resets, settings: "work_mem"},
		{sql: "RESET app.x", effects: AnySetting | Resets, settings: "app.x"},
		{sql: "UPDATE pg_catalog.pg_settings SET setting = '1'", effects: AnySetting},
		{sql: "SELECT pg_catalog.set_config('TimeZone', f(1, 2), false)", settings: "timezone"},
		{sql: "SELECT set_config('a.b'::text, 'v', true)", locals: "a.b"},
		{sql: "SELECT set_config('a.' || k, 'v', false) FROM t", effects: Opaque},
		{sql: "SELECT set_config(name, 'v', false) FROM pg_settings WHERE name = 'work_mem'; SELECT 2", settings: "work_mem"},
		{sql: "SELECT set_config(name, 'v', false) FROM pg_settings WHERE name = 'work_mem' OR true", effects: Opaque},
		{sql: "SELECT set_config(name, 'v', false) FROM t WHERE name = 'work_mem'", effects: Opaque},
		{sql: "SELECT set_config(name || '.x', 'v', false) FROM pg_settings WHERE name = 'work_mem'", effects: Opaque},
		{sql: "SET seed = 0.5", effects: Opaque},
		{sql: "LOAD 'auto_explain'", effects: Opaque},
		{sql: "SELECT pg_try_advisory_lock(1)", effects: Holds},
		{sql: "DECLARE c CURSOR WITH HOLD FOR SELECT 1", effects: Holds},
		{sql: "DECLARE c CURSOR FOR SELECT 1"},
		{sql: "CREATE TEMP TABLE t (a int)", effects: Holds | Creates},
		{sql: "CREATE TEMP TABLE t (a int) ON COMMIT DROP", effects: Creates},
		{sql: "SELECT 1 INTO TEMP t", effects: MayHold},
		{sql: "CREATE FUNCTION f() RETURNS void AS $$ LISTEN c $$ LANGUAGE sql", effects: ChangesSchema | Creates},
		{sql: "SELECT nextval(name) FROM t", effects: Draws | Dynamic},
		{sql: "SELECT 'open", effects: Unknown},
		{sql: "DO $$BEGIN IF a THEN SET app.x = 1; ELSE LISTEN c; END IF; UPDATE t SET b = 1; END$$", effects: Listens, settings: "app.x"},
		{sql: "DO $$DECLARE n int; BEGIN SELECT 1 INTO n; END$$"},
		{sql: "DO $$BEGIN EXECUTE format('SET app.x = %L', v); END$$", effects: Unknown, settings: "app.x"},
		{sql: "DO $$BEGIN EXECUTE format('DELETE FROM %I', t); END$$", effects: Unknown},
		{sql: "DO $$BEGIN EXECUTE format('SET %I = 1', n); END$$", effects: Unknown | Opaque},
		{sql: "DO $$BEGIN EXECUTE 'SET app.x_' || n || ' = 1'; END$$", effects: Unknown | Opaque},
		{sql: "DO $$BEGIN EXECUTE given; END$$", effects: Unknown | Relays},
		{sql: "DO $$BEGIN EXECUTE 'TABLE t'; EXECUTE (TABLE steps); RAISE 'update failed'; END$$", effects: Unknown | Relays},
		{sql: "DO $$BEGIN EXECUTE 'SELECT' || a; EXECUTE 'ANALYZE'; EXECUTE '/*+ hint */ SELECT(' || b; END$$", effects: Unknown},
		{sql: "DO $$BEGIN EXECUTE concat_ws(' ', 'SELECT', a); END$$", effects: Unknown | Relays | Spells},
		{sql: "DO $$BEGIN q := 'SELECT' || ' a FROM ' || t; EXECUTE q; END$$", effects: Unknown | Relays | Spells},
		{sql: "DO $$BEGIN EXECUTE hooks[e] USING 'table', 'select-all', 'select' || '_', concat_ws(':', 'show', a); END$$", effects: Unknown | Relays},
		{sql: "DO $$BEGIN IF TG_OP = 'INSERT' THEN EXECUTE NEW.hook; END IF; END$$", effects: Unknown | Relays},
		{sql: "DO $$BEGIN q := 'DELETE FROM ' || t; EXECUTE q; END$$", effects: Unknown | Relays | Spells},
		{sql: "DO $$BEGIN EXECUTE format('/**/ %s', given); END$$", effects: Unknown | Relays},
		{sql: "DO $$BEGIN EXECUTE 'EXPLAIN (COSTS off) ' || given; END$$", effects: Unknown},
		{sql: "DO $$BEGIN EXECUTE format('DELETE FROM %s;', t); END$$", effects: Unknown},
		{sql: "SELECT (42::bigint).pg_advisory_lock", effects: Holds},
		{sql: "SELECT isn_weak(true)", effects: Opaque},
		{sql: "CREATE FUNCTION pg_temp.f() RETURNS int RETURN 1; DROP FUNCTION IF EXISTS pg_temp.f()", effects: Creates | Releases},
		{sql: "SELECT set_config('search_path', p, true) FROM t", effects: AnyPath},
		{sql: "DO LANGUAGE plperl 'x'", effects: Opaque},
	} {
		s := classified(c.sql)
		if s.Effects&^Adjusts != c.effects || strings.Join(s.Settings, " ") != c.settings || strings.Join(s.Locals, " ") != c.locals {
			t.Errorf("%s:\n got %013b %q %q\nwant %013b %q %q", c.sql, s.Effects, s.Settings, s.Locals, c.effects, c.settings, c.locals)
		}
	}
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

func TestRefs(t *testing.T) {
	s := classified(`WITH w AS (UPDATE ONLY s.u SET a = DEFAULT) INSERT INTO "T" SELECT F(nextval('s."Q"')), v.c FROM v WHERE a ## b FOR UPDATE`)
	type ref struct {
		kind         Kind
		schema, name string
	}
	got := map[ref]bool{}
	for kind, key := range s.Refs() {
		got[ref{kind, string(key.Schema()), string(key.Name())}] = true
	}
	for r, want := range map[ref]bool{
		{Write, "s", "u"}: true, {Change, "s", "u"}: true, {Fill, "s", "u"}: true, {Fill, "", "T"}: true, {Change, "", "T"}: false,
		{Fill, "", "t"}: false, {Call, "", "f"}: true, {Fill, "s", "Q"}: true, {Read, "", "v"}: true, {Write, "", "v"}: false,
		{Field, "", "c"}: true, {Call, "", "##"}: true,
	} {
		if got[r] != want {
			t.Errorf("%v: want %v", r, want)
		}
	}
}

// A text of any length is summarised in memory that is small beside it.
func TestRepeatsAreNotKept(t *testing.T) {
	for _, unit := range []string{"end;", "insert into t values (1);", "execute p;", "savepoint a;", "select 1;", "select lastval();", "reset application_name;"} {
		sql := "x;" + strings.Repeat(unit, 200_000)
		s := classified(sql)
		size := len(s.Commands)*int(unsafe.Sizeof(Command{})) + len(s.SequenceCalls)*int(unsafe.Sizeof(SequenceCall{})) + len(s.refs)
		if size > len(sql) || s.Overflows != (unit == "reset application_name;") {
			t.Errorf("%s: %d bytes for a text of %d; overflows: %v", unit, size, len(sql), s.Overflows)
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
