package plain

import "testing"

// tellingLiterals has some of each kind that the judge of late times tells apart, and their neighbours.
var tellingLiterals = []string{
	"0", "00", "1", "5", "6", "06", "7", "59", "60", "99", "100", "999", "1000", "86400", "0.5", "1.5", "1e3", "1_000",
	"''", "'a'", "'a7'", "'0'", "'00:00'", "'now'", "'{now}'", `'n\ow'`, "'no'\n'w'", "'epoch'", "'second'", "'minute'", "'1 day'", "'1 ms'",
	"'5 ms'", "'5 s'", "'-5 s'", "'60'", "'1000'", "'YYYY-MM'", "'HH24:MI:SS'", "'" + anyText + "'", "E'a'", "$$a$$",
}

// checkDulled has each of those take the place of each literal of a text.
func checkDulled(t testing.TB, v *Verdict, sql string, params [][]byte) {
	isSafe := func(sql []byte) bool {
		return newLateJudge(v, false).risk(standard, []Text{{SQL: sql, Values: params}}) == nil
	}
	for c := newCursor([]byte(sql), standard); !c.done() && v.Kinds.Has(Writes|Unseen); c.advance() {
		for i := 0; i < len(tellingLiterals) && isLiteral(c.tok); i++ {
			text := []byte(sql[:c.tok.Start] + " " + tellingLiterals[i] + " " + sql[c.tok.End:])
			if dull := dulled(text, standard); dull != nil && isSafe(dull) != isSafe(text) {
				t.Errorf("these are not judged alike:\n%s\n%s", text, dull)
			}
		}
	}
}

func TestTextsThatDifferInDullLiteralsShareAJudgement(t *testing.T) {
	for sql, want := range map[string]string{
		"UPDATE t SET n = n + -4711, s = 'note 7' WHERE k = 42":          "UPDATE t SET n = n + -1000, s = 'x1' WHERE k = 1",
		"BEGIN; INSERT INTO t VALUES (512, 'a', 'now', 6, 0); DO 'NULL'": "BEGIN; INSERT INTO t VALUES (60, 'x', 'now', 6, 0); DO 'NULL'",
		"INSERT INTO t VALUES ($1, localtimestamp(6))":                   "",
	} {
		if got := dulled([]byte(sql), standard); string(got) != want {
			t.Errorf("%s\nbecomes %s", sql, got)
		}
	}
}
