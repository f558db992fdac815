package plain

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// after returns the verdict on a statement once some DDL has run.
func (r *rig) after(ddl, sql string) *Verdict {
	r.t.Helper()
	r.exec(ddl)
	r.Prover = Prover{}
	return r.prove(sql)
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
