package operation

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// show returns the chosen columns of a SHOW command's rows, sorted, as a driver decodes them.
func (s site) show(t *testing.T, what string, columns ...string) []string {
	t.Helper()
	conn := s.console.Pgx(t)
	defer conn.Close(t.Context())
	result, _ := conn.Query(t.Context(), "SHOW "+what, pgx.QueryExecModeSimpleProtocol) // CollectRows reports the error
	rows, err := pgx.CollectRows(result, pgx.RowToMap)
	harness.Must(t, err)
	var lines []string
	for _, row := range rows {
		var values []string
		for _, column := range columns {
			values = append(values, fmt.Sprint(row[column]))
		}
		lines = append(lines, strings.Join(values, "|"))
	}
	slices.Sort(lines)
	return lines
}

func wantRows(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("got rows %q, want %q", got, want)
	}
}

func wantCode(t *testing.T, got harness.Transcript, code string) {
	t.Helper()
	if got.Code() != code || code == "" && got.Failed() {
		t.Errorf("want SQLSTATE %q, got:\n%s", code, got)
	}
}

func TestShowShapesSaysWhatMergedAndWhyNot(t *testing.T) {
	t.Parallel()
	want := []string{"public.audited|false|1|0", "public.events|false|2|0", "public.events|true|4|1"}
	s := newSite(t)
	client := s.proxied.Dial(t)
	for range 3 {
		client.MustQuery(t, "INSERT INTO events (n) VALUES (424242) RETURNING id")
	}
	wantCode(t, client.Query("INSERT INTO events (n) VALUES (-424242) RETURNING id"), "23514")
	for _, sql := range []string{"INSERT INTO audited VALUES (424242)", "BEGIN", insertEvent, insertEvent, "COMMIT"} {
		client.MustQuery(t, sql)
	}
	shapes := s.show(t, "SHAPES", "table", "merged", "inserts", "replayed")
	text := strings.Join(s.show(t, "SHAPES", "reason", "statement"), "\n")

	wantRows(t, shapes, want...)
	wantMentions(t, text, "audit_trail", "explicit transaction", "$1")
	if strings.Contains(text+s.Log(t), "424242") {
		t.Errorf("a row's value is shown or logged:\n%s\n%s", text, s.Log(t))
	}
}

func TestShowClientsPoolsAndPins(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.proxied.With("application_name", "idler").Dial(t)
	pinned := s.proxied.With("application_name", "locker").Dial(t)
	pinned.MustQuery(t, "SELECT pg_advisory_lock(1)")

	wantRows(t, s.show(t, "CLIENTS", "application_name", "database"), "idler|"+s.direct.Database, "locker|"+s.direct.Database)
	wantRows(t, s.show(t, "PINS", "pid"), fmt.Sprint(pinned.PID))
	wantMentions(t, strings.Join(s.show(t, "PINS", "reason"), ""), "advisory")
	wantMentions(t, strings.Join(s.show(t, "POOLS", "database", "clients", "pinned"), "\n"), s.direct.Database+"|2|1")
	holder := s.direct.Value(t, "SELECT pid FROM pg_locks JOIN pg_database d ON d.oid = database WHERE locktype = 'advisory' AND datname = current_database()")
	wantMentions(t, strings.Join(s.show(t, "SERVERS", "pid", "state"), "\n"), holder+"|pinned")
	wantMentions(t, strings.Join(s.show(t, "STATS", "name", "value"), "\n"), "backends_pinned|1")
}

func TestEveryListedCommandRunsInPsqlAndIsDocumented(t *testing.T) {
	t.Parallel()
	own := harness.StartPostgres(t, localpg.Options{Settings: unsynced}) // an order would reach all nodes of the shared server
	s, manual := siteOn(t, own), readFile(t, "../../docs/monitoring.md")
	victim := s.proxied.Dial(t)
	commands := s.show(t, "HELP", "command")
	if len(commands) == 0 {
		t.Fatal("SHOW HELP is empty")
	}
	for _, command := range commands {
		wantMentions(t, manual, "`"+command+"`")
		sql := strings.NewReplacer(" [table]", "", " [upstream]", "", "pid", fmt.Sprint(victim.PID), "host:port", s.direct.Addr).Replace(command)
		if out, err := exec.Command(harness.Installs(t)[0].Path("psql"), "-X", s.console.URL(), "-c", sql).CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", sql, err, out)
		}
	}
}

