package replication

import "testing"

func TestKindOf(t *testing.T) {
	for want, texts := range map[kind][]string{
		inert: {"", "START_REPLICATION SLOT s LOGICAL 0/0 (a 'b;\\')", "SET a = 1;; SET b = 2;", "BEGIN READ ONLY; SET a = 1", "DECLARE c CURSOR FOR SELECT 1"},
		reads: {
			"SELECT 'a;b'", "SET a = 1; SELECT 1", "/* ; */ WITH s AS (SELECT 1) TABLE s", "FETCH c", `SELECT E'\n';`,
			"COPY hold TO STDOUT", "WITH hold AS (SELECT prepared, nextval, insert FROM setval) TABLE hold",
		},
		writes: {
			"SELECT 1; DELETE FROM t", "SELECT f(); COMMIT", "COMMIT PREPARED 'a'", "DECLARE c CURSOR WITH HOLD FOR SELECT f()",
			"WITH s AS (INSERT INTO t DEFAULT VALUES ON CONFLICT DO NOTHING) SELECT", `SELECT 'a\''; DELETE FROM t; --'`, "DO ''", "SELECT setval('s', 1)",
			"ROLLBACK /* */ PREPARED 'a'", "SET a = 1; DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT f()", "SELECT pg_catalog.nextval ('s')", "SELECT 'a",
		},
	} {
		for _, text := range texts {
			if got := kindOf([]byte(text + "\x00")); got != want {
				t.Errorf("%s: got kind %d, want %d", text, got, want)
			}
		}
	}
}
