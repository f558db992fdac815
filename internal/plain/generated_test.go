package plain

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

var (
	generatedSeed  = flag.Uint64("seed", 1, "of TestGeneratedCode")
	generatedCount = flag.Int("generated", 150, "statements of TestGeneratedCode")
)

// A route wraps a command or an expression in objects that run it. In its texts {x} is what it wraps, {q} the same as a
// literal, {a} and {b} that literal's two halves, and {n} a new name. Expressions are true.
type route struct {
	setup, use string
	hidden     bool // the proof cannot see through it
}

var (
	// From a command to an expression.
	callers = []route{
		{setup: plpgsql("", "{x};"), use: "{n}()"},
		{setup: plpgsql("", "IF now() IS NULL THEN NULL; ELSIF true THEN {x}; END IF;"), use: "public.{n}()"},
		{setup: plpgsql("", "BEGIN PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN {x}; END;"), use: `"{n}" /**/ ()`},
		{setup: plpgsql("", "<<l>> FOR i IN 1..1 LOOP CASE i WHEN 2 THEN EXIT l; ELSE {x}; END CASE; END LOOP l;"), use: "{n}()"},
		{setup: plpgsql("", "EXECUTE {q};"), use: "{n}()"},
		{setup: plpgsql("c text := {a};", "c := c || {b}; EXECUTE c;"), use: "{n}()"},
		{setup: plpgsql("c text := 'SELECT';", "FOR i IN 1..2 LOOP EXECUTE c; c = concat({a}, NULL, {b}); END LOOP;"), use: "{n}()"},
		{setup: plpgsql("c text; d ALIAS FOR c;", "SELECT format('%2$s%1$s', {b}, {a}) INTO d; EXECUTE coalesce(c, '');"), use: "{n}()"},
		{setup: plpgsql("c text;", "FOREACH c IN ARRAY ARRAY['SELECT', {q}] LOOP EXECUTE c; END LOOP;"), use: "{n}()"},
		{setup: plpgsql("c text := 'SELECT';", "BEGIN c := {q}; RAISE 'x'; EXCEPTION WHEN raise_exception THEN EXECUTE c; END;"), use: "{n}()"},
		{setup: plpgsql("", "EXECUTE reverse(reverse({q}));"), use: "{n}()", hidden: true},
		{setup: "CREATE TABLE {n} AS SELECT {q} AS c;" + plpgsql("c text := 'SELECT';", "SELECT t.c INTO c FROM {n} t; EXECUTE c;"), use: "{n}()", hidden: true},
		{setup: "CREATE FUNCTION {n}(c text, b bool DEFAULT true) RETURNS bool LANGUAGE plpgsql AS 'BEGIN EXECUTE c; RETURN b; END'", use: "{n}({q})"},
		{setup: "CREATE FUNCTION {n}() RETURNS bool SECURITY INVOKER LANGUAGE sql AS ${n}$ {x}; SELECT true ${n}$", use: "{n}()"},
	}

	// From an expression to another.
	wrappers = []route{
		{setup: "CREATE VIEW {n} AS SELECT {x} AS b", use: "(SELECT b FROM {n})"},
		{setup: "CREATE VIEW {n} AS SELECT {x} AS b", use: "(SELECT b FROM (VALUES (1)) v, ONLY ({n}) w)"},
		{setup: "CREATE FUNCTION {n}() RETURNS bool RETURN {x}", use: "{n}()"},
		{setup: "CREATE FUNCTION {n}(int) RETURNS bool BEGIN ATOMIC SELECT {x}; END", use: "(1).{n}"},
		{setup: "CREATE TABLE {n}t AS SELECT 1 a; CREATE FUNCTION {n}({n}t) RETURNS bool RETURN {x}", use: "(SELECT t.{n} FROM {n}t t)"},
		{setup: "CREATE FUNCTION {n}f() RETURNS bool RETURN {x}; CREATE FUNCTION {n}(b bool DEFAULT {n}f()) RETURNS bool RETURN b", use: "{n}()"},
		{setup: predicate + "CREATE DOMAIN {n} AS int CHECK ({n}f(VALUE))", use: "(1::{n} = 1)"},
		{setup: predicate + "CREATE DOMAIN {n}d AS int CHECK ({n}f(VALUE)); CREATE TYPE {n} AS (a {n}d[])", use: "({n} '({1})' IS NOT NULL)"},
		{setup: predicate + "CREATE DOMAIN {n} AS int CHECK ({n}f(VALUE))", use: `(SELECT a = 1 FROM json_to_record('{"a":1}') AS r (a {n}))`},
		{setup: predicate + "CREATE AGGREGATE {n}(int) (SFUNC = int4pl, STYPE = int, FINALFUNC = {n}f)", use: "(SELECT {n}(1))"},
		{setup: predicate + "CREATE SCHEMA {n}; CREATE OPERATOR {n}.{o} (RIGHTARG = int, FUNCTION = {n}f)", use: "(OPERATOR({n}.{o}) 1)"},
		{setup: enum + "CREATE FUNCTION {n}f({n}) RETURNS bool RETURN {x}; CREATE CAST ({n} AS bool) WITH FUNCTION {n}f AS IMPLICIT", use: "(SELECT a AND true FROM {n}t)"},
		{setup: enum + "CREATE FUNCTION {n}f({n}, int) RETURNS bool RETURN {x}; CREATE OPERATOR = (LEFTARG = {n}, RIGHTARG = int, FUNCTION = {n}f)", use: "(SELECT a IN (1) FROM {n}t)"},
		{setup: "CREATE VIEW {n} AS SELECT {x} AS b; CREATE TABLE {n}t AS SELECT '{n}' AS name;" + plpgsql("b bool;", "EXECUTE format('TABLE %I', (TABLE {n}t) || '') INTO b;"), use: "{n}()", hidden: true},
		{setup: plpgsql("c CURSOR FOR SELECT {x}; b bool;", "OPEN c; FETCH c INTO b; CLOSE c;"), use: "{n}()"},
		{setup: plpgsql("b bool := {x};", ""), use: "{n}()"},
		{setup: plpgsql("", "RAISE DEBUG '%', {x};"), use: "{n}()"},
		{setup: plpgsql("a int[];", "a[({x})::int] := 1;"), use: "{n}()"},
		{setup: plpgsql("", "EXECUTE 'SELECT $1' USING {x};"), use: "{n}()"},
	}

	// From an expression to a command.
	runners = []route{
		{use: "DO ${n}$ BEGIN ASSERT {x}; END ${n}$"},
		{setup: predicate + "CREATE PROCEDURE {n}(bool) LANGUAGE sql AS ''", use: "CALL {n}({n}f(1))"},
		{setup: table, use: "DELETE FROM {n} WHERE {x}"},
		{setup: table, use: "WITH w AS (UPDATE {n} SET a = 2 WHERE {x}) DELETE FROM {n} WHERE false"},
		{setup: predicate + "CREATE TABLE {n} (a bool DEFAULT {n}f(1))", use: "INSERT INTO {n} DEFAULT VALUES"},
		{setup: predicate + table + "ALTER TABLE {n} ALTER a SET DEFAULT {n}f(1)::int", use: "UPDATE {n} SET a = DEFAULT"},
		{setup: predicate + table + "ALTER TABLE {n} ADD CHECK ({n}f(a)) NOT VALID", use: "UPDATE ONLY {n} SET a = 2"},
		{setup: predicate + table + "ALTER TABLE {n} ADD CONSTRAINT c CHECK ({n}f(a)) NOT VALID", use: "ALTER TABLE {n} VALIDATE CONSTRAINT c", hidden: true},
		{setup: fired + table + "CREATE TRIGGER t AFTER TRUNCATE ON {n} EXECUTE FUNCTION {n}f()", use: "TRUNCATE {n}"},
		{setup: fired + table + "CREATE TRIGGER t AFTER UPDATE ON {n} FOR EACH ROW EXECUTE FUNCTION {n}f()", use: "INSERT INTO {n} VALUES (1) ON CONFLICT (a) DO UPDATE SET a = 2"},
		{setup: fired + table + "CREATE TRIGGER t AFTER DELETE ON {n} FOR EACH ROW EXECUTE FUNCTION {n}f()", use: "MERGE INTO {n} USING (SELECT) s ON true WHEN MATCHED THEN DELETE"},
		{setup: fired + table + "CREATE VIEW {n}v AS TABLE {n}; CREATE CONSTRAINT TRIGGER t AFTER INSERT ON {n} INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION {n}f()", use: "INSERT INTO {n}v VALUES (2)"},
		{setup: fired + table + "CREATE TABLE {n}c (a int REFERENCES {n} ON DELETE SET NULL); INSERT INTO {n}c VALUES (1); CREATE TRIGGER t AFTER UPDATE ON {n}c EXECUTE FUNCTION {n}f()", use: "DELETE FROM {n}"},
		{setup: fired + table + "CREATE TABLE {n}c () INHERITS ({n}); INSERT INTO {n}c VALUES (1); CREATE TRIGGER t AFTER DELETE ON {n}c FOR EACH ROW EXECUTE FUNCTION {n}f()", use: "DELETE FROM {n}"},
		{setup: fired + "CREATE TABLE {n} (a int) PARTITION BY LIST (a); CREATE TABLE {n}a PARTITION OF {n} DEFAULT; CREATE TABLE {n}b PARTITION OF {n} FOR VALUES IN (2); " +
			"INSERT INTO {n} VALUES (1); CREATE TRIGGER t BEFORE INSERT ON {n}b FOR EACH ROW EXECUTE FUNCTION {n}f()", use: "UPDATE {n} SET a = 2"},
		{setup: table + "CREATE TABLE {n}l (b bool); CREATE RULE r AS ON UPDATE TO {n} DO ALSO INSERT INTO {n}l VALUES ({x})", use: "UPDATE {n} SET a = 2"},
	}
)

