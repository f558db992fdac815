package access

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestPreparedTransactionEndsWhoeverWaitsForIt(t *testing.T) {
	t.Parallel()
	const update = "UPDATE account SET n = n + 1"
	for name, c := range map[string]struct {
		args      []string
		role, sql string // of those who wait besides the updates
	}{
		"inserts":      {role: "app", sql: "INSERT INTO account VALUES (2, 0) ON CONFLICT DO NOTHING"},
		"another role": {role: "postgres", sql: update},
		"a role's cap": {role: "app", args: []string{"--max-role-backends", "2"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, localpg.Options{Settings: map[string]string{"max_prepared_transactions": "1"}})
			s.exec(t, "CREATE TABLE account (id int PRIMARY KEY, n int); INSERT INTO account VALUES (1, 0); GRANT ALL ON account TO app; CREATE ROLE probe LOGIN PASSWORD 'first'")
			s.exec(t, "CREATE ROLE stranger LOGIN PASSWORD 'first' IN ROLE app")
			proxy := harness.StartProxy(t, s.URL, append(c.args, "--max-backends", "8", "--backend-wait", "10m", "--park-timeout", "10m")...)
			app, other := s.app.Via(proxy.Addr), map[string]harness.Target{"app": s.app, "postgres": s.admin}[c.role].Via(proxy.Addr)
			owner, updaters, others := app.Dial(t), dialMany(t, app, 10), dialMany(t, other, 10)
			owner.MustQuery(t, "BEGIN; "+update+"; INSERT INTO account VALUES (2, 0); PREPARE TRANSACTION 'one'")

			// Once a role's statement times out, those who wait have taken all that it could get.
			probes := map[string]*harness.Client{}
			for _, role := range []string{"app", "probe"} {
				probes[role] = s.app.As(role, "first").Via(proxy.Addr).Dial(t)
				probes[role].MustQuery(t, "SET statement_timeout = '1s'")
			}
			wait := func(clients []*harness.Client, sql, role string) {
				for _, client := range clients {
					harness.Must(t, client.Send(harness.Query(sql)))
				}
				timesOut := func() bool { return probes[role].Query("SELECT count(*) FROM t").Code() == "57014" }
				harness.Eventually(t, "no backend to be left for "+role, func() bool {
					first := timesOut() // perhaps by a stall
					return first && timesOut()
				})
			}
			wait(updaters, update, "app")
			if c.sql != "" {
				// They take the places that are kept for other roles, which app's own inserts may not.
				strangers := []*harness.Client{s.admin.Via(proxy.Addr).Dial(t), s.app.As("stranger", "first").Via(proxy.Addr).Dial(t)}
				for _, stranger := range strangers {
					harness.Must(t, stranger.Send(harness.Query(update)))
				}
				wait(others, c.sql, "probe")
				others = append(others, strangers...)
			} else {
				others = nil
			}
			owner.MustQuery(t, "COMMIT PREPARED 'one'")
			for i, client := range slices.Concat(updaters, others) {
				expect(t, fmt.Sprint("client ", i, " failed"), client.Receive().Failed(), false)
			}
		})
	}
}

func TestPauseHoldsCommitPrepared(t *testing.T) {
	t.Parallel()
	s := newSite(t, localpg.Options{Settings: map[string]string{"max_prepared_transactions": "2"}})
	proxy := harness.StartProxy(t, s.URL, "--backend-wait", "10m")
	app, console := s.app.Via(proxy.Addr), s.console(proxy).Dial(t)
	for _, first := range []string{"SELECT 1", "SELECT pg_advisory_lock(2)"} { // which pins it
		owner := app.Dial(t)
		owner.MustQuery(t, first)
		owner.MustQuery(t, "BEGIN; "+insert+"; PREPARE TRANSACTION 'late'")
		console.MustQuery(t, "PAUSE")

		harness.Must(t, owner.Send(harness.Query("COMMIT PREPARED 'late'")))
		s.awaitHeld(t, proxy)
		expect(t, "rows once PAUSE has returned", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
		console.MustQuery(t, "RESUME")
		expect(t, "the held commit failed", owner.Receive().Failed(), false)
		s.exec(t, "TRUNCATE t")
	}
}
