package sqltext

import "testing"

func TestRedactShowsNoValue(t *testing.T) {
	standard := Dialect{StandardStrings: true, UTF8: true}
	for _, c := range []struct {
		sql                 string
		dialect             Dialect
		statement, comments string
	}{
		{"insert into t values ($1) on conflict (k) do update set a = 'secret', b = 42", standard, "insert into t values ($1) on conflict (k) do update set a = ?, b = ?", ""},
		{"-- name: Add\nINSERT INTO t\n  VALUES ($x$secret$x$, x'ff') /*traceparent='00-1'*/", standard, "INSERT INTO t VALUES (?, ?)", "-- name: Add /*traceparent='00-1'*/"},
		{"SELECT '/* secret */', a/**/b", standard, "SELECT ?, a b", "/**/"},
		{`SELECT 'a\' secret'`, Dialect{}, "SELECT ?", ""},
		{"SELECT 'cut short secre", standard, "SELECT ?", ""},
		{"", standard, "", ""},
	} {
		if statement, comments := Redact([]byte(c.sql), c.dialect); statement != c.statement || comments != c.comments {
			t.Errorf("%q: got %q and %q", c.sql, statement, comments)
		}
	}
}