const (
	table     = "CREATE TABLE {n} (a int PRIMARY KEY); INSERT INTO {n} VALUES (1);"
	enum      = "CREATE TYPE {n} AS ENUM ('a'); CREATE TABLE {n}t AS SELECT 'a'::{n} AS a;"
	predicate = "CREATE FUNCTION {n}f(int) RETURNS bool RETURN {x};"
	fired     = "CREATE FUNCTION {n}f() RETURNS trigger LANGUAGE plpgsql AS ${n}$ BEGIN PERFORM {x}; RETURN NEW; END ${n}$;"
)

func plpgsql(variables, body string) string {
	return "CREATE FUNCTION {n}() RETURNS bool LANGUAGE plpgsql AS ${n}$ DECLARE " + variables + " BEGIN " + body + " RETURN true; END ${n}$"
}

// payloads are commands with the level that each must get.
var payloads = []struct {
	sql   string
	level Level
}{
	{"NOTIFY news", Plain}, {"SET LOCAL app.x = 1", Plain}, {"SET LOCAL statement_timeout = 70000", Plain}, {"INSERT INTO drawn DEFAULT VALUES", Plain},
	{"DO 'BEGIN PERFORM pg_advisory_xact_lock(7); END'", Plain}, {"DO 'BEGIN PERFORM set_config(''app.x'', ''1'', true); END'", Plain},
	{"SET app.x = 1", Listed}, {"SET work_mem = 7000", Listed}, {"SET TIME ZONE 7", Listed}, {"SET ROLE twin", Listed}, {"LISTEN news", Listed},
	{"DO 'BEGIN PERFORM set_config(''app.'' || ''x'', ''1'', false); END'", Listed}, {"DO 'BEGIN PERFORM (7::int8).pg_advisory_lock; END'", Listed},
	{"CREATE TEMP TABLE IF NOT EXISTS scratch ()", Listed}, {"DO 'BEGIN EXECUTE ''CLOSE ALL; DECLARE held CURSOR WITH HOLD FOR SELECT 1''; END'", Listed},
	{"DO 'BEGIN PERFORM setseed(0.9); END'", Owner}, {"UPDATE pg_settings SET setting = 7000 WHERE name = 'work_mem'", Owner},
}

