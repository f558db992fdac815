package sqltext

import (
	"fmt"
	"testing"
)

func TestReplaceClock(t *testing.T) {
	for _, c := range []struct {
		sql, want string
		n         int
	}{
		{`now() - pg_catalog.statement_timestamp ( ) < "pg_catalog"."now"() - CURRENT_TIMESTAMP`, `(T) - (T) < (T) - (T)`, 4},
		{`f(CURRENT_TIMESTAMP(3), localtimestamp, LOCALTIME(0))`, `f(((T)::pg_catalog.timestamptz(3)), ((T)::pg_catalog.timestamp), ((T)::pg_catalog.time(0)))`, 3},
		{`current_date + current_time`, `((T)::pg_catalog.date) + ((T)::pg_catalog.timetz)`, 2},
		{`f(now, t.current_date, "localtime", s.now(), now(1), 'now()', clock_timestamp()) as current_time`, ``, 0},
	} {
		if c.n == 0 {
			c.want = c.sql
		}
		if got, n := ReplaceClock(c.sql, "(T)"); got != c.want || n != c.n {
			t.Errorf("%s:\n got %s, %d\nwant %s, %d", c.sql, got, n, c.want, c.n)
		}
	}
}

func TestReplaceParams(t *testing.T) {
	got := ReplaceParams(`$1::text || '$2' || "$3" || a$4 || $10`, func(n int) string { return fmt.Sprint("p", n) })
	if want := `p1::text || '$2' || "$3" || a$4 || p10`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
