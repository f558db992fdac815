package plain

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each of these would take hours, or all memory, if work were not bounded. What is too large must make an Owner.
func TestHugeTextsEnd(t *testing.T) {
	const n = 100_000
	repeat := strings.Repeat
	block := func(variables, body string) string { return "DO $$DECLARE " + variables + " BEGIN " + body + " END$$" }
	for name, c := range map[string]struct {
		sql    string
		proved bool
	}{
		"rows":             {"INSERT INTO t VALUES " + repeat("(1, now(), lower('a')), ", n) + "(1)", true},
		"statements":       {repeat("SET LOCAL ROLE r; UPDATE t SET a = 1; ", n), true},
		"sum":              {"SELECT " + repeat("a + ", n) + "1", true},
		"columns":          {"CREATE TABLE t (" + repeat("a int GENERATED ALWAYS AS (1) STORED, ", n) + ")", true},
		"languages":        {"CREATE FUNCTION f() " + repeat("LANGUAGE sql ", n), true},
		"name":             {"SELECT " + repeat("a.", n) + "a", true},
		"brackets":         {"SELECT " + repeat("f(", n), false},
		"explains":         {repeat("EXPLAIN ", n), false},
		"blocks":           {block("", repeat("BEGIN ", n)), false},
		"loops":            {block("c text := '';", repeat("LOOP c := 'a' || c; ", 50)+repeat("END LOOP; ", 50)), false},
		"doubling":         {block("c text := 'SELECT 1 ';", repeat("c := c || c; ", 100)+"EXECUTE c;"), false},
		"branches":         {block("c text := 'SELECT 1';", repeat("IF x THEN c := c || ', a'; ELSE c := c || ', b'; END IF; ", 1000)+"EXECUTE c;"), false},
		"nested calls":     {block("", "EXECUTE "+repeat("format(", 900)+"'SELECT 1'"+repeat(")", 900)+";"), false},
		"specifiers":       {block("", "EXECUTE format('SELECT "+repeat("%1$L", n/2)+"', 'a');"), false},
		"joins":            {block("c text := '"+repeat(" ", n)+"';", "EXECUTE c"+repeat("||''", n/4)+";"), false},
		"cases":            {block("", "EXECUTE CASE "+repeat("WHEN a THEN 'SELECT 1' ", n)+"END;"), false},
		"blocks in a text": {repeat(block("c text := 'SELECT 1 ';", repeat("c := c || c; ", 14)), 2000), false},
	} {
		t.Run(name, func(t *testing.T) {
			if f := scan(c.sql); (f.why == "") != c.proved {
				t.Errorf("%q", f.why)
			}
		})
	}
}

// It is not parallel, since it counts the whole process's bytes.
func TestScanAllocatesInProportionToItsText(t *testing.T) {
	const n, perByte = 400_000, 30
	repeat := strings.Repeat
	for name, sql := range map[string]string{
		"arguments":    "SELECT greatest(" + repeat("1,", n) + "1)",
		"nested calls": "SELECT " + repeat("abs(", n) + "1" + repeat(")", n),
		"values":       "SET search_path = " + repeat("a,", n) + "a",
		"specifiers":   "DO $$DECLARE x text := '" + repeat("a", n/4) + "'; BEGIN EXECUTE format('" + repeat("%1$L", n/100) + "', x); END$$",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		scan(sql)
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > uint64(perByte*len(sql)) {
			t.Errorf("%s: %d bytes for a text of %d", name, after.TotalAlloc-before.TotalAlloc, len(sql))
		}
	}
}

// Each trigger may alter any table, and so leads to all the others.
func TestTriggersThatAlterAnyTableAreProved(t *testing.T) {
	r := newRig(t, harness.Newest(t))
	for i := range 40 {
		r.exec(fmt.Sprintf(`CREATE TABLE log%[1]d (region text); CREATE FUNCTION route%[1]d() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			EXECUTE format('CREATE TABLE %%I () INHERITS (log%[1]d); ALTER TABLE %%1$I OWNER TO postgres', NEW.region); RETURN NULL; END$$;
			CREATE TRIGGER route BEFORE INSERT ON log%[1]d FOR EACH ROW EXECUTE FUNCTION route%[1]d()`, i))
	}
	if v := r.prove("INSERT INTO log0 VALUES ('eu')"); v.Level != Listed || v.Kinds.Has(Latent) {
		t.Error(describe(v), v.Cause)
	}
}

func TestDatabasesShareNoVerdict(t *testing.T) {
	var rigs []*rig
	for _, body := range []string{"NULL", "setseed(0)::text"} {
		rigs = append(rigs, newRig(t, harness.Newest(t), "CREATE FUNCTION f() RETURNS text RETURN "+body))
	}
	for i, want := range []Level{Plain, Owner, Plain, Owner} {
		if v := rigs[i%2].prove("SELECT f()"); v.Level != want {
			t.Errorf("database %d: %s", i%2, describe(v))
		}
	}
}
