package operation

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// adviceUnder returns the part of a report that has a heading.
func adviceUnder(t *testing.T, report, heading string) string {
	t.Helper()
	_, rest, found := strings.Cut(report, heading+": ")
	if !found {
		t.Errorf("%q is missing from:\n%s", heading, report)
	}
	part, _, _ := strings.Cut(rest, "\n\n")
	return part
}

func TestAdviseSortsAWorkloadAndWritesNothing(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{
			"fsync": "off", "autovacuum": "off", "shared_preload_libraries": "pg_stat_statements",
		}})
		advise := []string{"advise", "--upstream", pg.URL, "--watch=0s"}
		wantRun(t, advise, 1, "shared_preload_libraries", "CREATE EXTENSION")

		pg.Admin().Exec(t, `CREATE SCHEMA "Stats"; CREATE EXTENSION pg_stat_statements SCHEMA "Stats";
			CREATE ROLE app LOGIN; ALTER ROLE app SET search_path = shop; CREATE ROLE stranger LOGIN; GRANT USAGE ON SCHEMA "Stats" TO app, stranger`)
		app := pg.NewDatabase(t, "CREATE SCHEMA shop AUTHORIZATION app").As("app", "")
		app.Exec(t, createEvents, createAudited, "CREATE TABLE leases (until timestamptz); CREATE TABLE orders (n int); CREATE TABLE maybe (n int)",
			"CREATE TABLE jobs AS SELECT 'SELECT' AS sql",
			"CREATE FUNCTION run() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT sql FROM jobs); END$$")
		pg.Admin().Exec(t, `SELECT "Stats".pg_stat_statements_reset()`)
		play := func(statements ...string) { // its session stays, and shows the last
			client := app.Dial(t)
			for _, sql := range statements {
				for range 200 {
					client.MustQuery(t, sql)
				}
			}
		}
		play("INSERT INTO maybe VALUES (1)", "INSERT INTO audited VALUES (1), (2)", "SET work_mem = '5MB'", "SELECT set_config('app.tenant', 'a', true)",
			"SELECT run() /* \x1b[2J */", "SELECT pg_advisory_lock(1)", insertEvent)
		play("SELECT n FROM maybe WHERE n = 7")
		play("INSERT INTO leases VALUES (now() + interval '1 day')")
		play("INSERT INTO events (n) VALUES (1), (2)")
		play("BEGIN", "INSERT INTO orders VALUES (1)")

		const state = "SELECT pg_snapshot_xmax(pg_current_snapshot()), last_value FROM events_id_seq"
		before := app.Value(t, state)
		wantRun(t, advise, 0, "Not judged", "run advise as app")
		report, status := pgcarpool(t, "advise", "--upstream", pg.Admin().As("app", "").URL(), "--watch=0s")
		if t.Log(report); status != 0 || strings.Contains(report, "\x1b") {
			t.Errorf("status %d, or a control character", status)
		}
		wantRows(t, app.Rows(t, state), before)
		wantMentions(t, adviceUnder(t, report, "Would merge"), "200 calls by app", "INSERT INTO events", "INSERT INTO leases", "($1), ($2)")
		wantMentions(t, adviceUnder(t, report, "Reads that would merge"), "SELECT n FROM maybe")
		wantMentions(t, adviceUnder(t, report, "but may run in one"), "INSERT INTO maybe")
		wantMentions(t, adviceUnder(t, report, "only in transactions"), "INSERT INTO orders")
		wantMentions(t, adviceUnder(t, report, "Writes that would pass through"), "INSERT INTO audited", "Cause: ")
		wantMentions(t, adviceUnder(t, report, "settle it"), "set_config")
		owners := adviceUnder(t, report, "keep a backend")
		if wantMentions(t, owners, "function shop.run", "pg_advisory_lock"); strings.Count(owners, "calls by app") != 2 {
			t.Error("more than two statements are said to keep a backend")
		}

		wantRun(t, []string{"advise", "--upstream", pg.Admin().As("stranger", "").URL(), "--watch=0s"}, 0, "Not judged", "grant pg_read_all_stats")
	})
}
