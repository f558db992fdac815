package form

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

var standard = sqltext.Dialect{StandardStrings: true, UTF8: true}

func TestLiftTakesOnlyWholeOperands(t *testing.T) {
	const head = "SELECT a = 1 FROM t WHERE "
	for condition, want := range map[string]string{
		"a = 1":                               `a = $1 [23] ["1"]`,
		"a>=2147483648 AND b<>''":             `a>=$1 AND b<>$2 [20 0] ["2147483648" ""]`,
		"a IN (1, 'it''s') ORDER BY 1, 2":     `a IN ($1, $2) ORDER BY 1, 2 [23 0] ["1" "it's"]`,
		"a = ANY ('{1}') LIMIT 3":             `a = ANY ($1) LIMIT 3 [0] ["{1}"]`,
		"a BETWEEN 1 AND 2 AND 't'":           `a BETWEEN $1 AND $2 AND 't' [23 23] ["1" "2"]`,
		"a = 'x'::uuid;":                      `a = $1::uuid; [0] ["x"]`,
		"a IN (SELECT 1, 2) OR a IN (f(1))":   "",
		"(a, b) IN ((1, 2), (3, 4))":          "",
		"a = '1'::interval year":              "",
		"a = 'x'::varchar(1)":                 "",
		"a = 'x' COLLATE c":                   "",
		"a = date 'x' OR a = N'x' OR a = E''": "",
		`a = '\'`:                             "",
		"a = 1 + 1 OR a = -1 OR a = 1::text":  "",
		"a = 1.0 OR a = 1_0 OR a = 0x1":       "",
		"a = 9223372036854775808":             "",
		"f(a => 1)":                           "",
	} {
		var k Key
		if !k.Lift([]byte(head+condition), standard) {
			t.Fatalf("%s cannot be read", condition)
		}
		if want == "" {
			want = condition + " [] []"
		}
		f := New(k.Bytes, standard)
		squeeze := func(text string) []byte { return bytes.ReplaceAll([]byte(text), []byte(" "), nil) }
		if got := fmt.Sprintf("%s %v %q", f.SQL, f.Types, k.Values); !bytes.Equal(squeeze(got), squeeze(head+want)) || !f.Generic {
			t.Errorf("%s gives %s, and generic is %t", condition, got, f.Generic)
		}
	}
	if k := new(Key); k.Lift([]byte("SELECT $1"), standard) || k.Lift([]byte("SELECT 'open"), standard) {
		t.Error("a Query that the server would refuse is lifted")
	}
}

func TestLiftLeavesWhatTheServerMatchesBySpelling(t *testing.T) {
	for sql, want := range map[string]string{ // the lifted values
		"SELECT a = 1, b FROM t WHERE c = 2 GROUP BY ROLLUP (a = 1, b) HAVING a = 1 ORDER BY a = 1":       "[2]",
		"SELECT count(*) FILTER (WHERE a = 1), (SELECT b FROM u WHERE c = 2) FROM t WHERE d = 3":          "[3]",
		"SELECT a FROM t WHERE b = 1 UNION SELECT c = 2, d FROM u WHERE e = 3 GROUP BY CUBE (c = 2, d)":   "[1 3]",
		"WITH w AS (SELECT a = 1, b FROM t WHERE c = 2) SELECT * FROM (SELECT * FROM w WHERE b = 3) s":    "[2 3]",
		"SELECT a FROM t WHERE b IN (SELECT c = 1, d FROM u WHERE e = 2 GROUP BY c = 1, d) AND f = 3":     "[2 3]",
		"SELECT a AS where, b = 1, t.where, c = 2, d IS DISTINCT FROM (SELECT e WHERE f = 3) FROM t":      "[]",
		"SELECT DISTINCT ON (a = 1, b) extract(day FROM (SELECT c WHERE d = 2)) FROM t ORDER BY a = 1, b": "[]",
	} {
		var k Key
		if k.Lift([]byte(sql), standard); fmt.Sprintf("%s", k.Values) != want {
			t.Errorf("%s: lifts %s, not %s", sql, k.Values, want)
		}
	}
}

func TestTextDecidesHowAFormRides(t *testing.T) {
	const generic, custom, never = "generic", "custom", "never"
	for sql, want := range map[string]string{
		"SELECT * FROM t WHERE a = $1 AND b IN ($2, $3) LIMIT $4 OFFSET $5":                generic,
		"SELECT * FROM t WHERE a = $1::uuid":                                               generic,
		"SELECT * FROM t WHERE b = $1 AND a = $1::uuid":                                    custom,
		"SELECT * FROM t JOIN u ON (u.a = $1) WHERE NOT (lower(b) = $2 OR (c = ANY ($3)))": generic,
		"SELECT * FROM t WHERE EXISTS (SELECT FROM u WHERE a = $1) IS TRUE":                generic,
		"SELECT 1 / (0 = $1)::int FROM t":                                                  custom,
		"SELECT * FROM t WHERE ((a = $1))::int / 0 = b":                                    custom,
		"SELECT * FROM t WHERE 1 / int4(b AND a = $1) = b":                                 custom,
		"SELECT * FROM t WHERE 1 / CASE WHEN a = $1 AND b THEN 0 END = b":                  custom,
		"SELECT 1 / $1 FROM t":                                                             custom,
		"SELECT * FROM t WHERE a ~ $1":                                                     custom,
		"SELECT * FROM t WHERE a = $1 / 0":                                                 custom,
		"SELECT * FROM t FOR NO KEY UPDATE":                                                never,
		"SELECT * FROM t; SELECT * FROM t":                                                 never,
		"SELECT 1":                                                                         never,
		"WITH d AS (DELETE FROM t RETURNING a) TABLE d":                                    never,
		"SELECT * FROM t WHERE a < date 'today'":                                           never,
	} {
		var k Key
		k.Set([]byte(sql), nil)
		got := custom
		if f := New(k.Bytes, standard); f.Obstacle != "" {
			got = never
		} else if f.Generic {
			got = generic
		}
		if got != want {
			t.Errorf("%s: %s, not %s", sql, got, want)
		}
	}
}

func TestStandingForgivesRareMishapsAndNotRepeatedOnes(t *testing.T) {
	var s Standing
	now := plain.Moment(time.Hour)
	pass := func() {
		t.Helper()
		if s.Welcome() || !s.Try(now) || s.Try(now) {
			t.Fatal("want one read on trial")
		}
		s.Pass()
	}
	strike := func() { now += 2; s.Strike(Slow, now-1, now) }
	pass()
	strike()
	s.Strike(Slow, now-1, now) // of a convoy that was under way too
	s.Rode(int(amends[Slow]))
	if strike(); !s.Welcome() {
		t.Fatal("it rests after mishaps that it has made up for")
	}
	for rest := shortestRest; rest < 4*longestRest; rest *= 2 {
		strike()
		if now += plain.Moment(min(rest, longestRest)); s.Try(now-1) || !s.Rests(now-1) {
			t.Fatalf("it does not rest for %v", rest)
		}
		pass()
	}
}

func TestCostIgnoresAStallButFollowsATrend(t *testing.T) {
	var s Standing
	for _, c := range []struct{ sample, want time.Duration }{{10, 10}, {900, 10}, {12, 10}, {900, 12}, {900, 12}, {900, 900}, {11, 11}} {
		if s.Sample(c.sample); s.Cost() != c.want {
			t.Fatalf("after %v the cost is %v, not %v", c.sample, s.Cost(), c.want)
		}
	}
}
