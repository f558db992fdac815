package sqltext

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

var standard = Dialect{StandardStrings: true, UTF8: true}

// show prints literals as type:value, with no type for unknown.
func show(literals []Literal) string {
	var parts []string
	for _, lit := range literals {
		part := string(lit.Value)
		if lit.Value == nil {
			part = "<null>"
		}
		if lit.Type != 0 {
			part = fmt.Sprintf("%d:%s", lit.Type, part)
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, "|")
}

// liftedRows are the insides of VALUES (..), what Lift makes of them, and their literals.
var liftedRows = []struct{ row, text, literals string }{
	{`'a', '', 'it''s', NULL, DEFAULT`, `$1, $2, $3, $4, default`, `a||it's|<null>`},
	{`E'a\nb\\\x41\101\u00e9', $$a'b$$, $x$ $$ $x$`, `$1, $2, $3`, "a\nb\\AAé|a'b| $$ "},
	{"'a' -- c\n 'b', U&'\\00e9\\+01F600', U&'!0041' UESCAPE '!'", `$1, $2, $3`, `ab|é😀|A`},
	{`N'a', B'101', X'fF', true, FALSE`, `$1::pg_catalog.bpchar, $2, $3, $4, $5`, `a|1560:b101|1560:xfF|16:t|16:f`},
	{`007, 1e3, 2.5, -0.0, -0, .5, 1e+30`, `$1, $2, $3, $4, $5, $6, $7`, `23:7|1700:1e3|1700:2.5|1700:-0.0|23:0|1700:.5|1700:1e+30`},
	{`2147483647, 2147483648,  -2147483648, - 2147483649`, `$1, $2, $3, $4`, `23:2147483647|20:2147483648|23:-2147483648|20:-2147483649`},
	{`9223372036854775807, 9223372036854775808, -9223372036854775808, -9223372036854775809`, `$1, $2, $3, $4`,
		`20:9223372036854775807|1700:9223372036854775808|20:-9223372036854775808|1700:-9223372036854775809`},
	{`7/2, 1-2, 1 - -2, -2^2, -5::text, (-5)::text, +5`, `$1 / $2, $3 - $4, $5 - $6, $7 ^ $8, - $9::text, ($10)::text, + $11`,
		`23:7|23:2|23:1|23:2|23:1|23:-2|23:-2|23:2|23:5|23:-5|23:5`},
	{`'x'::timestamp with time zone - 1, $1 -1`, `$2::timestamp with time zone - $3, $1 - $4`, `x|23:1|23:1`},
	{`'a'::uuid::UUID, '\x00ff'::bytea, '{1,2}'::int2[], 'NaN'::float`, `$1::uuid::uuid, $2::bytea, $3::int2[], $4::float`, `a|\x00ff|{1,2}|NaN`},
	{`'a'::character varying (3), 1::numeric(5,2)[3], CAST('a' AS char(2))`, `$1::character varying(3), $2::numeric(5, 2)[3], cast($3 as char(2))`, `a|23:1|a`},
	{`date '2020-01-01', now() - INTERVAL '1 day', timestamp with time zone 'x'::date`, `$1::date, now() - $2::interval, $3::timestamp with time zone::date`, `2020-01-01|1 day|x`},
	{`now() AT TIME ZONE 'UTC', CURRENT_TIMESTAMP(3), 'now'`, `now() at time zone $1, current_timestamp(3), $2`, `UTC|now`},
	{`nextval('now_seq'::regclass), current_setting($$a.b$$, true)`, `nextval('now_seq'::regclass), current_setting('a.b', $1)`, `16:t`},
	{`ARRAY['a','b "c"\', 'NULL', 'it''s']`, `$1`, `1009:{"a","b \"c\"\\","NULL","it's"}`},
	{`ARRAY[1, -2], ARRAY[1,3000000000], ARRAY[3000000000,2.50,1], array[true]`, `$1, $2, $3, $4`, `1007:{1,-2}|1016:{1,3000000000}|1231:{3000000000,2.50,1}|1000:{t}`},
	{`ARRAY['a']::TEXT[], ARRAY[]::int[], ARRAY[1]::int8[]`, `$1::text[], $2::int[], $3::int8[]`, `{"a"}|{}|1007:{1}`},
	{`ARRAY['a'::uuid,'b'::uuid], ARRAY['a'::uuid]::UUID[]`, `$1::uuid[], $2::uuid[]::uuid[]`, `{"a","b"}|{"a"}`},
	{`ARRAY['a', NULL], ARRAY[1, '2'], ARRAY[[1],[2]]`, `array[$1, $2], array[$3, $4], array[[$5],[$6]]`, `a|<null>|23:1|2|23:1|23:2`},
	{`ARRAY['a']::dom, (ARRAY['a'])::date[], ARRAY[1,2.5]::text[]`, `array[$1]::dom, (array[$2])::date[], array[$3, $4]::text[]`, `a|a|23:1|1700:2.5`},
	{`E'it\'s', e'\'''\\\'', ARRAY[E'\'']`, `$1, $2, $3`, `it's|''\'|1009:{"'"}`},
	{`0xfF, 0O17, 0b_1_0, 1_000, 0_7, 1_0.0_1e1_0, -0x0`, `$1, $2, $3, $4, $5, $6, $7`, `23:255|23:15|23:2|23:1000|23:7|1700:10.01e10|23:0`},
	{`-0x80000000, 0x80000000, 0xffffffffffffffff, ARRAY[0x1,-0x2,3_0]`, `$1, $2, $3, $4`, `23:-2147483648|20:2147483648|1700:18446744073709551615|1007:{1,-2,30}`},
	{`CASE WHEN 1 IS NULL OR NOT true THEN -1 ELSE COALESCE(NULL, -2) END`, `case when $1 is null or not $2 then $3 else coalesce($4, $5) end`, `23:1|16:t|23:-1|<null>|23:-2`},
	{`'a', $2, 5, $1::jsonb`, `$3, $2, $4, $1::jsonb`, `a|23:5`},
}

func TestLiftRow(t *testing.T) {
	var l Lifted
	for _, c := range liftedRows {
		if err := l.Lift([]byte("INSERT INTO t VALUES ("+c.row+")"), standard, false); err != nil {
			t.Errorf("%s: %v", c.row, err)
			continue
		}
		if want := "insert into t values (" + c.text + ")"; string(l.Text) != want || show(l.Literals) != c.literals {
			t.Errorf("%s:\n got %s  %s\nwant %s  %s", c.row, l.Text, show(l.Literals), want, c.literals)
		}
		if _, err := ParseInsert(l.Text); err != nil {
			t.Errorf("%s: %v", l.Text, err)
		}
	}
}

// liftedStatements are whole statements, most in the style of a driver or a workflow engine.
var liftedStatements = []struct{ sql, text string }{
	{`INSERT INTO "history" ("seq", "kind") VALUES (1, 'a') RETURNING "history"."id", "history"."at"`,
		`insert into "history" ("seq", "kind") values ($1, $2) returning "history"."id", "history"."at"`},
	{`INSERT INTO "public"."h"("id","seq") VALUES (DEFAULT,$1) RETURNING *;`, `insert into "public"."h" ("id", "seq") values (default, $1) returning *`},
	{"-- name: Insert :exec\n/* a /* b */ */INSERT INTO h DEFAULT VALUES ; ;\n", `insert into h default values`},
	{`insert into h (a) overriding system value values ( '1' ) ON CONFLICT  DO NOTHING`, `insert into h (a) overriding system value values ($1) on conflict do nothing`},
	{`INSERT INTO values AS v (values) VALUES (1) RETURNING v.*`, `insert into values as v (values) values ($1) returning v.*`},
	{`INSERT INTO U&"\0061""" VALUES (1) RETURNING $$a\b$$, N'c', x'f'`, `insert into "a""" values ($1) returning $2, $3::pg_catalog.bpchar, $4`},
	{`INSERT INTO n (k, d, e) VALUES ($1, $2, $3) ON CONFLICT (k) DO UPDATE SET d=$4, e=$5`, `insert into n (k, d, e) values ($1, $2, $3) on conflict(k) do update set d = $4, e = $5`},
	{`INSERT INTO n (k, d, e) VALUES (1, '\x00'::bytea, 'p') ON CONFLICT (k) DO UPDATE SET d='\x00'::bytea, e = 'p' RETURNING 1`,
		`insert into n (k, d, e) values ($1, $2::bytea, $3) on conflict(k) do update set d = $4::bytea, e = $5 returning $6`},
	{`INSERT INTO n (k, d, e) VALUES (1, 1, 'p') ON CONFLICT (k) DO UPDATE SET k = 12, d = 1 + n.d, e = 'q' RETURNING 1, k = 1`,
		`insert into n (k, d, e) values ($1, $2, $3) on conflict(k) do update set k = $4, d = $5 + n.d, e = $6 returning $7, k = $8`},
	{`INSERT INTO n (k) VALUES (1) ON CONFLICT (lower(k), (a + 1)) WHERE live DO UPDATE SET at = CURRENT_TIMESTAMP + interval '1 h',
		n = CASE WHEN n.n IS NULL THEN 0 ELSE GREATEST(n.n, EXCLUDED.n) END WHERE (n.a, n.b) IS DISTINCT FROM (1, 2) AND n.s NOT IN ('a') RETURNING (xmax = 0) AS fresh`,
		`insert into n (k) values ($1) on conflict(lower(k), (a + 1)) where live do update set at = current_timestamp + $2::interval, ` +
			`n = case when n.n is null then $3 else greatest(n.n, excluded.n) end where(n.a, n.b) is distinct from($4, $5) and n.s not in($6) returning(xmax = $7) as fresh`},
	{`INSERT INTO n SELECT 1 AS null, 'a' b, 2 IS DISTINCT FROM -3 ON CONFLICT ((n.do + 1)) WHERE k = 'a' DO UPDATE SET zone = zone -1, a = ARRAY[1] WHERE n.true IS NOT TRUE RETURNING ARRAY[1]`,
		`insert into n select $1 as null, $2 b, $3 is distinct from $4 on conflict((n.do + 1)) where k = 'a' do update set zone = zone - $5, a = $6 where n.true is not true returning array[$7]`},
}

func TestLiftStatement(t *testing.T) {
	var l Lifted
	for _, c := range liftedStatements {
		if err := l.Lift([]byte(c.sql), standard, false); err != nil || string(l.Text) != c.text {
			t.Errorf("%s:\n got %s, %v\nwant %s", c.sql, l.Text, err, c.text)
		} else if _, err := ParseInsert(l.Text); err != nil {
			t.Errorf("%s: %v", l.Text, err)
		}
	}
}

var refusedByLift = []struct {
	sql  string
	want error
}{
	{``, ErrNotInsert},
	{`SELECT 1`, ErrNotInsert},
	{`WITH a AS (SELECT 1) INSERT INTO t VALUES (1)`, errWith},
	{`WITH a AS (INSERT INTO t VALUES (1)) SELECT 1`, errWith},
	{`WITH a AS (SELECT 1) SELECT 'insert into'`, ErrNotInsert},
	{`INSERT INTO t SELECT 1 WHERE false`, errSelect},
	{`INSERT INTO t SELECT a FROM u`, errSelect},
	{`INSERT INTO t (SELECT 1)`, errSelect},
	{`INSERT INTO t VALUES (1), (2)`, errManyRows},
	{`INSERT INTO t VALUES (1); SELECT 1`, errSeveral},
	{`INSERT INTO t VALUES ('a`, errSyntax},
	{`INSERT INTO t VALUES (1) /* a`, errSyntax},
	{`INSERT INTO t VALUES (1a)`, errSyntax},
	{`INSERT INTO t VALUES (date 'a'[])`, errSyntax},
	{`INSERT INTO t VALUES (text 'a'.b)`, errSyntax},
	{`INSERT INTO t VALUES (N'a'(1))`, errSyntax},
	{`INSERT INTO t VALUES (1::float(0))`, errSyntax},
	{"INSERT INTO t VALUES (1) -- \xff", errEncoding},
	{`INSERT INTO t VALUES (E'\xff')`, errEscape},
	{`INSERT INTO t VALUES (E'\0')`, errEscape},
	{`INSERT INTO t VALUES (E'\ud800')`, errEscape},
	{`INSERT INTO t VALUES (0x1_0000_0000_0000_0000)`, errWideNumber},
	{`INSERT INTO t VALUES (E'\v')`, errRecentSyntax},
	{`INSERT INTO t VALUES ('5'::interval year)`, errInterval},
	{`INSERT INTO t VALUES (interval '5' year)`, errInterval},
	{`INSERT INTO t VALUES ('5'::pg_catalog.interval(4))`, errInterval},
	{`INSERT INTO t VALUES (-(2147483648))`, errNegation},
	{`INSERT INTO t VALUES (- -1)`, errNegation},
	{`INSERT INTO t VALUES ($0)`, errParams},
	{`INSERT INTO t VALUES ($65535, 1)`, errParams},
	{`INSERT INTO t VALUES (1) ON CONFLICT (a) WHERE d = 'Today' DO NOTHING`, errClockWord},
	{`INSERT INTO t VALUES (1) ON CONFLICT (a) WHERE d = '{n\ow}' DO NOTHING`, errClockWord},
	{`INSERT INTO ` + strings.Repeat("t", 64) + ` VALUES (1)`, errLongName},
	{`INSERT INTO "` + strings.Repeat("t", 64) + `" VALUES (1)`, errLongName},
	{`INSERT INTO t VALUES (` + strings.Repeat("(", 100), errTooDeep},
}

func TestLiftRefuses(t *testing.T) {
	var l Lifted
	for _, c := range refusedByLift {
		if err := l.Lift([]byte(c.sql), standard, false); !errors.Is(err, c.want) {
			t.Errorf("%.80s: got %v, want %v", c.sql, err, c.want)
		}
	}
	if err := l.Lift([]byte(`INSERT INTO t VALUES (1`+strings.Repeat("+1", 100_000)+`)`), standard, false); !errors.Is(err, errTooLong) {
		t.Errorf("a long sum: got %v", err)
	}
}

func TestLiftTellsWhatTheServerMustAccept(t *testing.T) {
	var l Lifted
	for _, c := range []struct {
		rest string
		want Needs
	}{
		{`(E'\'')`, QuoteEscapes},
		{"(E'a'\n'\\'')", QuoteEscapes},
		{`(text E'\'', $1)`, QuoteEscapes},
		{`(1) RETURNING E'\''`, QuoteEscapes},
		{`(E'\\', '\', E'''', '0xff', 10)`, 0},
		{`(ARRAY[0b1])`, NewNumbers},
		{`(ARRAY[1_0, NULL])`, NewNumbers},
		{`(1) RETURNING 0o7`, NewNumbers},
		{`(-1_0, E'\'')`, NewNumbers | QuoteEscapes},
	} {
		if err := l.Lift([]byte("INSERT INTO t VALUES "+c.rest), standard, false); err != nil || l.Needs != c.want {
			t.Errorf("%s: got %b and %v, want %b", c.rest, l.Needs, err, c.want)
		}
	}
}

func TestLiftFollowsTheSession(t *testing.T) {
	latin := Dialect{StandardStrings: true}
	for _, c := range []struct {
		row      string
		dialect  Dialect
		prepared bool
		want     error
	}{
		{`'now'`, standard, true, errClockWord},
		{`ARRAY['a', 'Tomorrow 10:00']`, standard, true, errClockWord},
		{`'unknown snow'`, standard, true, nil},
		{`'a\b'`, Dialect{UTF8: true}, false, errBackslash},
		{`E'a\\b', 'c'`, Dialect{UTF8: true}, false, nil},
		{`U&'a'`, Dialect{UTF8: true}, false, errSyntax},
		{"'\xe9'", latin, false, nil},
		{`E'\xe9'`, latin, false, errEscape},
		{`E'\u00e9'`, latin, false, errEscape},
		{"1 /* \x81 */", latin, false, errNonASCII},
	} {
		var l Lifted
		if err := l.Lift([]byte("INSERT INTO t VALUES ("+c.row+")"), c.dialect, c.prepared); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.row, err, c.want)
		}
	}
}

