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

func TestParseInsert(t *testing.T) {
	got, err := liftAndParse(`INSERT INTO App."History" AS h (Id, "Seq", tag, at, n) OVERRIDING SYSTEM VALUE
		VALUES (nextval('s'::regclass), DEFAULT, CAST('a' AS text)::char, CURRENT_TIMESTAMP - $1::interval, s.f(nextval('t')))
		ON CONFLICT (id, "Seq") DO UPDATE SET n = h.n + EXCLUDED.n, at = DEFAULT WHERE h.n != 0 RETURNING h.*, id AS key`)
	if err != nil {
		t.Fatal(err)
	}
	casts := []TypeName{{"text", false}, {"char", true}}
	want := &Insert{
		Table: Name{"app", "History"}, Alias: "h", Columns: []string{"id", "Seq", "tag", "at", "n"}, Overriding: "SYSTEM",
		Values: []Expr{
			{Nextval: "s", Sequences: []string{"s"}, Funcs: []Name{{"", "nextval"}}},
			{Default: true},
			{Params: []int{2}, Plain: &Plain{2, casts}, Types: casts},
			{Params: []int{1}, Funcs: []Name{{"pg_catalog", "now"}}, Operators: []string{"-"}, Types: []TypeName{{"interval", false}}},
			{Sequences: []string{"t"}, Funcs: []Name{{"s", "f"}, {"", "nextval"}}},
		},
		Conflict: &Conflict{
			Target: Expr{Columns: []ColumnRef{{"", "id"}, {"", "Seq"}}}, Columns: []string{"id", "Seq"}, Update: true,
			Set: []Assignment{
				{"n", Expr{Operators: []string{"+"}, Columns: []ColumnRef{{"h", "n"}, {"excluded", "n"}}}},
				{"at", Expr{Default: true}},
			},
			Where: &Expr{Operators: []string{"<>"}, Columns: []ColumnRef{{"h", "n"}}},
		},
		Returning: []Expr{{Columns: []ColumnRef{{"h", "*"}}}, {Columns: []ColumnRef{{"", "id"}}}},
	}
	if diff := cmp.Diff(want, got, cmpopts.IgnoreUnexported(Expr{})); diff != "" {
		t.Errorf("(-want +got):\n%s", diff)
	}
	if text := got.Values[3].SQL(func(n int) string { return fmt.Sprint("u.p", n) }); text != "current_timestamp - u.p1::interval" {
		t.Errorf("SQL gave %q", text)
	}
}

var refusedByParse = []struct{ sql, reason string }{
	{`INSERT INTO t VALUES ((SELECT 1))`, "subquery"},
	{`INSERT INTO t VALUES (ARRAY(SELECT 1))`, "ARRAY"},
	{`INSERT INTO t VALUES (1) RETURNING (SELECT 1)`, "subquery"},
	{`INSERT INTO t VALUES (1) RETURNING a IN (SELECT 1)`, "subquery"},
	{`INSERT INTO t VALUES (p1)`, "refers to a column"},
	{`INSERT INTO t VALUES (char 'abc')`, "typed literal"},
	{`INSERT INTO t VALUES (CASE WHEN true THEN 1 END)`, "VALUES has CASE"},
	{`INSERT INTO t VALUES (COALESCE($1, 1))`, "VALUES has COALESCE"},
	{`INSERT INTO t VALUES ($1 OR $2)`, "VALUES has OR"},
	{`INSERT INTO t VALUES ('{1}'[1])`, "["},
	{`INSERT INTO t VALUES (nextval($1))`, "nextval"},
	{`INSERT INTO t VALUES (nextval('s'::text))`, "::"},
	{`INSERT INTO t VALUES (current_setting('application_name'))`, "built-in setting"},
	{`INSERT INTO t VALUES (f(a => 1))`, "column"},
	{`INSERT INTO t VALUES (1) RETURNING count(*)`, "*"},
	{`INSERT INTO t VALUES (1) RETURNING row_number() OVER ()`, "OVER"},
	{`INSERT INTO t VALUES (1) LIMIT 0`, "LIMIT"},
	{`INSERT INTO t (a, a) VALUES (1, 2)`, "listed twice"},
	{`INSERT INTO t (a) VALUES (1, 2)`, "numbers of columns"},
	{`INSERT INTO t (a.b) VALUES (1)`, "."},
	{`INSERT INTO d.s.t VALUES (1)`, "."},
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