// traces are what can be read of a session, each with what a verdict must say if it changes.
var traces = []struct {
	name, sql string
	allowed   func(v *Verdict, now string) bool
}{
	{"settings", "SELECT string_agg(lower(name), ' ') FROM pg_settings WHERE source = 'session' AND name NOT LIKE 'transaction%'", func(v *Verdict, now string) bool {
		return v.Kinds.Has(AnySetting) || v.Kinds.Has(Settings) && slices.Contains(v.Settings, now)
	}},
	{"role", "current_setting('role')", func(v *Verdict, _ string) bool { return slices.Contains(v.Settings, "role") }},
	{"custom setting", "coalesce(current_setting('app.x', true), 'absent')", func(v *Verdict, now string) bool {
		return slices.Contains(v.Settings, "app.x") || now == "" && slices.Contains(v.Locals, "app.x")
	}},
	{"locks", "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()", has(Locks)},
	{"channels", "SELECT count(*) FROM pg_listening_channels()", has(Channels)},
	{"cursors", "SELECT count(*) FROM pg_cursors WHERE is_holdable", has(Cursors)},
	{"statements", "SELECT count(*) FROM pg_prepared_statements", has(Statements)},
	{"temporary schema", "pg_my_temp_schema()", has(Temporary)},
	{"sequence", "has_drawn()", func(v *Verdict, _ string) bool {
		return v.Kinds.Has(DrawsAny) || v.Kinds.Has(Draws) && len(v.Sequences) > 0
	}},
	{"seed", "random()", has(0)},
}

