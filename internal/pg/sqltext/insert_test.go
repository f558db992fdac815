package sqltext

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

func exprText(e Expr) string { return e.SQL(func(n int) string { return fmt.Sprint("$", n) }) }

func liftAndParse(sql string) (*Insert, error) {
	var l Lifted
	if err := l.Lift([]byte(sql), standard, false); err != nil {
		return nil, err
	}
	return ParseInsert(l.Text)
}

func onlyColumn(ref ColumnRef) Expr { return Expr{Columns: []ColumnRef{ref}, Column: &ref} }

func TestParseInsert(t *testing.T) {
	got, err := liftAndParse(`INSERT INTO App."History" AS h (Id, "Seq", tag, at, n) OVERRIDING SYSTEM VALUE
		VALUES (nextval('s'::regclass), DEFAULT, CAST('a' AS text)::char, CURRENT_TIMESTAMP - $1::interval, s.f(nextval('t')))
		ON CONFLICT (id, "Seq") DO UPDATE SET n = h.n + EXCLUDED.n, at = DEFAULT WHERE h.n != 0 RETURNING h.*, (id) AS key, app."History".n`)
	if err != nil {
		t.Fatal(err)
	}
	casts := []TypeName{{"text", false}, {"char", true}}
	want := &Insert{
		Table: Name{"app", "History"}, Alias: "h", Columns: []string{"id", "Seq", "tag", "at", "n"}, Overriding: "SYSTEM",
		Values: []Expr{
			{Nextval: "s", IsCall: true, Sequences: []string{"s"}, Funcs: []Name{{"", "nextval"}}},
			{Default: true},
			{Params: []int{2}, Plain: &Plain{2, casts}, Types: casts},
			{Params: []int{1}, Funcs: []Name{{"pg_catalog", "now"}}, Operators: []string{"-"}, Types: []TypeName{{"interval", false}}},
			{IsCall: true, Sequences: []string{"t"}, Funcs: []Name{{"s", "f"}, {"", "nextval"}}},
		},
		Conflict: &Conflict{
			Target: Expr{Columns: []ColumnRef{{Name: "id"}, {Name: "Seq"}}}, Columns: []string{"id", "Seq"}, Update: true,
			Set: []Assignment{
				{"n", Expr{Operators: []string{"+"}, Columns: []ColumnRef{{"", "h", "n"}, {"", "excluded", "n"}}}},
				{"at", Expr{Default: true}},
			},
			Where: &Expr{
				Params: []int{3}, Operators: []string{"<>"}, Columns: []ColumnRef{{"", "h", "n"}},
				Constants: []Constant{{Expr: Expr{Params: []int{3}, Plain: &Plain{Param: 3}}}},
			},
		},
		Returning: []Expr{onlyColumn(ColumnRef{"", "h", "*"}), onlyColumn(ColumnRef{Name: "id"}), onlyColumn(ColumnRef{"app", "History", "n"})},
	}
	if diff := cmp.Diff(want, got, cmpopts.IgnoreUnexported(Expr{})); diff != "" {
		t.Errorf("(-want +got):\n%s", diff)
	}
	if text := got.Values[3].SQL(func(n int) string { return fmt.Sprint("u.p", n) }); text != "current_timestamp - u.p1::interval" {
		t.Errorf("SQL gave %q", text)
	}
}

