package harness

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestMain(m *testing.M) { Main(m) }

func TestClientReadsExactlyTheRepliesOwed(t *testing.T) {
	const insert, copyIn = "INSERT INTO t (k) VALUES ($1) RETURNING *", "COPY t (k) FROM STDIN"
	data, done := &pgproto3.CopyData{Data: []byte("5\n")}, &pgproto3.CopyDone{}
	script := []struct {
		step Step
		want string
	}{
		{Step{Parse("s", insert), DescribeStatement("s"), Flush()}, "ParseComplete ParameterDescription RowDescription"},
		{Step{Bind("s", 1), Execute(1), Sync()}, "BindComplete DataRow PortalSuspended ReadyForQuery"},
		{Step{Bind("s", "x"), Execute(0), Flush()}, "ErrorResponse"},
		{Step{Sync(), CloseStatement("s"), Sync()}, "ReadyForQuery CloseComplete ReadyForQuery"},
		{Query("SELECT 'test'; SELECT 1/0"), "RowDescription DataRow CommandComplete ErrorResponse ReadyForQuery"},
		{Query(copyIn), "CopyInResponse"},
		{Step{data, done}, "CommandComplete ReadyForQuery"},
		{Extended(copyIn), "ParseComplete BindComplete NoData CopyInResponse"},
		{Step{data, done, Sync()}, "CommandComplete ReadyForQuery"},
		{Query("SELECT current_database()::int"), "RowDescription ErrorResponse ReadyForQuery"},
	}
	EachVersion(t, func(t *testing.T, pg *Postgres) {
		a, b := pg.NewTwins(t, "CREATE TABLE t (id serial, k int)")
		first, second := a.Dial(t), b.Dial(t)
		for _, line := range script {
			var names []string
			for _, reply := range Compare(t, first, second, line.step) {
				names = append(names, strings.Fields(reply)[0])
			}
			if got := strings.Join(names, " "); got != line.want {
				t.Fatalf("%v: got %s, want %s", line.step, got, line.want)
			}
		}
	})
}

func TestTranscriptKeepsValuesApart(t *testing.T) {
	client := Newest(t).Admin().With("application_name", "a b").Dial(t)
	got := client.MustQuery(t, "SELECT NULL, 'NULL', '', 'a|b', current_setting('application_name')")
	if want := []string{`NULL|"NULL"||"a|b"|a b`}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	replies := client.Query("SELECT pg_terminate_backend(pg_backend_pid())")
	if replies.Code() != "57P01" || !replies.Broken() {
		t.Errorf("want 57P01 and a broken connection, got:\n%v", replies)
	}
}

func TestMetricsSumByLabel(t *testing.T) {
	m := Metrics{`n{a="1",ba="2"}`: 1, `n{a="2"}`: 2, `n_sum{a="2"}`: 4}
	if all, some := m.Sum("n"), m.Sum("n", `a="2"`); all != 3 || some != 2 {
		t.Errorf("got %v and %v, want 3 and 2", all, some)
	}
}
