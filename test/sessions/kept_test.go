package sessions

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestKeptPlans plays scripts with no crowd and on servers of their own. So each client gets the backend that the last has
// freed, with all the statements and plans that it keeps.
func TestKeptPlans(t *testing.T) {
	t.Parallel()
	for _, sc := range slices.Concat(readScripts(t, "testdata/kept/traps.txt"), readScripts(t, "testdata/kept/gateway.txt")) {
		sc.undisturbed = true
		t.Run(sc.title, func(t *testing.T) {
			t.Parallel()
			harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
				play(t, quietStage(t, sc.server(t, install)), sc.lines, false)
			})
		})
	}
}

// The server zeroes its counts when it goes idle, if it has not for a second.
func TestLongTransactionPassesItsCheck(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, script{undisturbed: true}.server(t, install))
		c := s.proxied.Dial(t)
		for _, end := range []string{"COMMIT", "ROLLBACK"} {
			harness.Eventually(t, "a "+end+" with no sweep", func() bool {
				before := s.probes(t, "tripped")
				for _, sql := range []string{"BEGIN", "SELECT count(*), pg_sleep(1.1) FROM t", end} {
					c.MustQuery(t, sql)
				}
				return s.probes(t, "tripped") == before
			})
		}
	})
}

// Once a backend is warm, plain work costs it one check: no look-up, no reading of state, and no Parse.
func TestPlainWorkIsOnlyChecked(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := quietStage(t, script{undisturbed: true}.server(t, install))
		s.behind.Exec(t, "CREATE FUNCTION typed() RETURNS text LANGUAGE plpgsql AS 'DECLARE v keyless.v%TYPE := 1; BEGIN RETURN v; END'")
		clients := []*harness.Client{s.proxied.Dial(t), s.proxied.Dial(t)}
		bound := harness.Step{harness.Bind("s"), harness.Execute(0), harness.Sync()}
		for _, c := range clients {
			c.Do(harness.Step{harness.Parse("s", "SELECT stateless(k), typed() FROM t"), harness.Sync()})
		}
		harness.Eventually(t, "a round with no probe but of sequences", func() bool {
			before := s.proxy.Metrics(t)
			for _, c := range clients {
				replies := c.Do(bound, harness.Query("BEGIN"), harness.Query("SET LOCAL ROLE other; SET LOCAL app.secret = 'mine'"),
					harness.Query("INSERT INTO audited (v) VALUES ('a')"), harness.Query("COMMIT"), bound)
				if replies.Failed() {
					t.Fatal(replies)
				}
			}
			const probes = "pgcarpool_session_probes_total"
			since := s.proxy.Metrics(t).Since(before)
			return since.Sum(probes) == since.Sum(probes, `kind="sequences"`)
		})
	})
}
