package operation

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestCallsAreExplainedListedAndSwitchedOff(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, createEvents, `CREATE FUNCTION append(int) RETURNS void LANGUAGE sql AS 'INSERT INTO events (n) VALUES ($1)';
			CREATE FUNCTION follow() RETURNS void LANGUAGE sql AS 'INSERT INTO events (n) SELECT max(n) + 1 FROM events'`)
		explain := func(args ...string) []string { return append([]string{"explain", "--upstream", db.URL()}, args...) }
		wantRun(t, explain("SELECT append($1)"), 0, "Merged", "a statement of its own")
		wantRun(t, explain("SELECT follow()"), 2, "function public.follow reads events.\nHint: Look the row up")
		wantRun(t, explain("--share-transaction=public.follow", "SELECT follow()"), 0, "Merged")
		wantRun(t, explain("SELECT lower('A')"), 0, "read-only transaction")
		for _, name := range []string{"append", "public.append", "events"} {
			wantRun(t, explain("--no-merge="+name, "SELECT append($1)"), 2, "turned off")
		}

		proxy := harness.StartProxy(t, db.URL())
		console := db.Via(proxy.Addr)
		client := console.Dial(t)
		console.Database = "pgcarpool"
		merges := func(sql string) bool { return proxy.Merges(t, func() { client.MustQuery(t, sql) }) }
		harness.Eventually(t, "a call to merge", func() bool { return merges("SELECT append(1)") })
		merges("SELECT follow()")
		console.Dial(t).MustQuery(t, "DISABLE MERGING events")
		if merges("SELECT follow()") || merges("SELECT append(1)") || merges("SELECT lower('A')") {
			t.Error("a call has merged that should not")
		}
		shapes := strings.Join(console.Rows(t, "SHOW SHAPES"), "\n")
		if wantMentions(t, shapes, "select append($1)", "SELECT public.follow(...)", "reads events", "turned off"); strings.Contains(shapes, "lower") {
			t.Errorf("a call that only reads is listed:\n%s", shapes)
		}
	})
}
