package plain

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const steadyTables = `CREATE TABLE t (k int PRIMARY KEY, v text, at timestamptz); CREATE TABLE log (id bigserial, k int);
CREATE FUNCTION g() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := now(); RETURN NEW; END'`

// after returns the verdict on a statement once some DDL has run.
func (r *rig) after(ddl, sql string) *Verdict {
	r.t.Helper()
	r.exec(ddl)
	r.Prover = Prover{}
	return r.prove(sql)
}

func TestSteadyCalls(t *testing.T) {
	r := newRig(t, harness.Newest(t), steadyTables)
	const variables = "DECLARE n bigint; s text; r record; w t%ROWTYPE; BEGIN "
	for body, want := range map[string]bool{
		"SELECT k INTO n FROM t WHERE k = a; INSERT INTO log (k) VALUES (n) RETURNING id INTO n; RETURN n": true,
		"UPDATE t SET v = (SELECT max(v) FROM t) RETURNING k, v INTO n, s; RETURN 1":                       true,
		"SELECT * INTO w FROM t; SELECT k + 1 INTO r FROM t; SELECT v INTO STRICT n FROM t; RETURN NULL":   true,
		"IF a < 0 THEN RAISE EXCEPTION 'bad %', a USING ERRCODE = '22000'; END IF; RETURN a":               true,
		"WITH d AS (DELETE FROM t RETURNING k) INSERT INTO log (k) TABLE d; RETURN a":                      true,

		"WITH d AS (DELETE FROM t RETURNING k) INSERT INTO log (k) TABLE d RETURNING k INTO s; RETURN a": false,
		"IF a < 0 THEN RAISE EXCEPTION 'bad %', (SELECT v FROM t); END IF; RETURN a":                     false,
		"IF a < 0 THEN RAISE NOTICE 'bad'; PERFORM FROM t; END IF; RETURN a":                             false,
		"IF a < 0 THEN RAISE 'bad'; ELSIF a = 0 THEN PERFORM FROM t; END IF; RETURN a":                   false,
		"IF a < 0 THEN RETURN 0; END IF; PERFORM FROM t; RETURN a":                                       false,
		"FOR i IN 1..a LOOP PERFORM FROM t; END LOOP; RETURN a":                                          false,
		"RETURN a; EXCEPTION WHEN others THEN PERFORM FROM t; RETURN a":                                  false,
		"PERFORM g() FROM t; RETURN a":                                                                   false,
		"PERFORM f(k) FROM t; RETURN a":                                                                  false,
		"SELECT v INTO n FROM t; RETURN n":                                                               false,
		"SELECT k INTO n FROM (SELECT v AS k FROM t) t; RETURN n":                                        false,
		"SELECT k INTO n FROM t x (v, k); RETURN n":                                                      false,
		"RETURN s": false,
	} {
		ddl := "CREATE OR REPLACE FUNCTION f(a int) RETURNS int LANGUAGE plpgsql AS $$" + variables + body + "; END$$"
		if v := r.after(ddl, "SELECT f($1)"); v.Steady != want || v.Level != Plain {
			t.Errorf("%s: %s, steady %v", body, describe(v), v.Steady)
		}
	}
	const body = " RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';"
	r.exec("CREATE FUNCTION exact(int)" + body + "ALTER FUNCTION exact STRICT; CREATE FUNCTION poly(anyelement)" + body +
		"CREATE FUNCTION two(int)" + body + "CREATE FUNCTION two(numeric)" + body)
	for sql, want := range map[string]bool{
		"SELECT g() AS n;": true, "SELECT * FROM public.g()": true,
		"SELECT g() FROM t": false, "SELECT CASE WHEN $1 THEN g() END": false, "SELECT g() WHERE $1 UNION SELECT 1": false,
		"SELECT exact($1)": false, "SELECT poly(1)": false, "SELECT two(1)": false,
	} {
		if v := r.prove(sql); v.Steady != want {
			t.Errorf("%s: steady %v", sql, v.Steady)
		}
	}
}

