package plain

import (
	"strings"
	"testing"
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