func has(kinds Kinds) func(*Verdict, string) bool {
	return func(v *Verdict, _ string) bool { return v.Kinds.Has(kinds) }
}

type generator struct {
	*rig
	random *rand.Rand
	names  int
	hidden bool
	script []string
}

func (g *generator) wrap(routes []route, inner string) string {
	r := routes[g.random.IntN(len(routes))]
	g.names++
	cut := g.random.IntN(len(inner))
	operator := strings.NewReplacer("0", "#", "1", "@").Replace(fmt.Sprintf("1%b", g.names))
	fill := strings.NewReplacer("{x}", inner, "{q}", sqltext.QuoteLiteral(inner), "{a}", sqltext.QuoteLiteral(inner[:cut]), "{b}", sqltext.QuoteLiteral(inner[cut:]),
		"{n}", fmt.Sprint("n", g.names), "{o}", operator)
	g.define(fill.Replace(r.setup))
	g.hidden = g.hidden || r.hidden
	return fill.Replace(r.use)
}

func (g *generator) define(sql string) {
	g.script = append(g.script, sql)
	g.exec(sql)
	g.exec("DISCARD ALL") // a literal of a domain runs its check at once
}

// statement wraps an expression at random.
func (g *generator) statement(expression string) string {
	for g.random.IntN(3) > 0 && len(g.script) < 6 {
		if g.random.IntN(2) == 0 {
			expression = g.wrap(wrappers, expression)
		} else {
			expression = g.wrap(callers, g.wrap(runners, expression))
		}
	}
	if g.random.IntN(2) == 0 {
		return g.wrap(runners, expression)
	}
	forms := []string{"SELECT %s", "EXPLAIN ANALYZE SELECT %s", "BEGIN; DECLARE c CURSOR FOR VALUES (%s); FETCH c; COMMIT"}
	return fmt.Sprintf(forms[g.random.IntN(len(forms))], expression)
}