const payload = `{"activity": "charge-card", "attempt": 3, "input": {"customer": "c_8f14e45fceea167a", "amount": 1999, ` +
	`"currency": "EUR"}, "queue": "payments-default", "worker": "worker-0412", "timeout_seconds": 30}`

var referenceRows = []struct{ name, sql string }{
	{"plain", `INSERT INTO history (workflow_id, seq, event_type, payload) VALUES ('a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 17, 'completed', '` + payload + `') RETURNING id`},
	{"django", `INSERT INTO "history" ("workflow_id", "seq", "event_type", "payload") VALUES ('a0eebc999c0b4ef8bb6d6bb9bd380a11'::uuid, 17, 'completed', '` + payload + `'::jsonb) RETURNING "history"."id"`},
	{"parameters", `INSERT INTO history (workflow_id, seq, event_type, payload) VALUES ($1, $2, $3, $4) RETURNING id`},
	{"select", `SELECT * FROM history WHERE id = 1`},
}

func tableStatements() (statements []string) {
	for _, c := range liftedRows {
		statements = append(statements, "INSERT INTO t VALUES ("+c.row+")")
	}
	for _, c := range liftedStatements {
		statements = append(statements, c.sql)
	}
	for _, c := range refusedByLift {
		statements = append(statements, c.sql)
	}
	return statements
}

func TestLiftDoesNotAllocate(t *testing.T) {
	var l Lifted
	for _, text := range tableStatements() {
		sql := []byte(text)
		if n := testing.AllocsPerRun(10, func() { _ = l.Lift(sql, standard, false) }); n > 0 {
			t.Errorf("%.80s: %v allocations", sql, n)
		}
	}
}

func BenchmarkLift(b *testing.B) {
	for _, c := range referenceRows {
		b.Run(c.name, func(b *testing.B) {
			var l Lifted
			sql := []byte(c.sql)
			b.ReportAllocs()
			for b.Loop() {
				_ = l.Lift(sql, standard, false)
			}
		})
	}
}