func TestSteadyTriggers(t *testing.T) {
	r := newRig(t, harness.Newest(t), steadyTables, `CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
IF TG_OP = 'DELETE' THEN INSERT INTO log (k) VALUES (OLD.k); ELSE INSERT INTO log (k) VALUES (NEW.k); END IF; RETURN NULL; END$$`)
	const update, touch = "UPDATE t SET v = $1", " EXECUTE FUNCTION touch()"
	for _, c := range []struct {
		ddl, sql string
		want     bool
	}{
		{"TRIGGER x BEFORE UPDATE ON t FOR EACH ROW" + touch, update, true},
		{"TRIGGER x AFTER INSERT OR DELETE ON t FOR EACH ROW EXECUTE FUNCTION audit()", "DELETE FROM t", true},
		{"TRIGGER x BEFORE UPDATE ON t FOR EACH ROW" + touch, "INSERT INTO t VALUES (1) ON CONFLICT (k) DO UPDATE SET v = ''", false},
		{"TRIGGER x BEFORE UPDATE ON t FOR EACH ROW" + touch, "WITH u AS (" + update + ") SELECT 1", false},
		{"TRIGGER x BEFORE UPDATE ON t FOR EACH ROW" + touch, update + " WHERE k = 1 OR k = g()", false},
		{"TRIGGER x BEFORE UPDATE ON t FOR EACH ROW WHEN (NEW.k = 1)" + touch, update, false},
		{"TRIGGER x BEFORE UPDATE OF k ON t FOR EACH ROW" + touch, update, false},
		{"CONSTRAINT TRIGGER x AFTER UPDATE ON t DEFERRABLE FOR EACH ROW" + touch, update, false},
		{"TRIGGER x BEFORE UPDATE ON t FOR EACH ROW" + touch + "; CREATE TABLE child () INHERITS (t)", update, false},
	} {
		if v := r.after("DROP TRIGGER IF EXISTS x ON t; CREATE "+c.ddl, c.sql); v.Steady != c.want {
			t.Errorf("%s; %s: steady %v", c.ddl, c.sql, v.Steady)
		}
	}
}

// The server's own count of calls shows that a function which is not counted as code has not run.
func TestInlinedPartOfAnIndexIsNoCode(t *testing.T) {
	r := newRig(t, harness.Newest(t), "CREATE TYPE state AS ENUM ('new', 'done'); CREATE TABLE jobs (k int, mask bit(2), state state)")
	r.exec("SET track_functions = 'all'")
	const insert = "INSERT INTO jobs VALUES (1, '11', 'new') ON CONFLICT (k) WHERE has(mask, state) DO NOTHING"
	for _, c := range []struct {
		body, sql string
		runs      bool
	}{
		{"AS $$SELECT CASE s WHEN 'new' THEN get_bit(m, 1) ELSE 0 END = 1;$$", insert, false},
		{"STRICT AS $$SELECT CASE s WHEN 'new' THEN get_bit(m, 1) ELSE 0 END = 1$$", insert, true},
		{"AS $$SELECT s::text = 'new'$$", insert, true},
		{"AS $$SELECT count(s) = 1$$", insert, true},
		{"AS $$SELECT (SELECT s = 'new')$$", insert, true},
		{"AS $$SELECT m = m$$", insert + " RETURNING has(random()::int::bit(2), state)", true},
	} {
		v := r.after("DROP FUNCTION IF EXISTS has CASCADE; TRUNCATE jobs; CREATE FUNCTION has(m bit, s state) RETURNS bool LANGUAGE sql IMMUTABLE "+c.body+
			"; CREATE UNIQUE INDEX ON jobs (k) WHERE has(mask, state)", c.sql)
		results, err := r.conn.PgConn().Exec(t.Context(), c.sql+"; SELECT pg_stat_get_xact_function_calls('has'::regproc)").ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		if called := results[1].Rows[0][0] != nil; called != c.runs || v.Kinds.Has(RunsCode) != c.runs {
			t.Errorf("%s: %s, called %v", c.body, describe(v), called)
		}
	}
}