// The server runs each generated statement. What it then shows of the session must be in the verdict. Half of the payloads
// come by DDL after a first proof, which a Refresh must notice.
func TestGeneratedCode(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		g := generator{random: rand.New(rand.NewPCG(*generatedSeed, 0))}
		levels, changes := map[Level]int{}, map[string]int{}
		for i := range *generatedCount {
			if i%200 == 0 {
				g.rig = newRig(t, pg, `CREATE TABLE drawn (id serial);
DO $$BEGIN CREATE ROLE twin SUPERUSER; EXCEPTION WHEN duplicate_object THEN END$$;
CREATE FUNCTION has_drawn() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN lastval() > 0; EXCEPTION WHEN OTHERS THEN RETURN false; END'`)
			}
			g.hidden, g.script = false, nil
			payload := payloads[g.random.IntN(len(payloads))]
			sql, v := g.generate(payload.sql)
			levels[v.Level]++
			if v.Level != payload.level && !g.hidden {
				t.Errorf("seed %d: %s, not %s:\n%s;\n%s", *generatedSeed, describe(v), payload.level, strings.Join(g.script, ";\n"), sql)
			}
			for _, trace := range g.run(sql, v) {
				changes[trace]++
			}
		}
		t.Log(levels, changes)
		for _, trace := range traces {
			if changes[trace.name] == 0 && trace.name != "statements" {
				t.Errorf("no statement has changed the %s", trace.name)
			}
		}
	})
}

func (g *generator) generate(payload string) (string, *Verdict) {
	expression := g.wrap(callers, payload)
	prove := func(sql string) []*Verdict {
		verdicts := []*Verdict{g.prove(sql)}
		_, err := g.Refresh(g.ask, Now(), verdicts)
		harness.Must(g.t, err)
		return verdicts
	}
	if g.random.IntN(2) == 0 {
		sql := g.statement(expression)
		return sql, prove(sql)[0]
	}
	leaf := fmt.Sprint("leaf", g.names)
	g.define("CREATE FUNCTION " + leaf + "() RETURNS bool RETURN true")
	sql := g.statement(leaf + "()")
	verdicts := prove(sql)
	g.define("CREATE OR REPLACE FUNCTION " + leaf + "() RETURNS bool RETURN " + expression)
	changed, err := g.Refresh(g.ask, Now(), verdicts)
	if harness.Must(g.t, err); !changed && verdicts[0].Level != Owner {
		g.t.Errorf("seed %d: no change is seen:\n%s;\n%s", *generatedSeed, strings.Join(g.script, ";\n"), sql)
	}
	return sql, verdicts[0]
}

// run runs a statement in a new session, and returns the traces that it has changed.
func (g *generator) run(sql string, v *Verdict) (changed []string) {
	conn, ctx := g.target.Pgx(g.t).PgConn(), context.Background()
	defer conn.Close(ctx)
	var columns []string
	for _, trace := range traces {
		columns = append(columns, "("+trace.sql+")")
	}
	read := "SELECT " + strings.Join(columns, ", ")
	before, err := conn.Exec(ctx, "SELECT setseed(0.1); "+read+"; SELECT setseed(0.1)").ReadAll()
	harness.Must(g.t, err)
	if _, err := conn.Exec(ctx, sql).ReadAll(); err != nil { // as VALIDATE CONSTRAINT does under SET ROLE
		_, err = conn.Exec(ctx, "ROLLBACK").ReadAll()
		harness.Must(g.t, err)
	}
	after, err := conn.Exec(ctx, read).ReadAll()
	harness.Must(g.t, err)
	for i, trace := range traces {
		if now := string(after[0].Rows[0][i]); now != string(before[1].Rows[0][i]) {
			if changed = append(changed, trace.name); v.Level != Owner && !trace.allowed(v, now) {
				g.t.Errorf("seed %d: %s, yet the %s became %q:\n%s;\n%s", *generatedSeed, describe(v), trace.name, now, strings.Join(g.script, ";\n"), sql)
			}
		}
	}
	return changed
}