func TestConstants(t *testing.T) {
	for _, c := range []struct {
		expr       string
		row, other string // the constants in the row and outside it; a result is marked with =
		collapses  bool
	}{
		{`$1`, ``, `=$1`, false},
		{`now()`, ``, ``, false},
		{`t.n + $1 * $2`, `-`, `$1 * $2`, false},
		{`t.n * $1 + $2`, `-`, `$1; $2`, false},
		{`$1 + $2 - t.n - $3`, `-`, `$1 + $2; $3`, false},
		{`t.s || $1 + $2 ^ $3 at time zone $4`, `-`, `$1 + $2 ^ $3 at time zone $4`, false},
		{`t.n * ~ $1 + $2`, `-`, `~ $1 + $2`, false},
		{`- $1::int + t.n`, `-`, `- $1::int`, false},
		{`coalesce(t.n, $1) + cast($2 as int)`, `-`, `$1; cast($2 as int)`, false},
		{`coalesce($1, $2 / $3)`, `=$1; =$2 / $3`, `=coalesce($1, $2 / $3); =$1; =$2 / $3`, false},
		{`f(coalesce($1, now()))`, `$1`, `=f(coalesce($1, now())); $1`, false},
		{`greatest(t.n, nullif($1, $2))`, `-`, `=nullif($1, $2)`, false},
		{`nullif(greatest($1, t.n), $2)`, `-`, `=$1; $2`, false},
		{`case when t.at < $1 then $2 else t.n + $3 end`, `-`, `$1; =$2; $3`, false},
		{`case $1 when $2 then $3 when $4 then $5 end`, `$1; $2; =$3; $4; =$5`, `=case $1 when $2 then $3 when $4 then $5 end; $1; $2; =$3; $4; =$5`, false},
		{`$1 or $2 and not $3`, `$1; $2 and not $3; $2; not $3`, `=$1 or $2 and not $3; $1; $2 and not $3; $2; not $3`, false},
		{`(t.a, t.b) < ($1, $2) and t.c in($3, $4)`, `-`, `$1; $2; $3; $4`, false},
		{`case when t.at < $1 then $2 else t.n end + $3`, `-`, `$1; $2; $3`, false},
		{`case when $1 then $2 else t.n end + $3`, `-`, `$1; $2; $3`, true},
		{`coalesce($1, t.n)::int2`, `-`, `$1`, true},
		{`coalesce(t.n + $1, $2) * $3`, `-`, `$1; $2; $3`, true},
		{`array[t.n, $1]::int2[]`, `-`, `$1`, true},
	} {
		constants := func(e Expr) string {
			var parts []string
			for _, part := range e.Constants {
				parts = append(parts, map[bool]string{true: "="}[part.Result]+exprText(part.Expr))
			}
			return strings.Join(parts, "; ")
		}
		in, err := liftAndParse("insert into t default values returning " + c.expr)
		if err != nil {
			t.Fatalf("%s: %v", c.expr, err)
		}
		if e := in.Returning[0]; constants(e) != c.other || e.Collapses != c.collapses {
			t.Errorf("%s: got %q and %t, want %q and %t", c.expr, constants(e), e.Collapses, c.other, c.collapses)
		}
		if c.row == "-" {
			continue
		}
		if in, err = liftAndParse("insert into t select " + c.expr + " as x"); err != nil {
			t.Fatalf("%s: %v", c.expr, err)
		}
		if got := constants(in.Values[0]); got != c.row {
			t.Errorf("%s in the row: got %q, want %q", c.expr, got, c.row)
		}
	}
}

var refusedByParse = []struct{ sql, reason string }{
	{`INSERT INTO t VALUES ((SELECT 1))`, "subquery"},
	{`INSERT INTO t VALUES (ARRAY(SELECT 1))`, "ARRAY"},
	{`INSERT INTO t VALUES (1) RETURNING (SELECT 1)`, "subquery"},
	{`INSERT INTO t VALUES (1) RETURNING a IN (SELECT 1)`, "subquery"},
	{`INSERT INTO t VALUES (p1)`, "refers to a column"},
	{`INSERT INTO t VALUES (char 'abc')`, "typed literal"},
	{`INSERT INTO t VALUES ('{1}'[1])`, "VALUES has a subscript"},
	{`INSERT INTO t SELECT DEFAULT`, "SELECT uses DEFAULT"},
	{`INSERT INTO t SELECT DISTINCT 1`, "SELECT uses DISTINCT"},
	{`INSERT INTO t SELECT 1 ORDER BY 1`, "ORDER"},
	{`INSERT INTO t VALUES (1) RETURNING d.s.t.c`, "too many parts"},
	{`INSERT INTO t VALUES (nextval($1))`, "nextval"},
	{`INSERT INTO t VALUES (nextval('s'::text))`, "::"},
	{`INSERT INTO t VALUES (current_setting('application_name'))`, "built-in setting"},
	{`INSERT INTO t VALUES (f(a => 1))`, "column"},
	{`INSERT INTO t VALUES (1) RETURNING count(*)`, "*"},
	{`INSERT INTO t VALUES (1) RETURNING row_number() OVER ()`, "OVER"},
	{`INSERT INTO t VALUES (1) LIMIT 0`, "LIMIT"},
	{`INSERT INTO t (a, a) VALUES (1, 2)`, "listed twice"},
	{`INSERT INTO t (a) VALUES (1, 2)`, "numbers of columns"},
	{`INSERT INTO t (a.b) VALUES (1)`, "too many parts"},
	{`INSERT INTO d.s.t VALUES (1)`, "too many parts"},
	{`INSERT INTO t VALUES (1) ON CONFLICT DO UPDATE SET a = 1`, "no conflict target"},
	{`INSERT INTO t VALUES (1) ON CONFLICT (a) DO UPDATE SET (a, b) = (1, 2)`, "several columns"},
	{`INSERT INTO t VALUES (1) RETURNING ` + strings.Repeat("(", 100), "nested"},
}

func TestParseInsertRefuses(t *testing.T) {
	for _, c := range refusedByParse {
		_, err := liftAndParse(c.sql)
		if refusal, ok := errors.AsType[*Unsupported](err); !ok || !strings.Contains(refusal.Reason, c.reason) {
			t.Errorf("%.80s: got %v, want a reason with %q", c.sql, err, c.reason)
		}
	}
}
