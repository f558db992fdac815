package sqltext

import "testing"

func TestSpellOutStar(t *testing.T) {
	for sql, want := range map[string]string{
		"INSERT INTO t VALUES ($1 * 2) RETURNING *":       `INSERT INTO t VALUES ($1 * 2) RETURNING "a", "b""c"`,
		"insert into s.returning values (1) returning*; ": `insert into s.returning values (1) returning"a", "b""c"`,
		"INSERT INTO t VALUES (1) RETURNING * -- all":     `INSERT INTO t VALUES (1) RETURNING "a", "b""c"`,
		"INSERT INTO t VALUES (1) RETURNING *, a":         "",
		"INSERT INTO t VALUES (1) RETURNING t.*":          "",
		"INSERT INTO t VALUES (1) -- RETURNING *":         "",
		"INSERT INTO t VALUES ('RETURNING *":              "",
		"INSERT INTO t VALUES (1); TABLE t RETURNING *":   "",
		"UPDATE t SET a = 1 FROM u RETURNING *":           "",
	} {
		if got := SpellOutStar([]byte(sql), Dialect{StandardStrings: true, UTF8: true}, []string{"a", `b"c`}); string(got) != want {
			t.Errorf("%s gives %q, want %q", sql, got, want)
		}
	}
}
