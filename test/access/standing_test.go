package access

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// expectEnded checks the stated limit: a client for which there can be no backend is told so and ended, and its write does not run.
func (s site) expectEnded(t *testing.T, c *harness.Client, code string) {
	t.Helper()
	write := harness.Query("INSERT INTO t (n) SELECT -1 FROM generate_series(1, 2)")
	_ = c.Send(write) // it may have been ended already
	expect(t, "its error", c.Receive().Code(), code)
	expect(t, "its connection has ended", c.Do(write).Broken(), true)
	expect(t, "its rows", s.admin.Value(t, "SELECT count(*) FROM t WHERE n = -1"), "0")
}

func TestClientThatCanGetNoBackendIsEndedBeforeAnythingRuns(t *testing.T) {
	t.Parallel()
	t.Run("its options have none", func(t *testing.T) {
		s := oneSite(t)
		app := s.app.Via(harness.StartProxy(t, s.URL, "--max-backends", "6").Addr)
		var last *harness.Client
		for n := range 7 {
			last = app.With("options", fmt.Sprint("-c app.tenant=é", n)).Dial(t) // only ASCII is lent
		}
		s.exec(t, "ALTER ROLE app PASSWORD 'second'")
		s.expectEnded(t, last, "28P01")
	})
	t.Run("pins hold them all", func(t *testing.T) {
		s := oneSite(t)
		clients := dialMany(t, s.app.Via(harness.StartProxy(t, s.URL).Addr), 6)
		s.exec(t, "ALTER ROLE app VALID UNTIL '2000-01-01'")
		holders := clients[:len(s.admin.Rows(t, appBackends))-1]
		for _, c := range holders {
			c.MustQuery(t, "SELECT pg_advisory_lock_shared(1)")
		}
		expect(t, "the last backend", value(clients[5], "SELECT current_user"), "app")
		expect(t, "a pin that would take the last", clients[3].Query("SELECT pg_advisory_lock_shared(1)").Code(), "28P01")
		expect(t, "another client", value(clients[5], insert), "app")
		clients[4].MustQuery(t, "BEGIN; TABLE t")
		clients[4].MustQuery(t, "SELECT pg_advisory_lock_shared(1)")
		clients[4].MustQuery(t, "COMMIT")
		s.expectEnded(t, clients[5], "28P01")
		expect(t, "a client that has a backend", value(clients[4], insert), "app")
	})
	t.Run("the only one is terminated", func(t *testing.T) {
		s := oneSite(t)
		clients := dialMany(t, s.app.Via(harness.StartProxy(t, s.URL, "--max-backends", "4").Addr), 2) // no room for a second
		s.exec(t, "ALTER ROLE app PASSWORD 'first'")
		s.terminate(t, clients[0].MustQuery(t, "BEGIN; SELECT pg_backend_pid()")[0])
		s.expectEnded(t, clients[1], "28P01")
	})
	t.Run("other roles have taken them", func(t *testing.T) {
		s := oneSite(t)
		proxy := harness.StartProxy(t, s.URL, append(quickCache(), "--max-backends", "4")...)
		app := s.app.Via(proxy.Addr)
		old := app.Dial(t)
		for n := 0; len(s.admin.Rows(t, appBackends)) > 0; n++ {
			s.exec(t, fmt.Sprintf("CREATE ROLE other%d LOGIN PASSWORD 'pw'", n))
			app.As(fmt.Sprint("other", n), "pw").Dial(t).MustQuery(t, "TABLE t")
		}
		s.exec(t, "ALTER ROLE app PASSWORD 'second'")
		fresh := loginAfterChange(t, app)
		s.expectEnded(t, old, "57P01")
		proxy.AwaitLog(t, "no backend from before that is left")
		expect(t, "the client with the new password", value(fresh, insert), "app")
	})
	t.Run("the server restarts", func(t *testing.T) {
		s := oneSite(t)
		proxy := harness.StartProxy(t, s.URL, quickCache()...)
		app := s.app.Via(proxy.Addr)
		old := app.Dial(t)
		s.exec(t, "ALTER ROLE app PASSWORD 'second'")
		harness.Must(t, s.Shutdown())
		harness.Must(t, s.Restart(t.Context()))
		fresh := loginAfterChange(t, app)
		s.expectEnded(t, old, "57P01")
		expect(t, "the client with the new password", value(fresh, insert), "app")
	})
}

// Each client's backend is closed when it leaves, so that none of the first clients' time is left in the end.
func TestClientsWithATokenEachOutlastTheirBackends(t *testing.T) {
	t.Parallel()
	s := newSite(t, localpg.Options{HBA: []string{"host all postgres all trust", "host all all all password"}})
	app := s.app.Via(harness.StartProxy(t, s.URL, "--max-backends", "8").Addr)
	logIn := func(n int) *harness.Client {
		s.exec(t, fmt.Sprintf("ALTER ROLE app PASSWORD 'token%d'", n))
		return app.As("app", fmt.Sprint("token", n)).Dial(t)
	}
	var stayers []*harness.Client
	for n := range 12 {
		stayers = append(stayers, logIn(2*n))
		leaver := logIn(2*n + 1)
		pid := leaver.MustQuery(t, "SELECT pg_backend_pid() FROM pg_advisory_lock(1)")[0]
		leaver.Close()
		harness.Eventually(t, "its backend to go", func() bool { return !slices.Contains(s.admin.Rows(t, appBackends), pid) })
	}
	crowd := startCrowd(t, stayers, work(t, asApp))
	crowd.advance(t, 3)
	crowd.stop()

	s.exec(t, killApp)
	for _, c := range stayers[:len(stayers)-1] {
		s.expectEnded(t, c, "57P01")
	}
}

func TestLoginWhoseBackendsAreAllPinnedGetsAnother(t *testing.T) {
	s := oneSite(t)
	app := s.app.Via(harness.StartProxy(t, s.URL, "--max-backends", "24").Addr)
	owner, other := app.Dial(t), app.Dial(t)
	pid := owner.MustQuery(t, "SELECT pg_backend_pid() FROM pg_advisory_lock(1)")[0]
	s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app' AND pid <> "+pid)
	harness.Eventually(t, "a spare backend", func() bool { return len(s.admin.Rows(t, appBackends+" AND state = 'idle' AND pid <> "+pid)) > 0 })
	s.exec(t, "ALTER ROLE app PASSWORD 'second'")
	expect(t, "the other client", value(other, insert), "app")
}

// The server has read the old password for a login that is not yet among the role's backends, so the purge misses it.
func TestLoginThatAPurgeMissesServesNoIntruder(t *testing.T) {
	s := oneSite(t)
	link, upstream := startRelay(t, s)
	proxy := harness.StartProxy(t, upstream, "--connect-timeout", "1m")
	intruder := s.app.Via(proxy.Addr).Dial(t)
	rule, frozen := faultlink.Once(func(m faultlink.Message) bool {
		return m.Is(faultlink.ToClient, 'R') && bytes.Contains(m.Body, []byte(",i="))
	}, faultlink.Action{Then: faultlink.Freeze})
	link.SetRule(rule)
	harness.Must(t, intruder.Send(harness.Query("SELECT 1; "+insert)))
	harness.Eventually(t, "a backend to log in", func() bool { return len(frozen) > 0 })
	late := <-frozen
	harness.Eventually(t, "its link to freeze", late.Frozen)

	s.exec(t, "ALTER ROLE app PASSWORD 'second'")
	s.exec(t, killApp)
	late.Resume()
	expect(t, "the intruder's statement", intruder.Receive().Code(), "28P01")
	expect(t, "rows", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
}