func TestConsoleSurvivesWhatItDoesNotTake(t *testing.T) {
	t.Parallel()
	console := newSite(t).console.Dial(t)
	wantCode(t, console.Query("PAUSE; SELECT 1"), "42601")
	wantCode(t, console.Do(harness.Extended("SHOW SHAPES")), "0A000")
	wantCode(t, console.Query("ENABLE MERGING events"), "42704")
	wantCode(t, console.Query(";"), "")
	wantMentions(t, strings.Join(console.MustQuery(t, "SHOW STATS"), "\n"), "ready||1")
	wantCode(t, console.Query(strings.Repeat(" ", 100_000)), "54000")
}

func TestConsoleIsForAdminsOnly(t *testing.T) {
	t.Parallel()
	config := tempFile(t, "")
	s := newSite(t, "--config", config)
	role := s.direct.Database + "_role"
	s.direct.Exec(t, "CREATE ROLE "+role+" LOGIN")
	wantRefusal(t, s.console.As(role, ""), "42501")

	former := s.console.Dial(t)
	writeFile(t, config, "admin-users = ['"+role+"']")
	former.MustQuery(t, "RELOAD")
	wantCode(t, former.Query("SHOW CONFIG"), "42501")
	wantRefusal(t, s.console, "42501")
	s.console.As(role, "").Exec(t, "SHOW CONFIG")
}

func TestMergingCanBeSwitched(t *testing.T) {
	t.Parallel()
	config := tempFile(t, "")
	s := newSite(t, "--config", config)
	for _, step := range []struct {
		file, command string
		merges        bool
	}{
		{"", "DISABLE MERGING audited", true},
		{"", "DISABLE MERGING other.events", true},
		{"", "DISABLE MERGING Events", false},
		{"", "RELOAD", false},
		{"", "ENABLE MERGING events", true},
		{"", "DISABLE MERGING", false},
		{"", "ENABLE MERGING", true},
		{"no-merge = ['*']", "RELOAD", false},
		{"no-merge = ['*']", "ENABLE MERGING", false}, // neither list undoes the other
		{"no-merge = ['events']", "RELOAD", false},
		{"no-merge = ['events']", "DISABLE MERGING events", false},
		{"no-merge = ['events']", "ENABLE MERGING events", false},
		{"no-merge = ['events']", "DISABLE MERGING events", false},
		{"", "RELOAD", false},
		{"", "ENABLE MERGING events", true},
		{"no-merge = ['public.events']", "RELOAD", false},
		{"no-merge = ['audited']", "RELOAD", true},
	} {
		writeFile(t, config, step.file)
		s.console.Exec(t, step.command)
		if got := s.merges(t); got != step.merges {
			t.Errorf("after %+v: merged is %v", step, got)
		}
	}
	wantRows(t, s.show(t, "DISABLED", "table"), "audited")
}

func TestPauseHoldsInsertsUntilResume(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	client, console := s.proxied.Dial(t), s.console.Dial(t)
	client.MustQuery(t, insertEvent)

	console.MustQuery(t, "PAUSE")
	harness.Must(t, client.Send(harness.Query(insertEvent)))
	harness.Eventually(t, "the insert to wait", func() bool { return s.Metrics(t).Sum("pgcarpool_backend_waiters") > 0 })
	if rows := s.direct.Value(t, "SELECT count(*) FROM events"); rows != "1" || s.Ready() {
		t.Errorf("while paused there are %s rows, and ready is %v", rows, s.Ready())
	}

	s.console.Exec(t, "RESUME") // a paused node must still let its operator in
	wantRows(t, client.Receive().Rows(), "2")
	s.AwaitReady(t)
}

func TestPauseWaitsForTransactionsAndCanBeCancelled(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	client, console := s.proxied.Dial(t), s.console.Dial(t)
	client.MustQuery(t, "BEGIN; "+insertEvent)

	harness.Must(t, console.Send(harness.Query("PAUSE")))
	harness.Eventually(t, "the pause to begin", func() bool { return !s.Ready() })
	harness.Must(t, console.Cancel(s.Addr))
	wantCode(t, console.Receive(), "57014")

	harness.Must(t, console.Send(harness.Query("PAUSE")))
	client.MustQuery(t, "COMMIT")
	wantCode(t, console.Receive(), "")
}
