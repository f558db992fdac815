package access

import (
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func (s site) console(proxy *harness.Proxy) harness.Target {
	console := s.admin.Via(proxy.Addr)
	console.Database = "pgcarpool"
	return console
}

// awaitHeld waits until a client's statement waits in the node, or has stored a row in t.
func (s site) awaitHeld(t *testing.T, proxy *harness.Proxy) {
	t.Helper()
	harness.Eventually(t, "the statement to wait", func() bool {
		return slices.ContainsFunc(s.console(proxy).Rows(t, "SHOW CLIENTS"), func(row string) bool { return strings.Contains(row, "|waiting|") }) ||
			s.admin.Value(t, "SELECT count(*) FROM t") != "0"
	})
}

func TestPauseHoldsPinnedClients(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		proxy := harness.StartProxy(t, s.URL, "--admin-users", "postgres", "--backend-wait", "10m")
		for _, pin := range []string{"SELECT pg_advisory_lock(1)", "CREATE TEMP TABLE staging ()"} {
			s.exec(t, "TRUNCATE t")
			c := s.app.Via(proxy.Addr).Dial(t)
			c.MustQuery(t, pin)
			s.console(proxy).Exec(t, "PAUSE")

			harness.Must(t, c.Send(harness.Query(insert)))
			s.awaitHeld(t, proxy)
			harness.Must(t, c.Cancel(proxy.Addr))
			expect(t, "a held insert can be cancelled", strings.Contains(c.Receive().String(), "57014"), true)
			s.console(proxy).Exec(t, "PAUSE")

			harness.Must(t, c.Send(harness.Query("BEGIN; "+insert+"; COMMIT")))
			s.awaitHeld(t, proxy)
			expect(t, "rows during the pause", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
			s.console(proxy).Exec(t, "RESUME")
			expect(t, "failed after the pause", c.Receive().Failed(), false)
			expect(t, "rows after the pause", s.admin.Value(t, "SELECT count(*) FROM t"), "1")
		}
	})
}

func TestPauseWaitsForAPinnedClientsTransaction(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		proxy := harness.StartProxy(t, s.URL, "--admin-users", "postgres")
		c, console := s.app.Via(proxy.Addr).Dial(t), s.console(proxy).Dial(t)
		c.MustQuery(t, "SELECT pg_advisory_lock(1)")
		c.MustQuery(t, "BEGIN; "+insert)

		harness.Must(t, console.Send(harness.Query("PAUSE")))
		harness.Eventually(t, "the pause to begin", func() bool { return !proxy.Ready() })
		harness.Must(t, console.Cancel(proxy.Addr))
		expect(t, "PAUSE was still waiting", strings.Contains(console.Receive().String(), "57014"), true)

		harness.Must(t, console.Send(harness.Query("PAUSE")))
		c.MustQuery(t, "COMMIT")
		expect(t, "PAUSE failed", console.Receive().Failed(), false)
	})
}

func TestPinnedClientHeldDuringARestartIsNotToldThatItsOutcomeIsUnknown(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		proxy := harness.StartProxy(t, s.URL, "--admin-users", "postgres", "--backend-wait", "10m")
		c, console := s.app.Via(proxy.Addr).Dial(t), s.console(proxy).Dial(t)
		c.MustQuery(t, "SELECT pg_advisory_lock(1)")
		console.MustQuery(t, "PAUSE")
		harness.Must(t, c.Send(harness.Query(insert)))
		s.awaitHeld(t, proxy)
		harness.Must(t, s.Shutdown())
		harness.Must(t, s.Restart(t.Context()))
		console.MustQuery(t, "RESUME")
		replies := c.Receive()
		if !replies.Failed() || strings.Contains(replies.String(), "08007") {
			t.Errorf("the held insert got:\n%v", replies)
		}
		expect(t, "rows", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
	})
}

// The holder of the lock is held back, so the statements that wait for it would never end.
func TestPauseEndsWhatOutlastsItsTimeoutAndKeepsIdleClients(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE ROLE node LOGIN PASSWORD 'pw'") // which may not end the others' processes
		for _, own := range []harness.Target{s.admin, s.admin.As("node", "pw")} {
			proxy := harness.StartProxy(t, own.URL(), "--admin-users", "postgres", "--backend-wait", "10m", "--pause-timeout", "100ms")
			clients, console := dialMany(t, s.app.Via(proxy.Addr), 4), s.console(proxy).Dial(t)
			holder, waiter, open, idle := clients[0], clients[1], clients[2], clients[3]
			idle.MustQuery(t, "SET work_mem = '5MB'")
			holder.MustQuery(t, "SELECT pg_advisory_lock(1)")
			holder.MustQuery(t, ";") // answered once the backend rests
			open.MustQuery(t, "BEGIN; "+insert)
			harness.Must(t, waiter.Send(harness.Query("SELECT pg_advisory_xact_lock(1); "+insert)))
			harness.Eventually(t, "it to wait", func() bool { return len(s.admin.Rows(t, "SELECT pid FROM pg_locks WHERE NOT granted")) == 1 })

			expect(t, "PAUSE says what it has ended", strings.Contains(console.Query("PAUSE").String(), "pause-timeout: 2"), true)
			expect(t, "open transactions", s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND state <> 'idle'"), "0")
			expect(t, "the waiter failed", waiter.Receive().Failed(), true)
			console.MustQuery(t, "RESUME")
			expect(t, "the late commit failed", open.Query("COMMIT").Failed(), true)
			expect(t, "the holder has kept its lock", value(holder, "SELECT pg_advisory_unlock(1)"), "t")
			expect(t, "the idle client's setting", value(idle, "SHOW work_mem"), "5MB")
			expect(t, "rows", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
		}
	})
}

func TestPauseReturnsWhileThePrimaryIsDown(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL)
	clients, console := dialMany(t, s.app.Via(proxy.Addr), 4), s.console(proxy).Dial(t)
	for _, c := range clients {
		harness.Must(t, c.Send(harness.Query("SELECT pg_sleep(600)")))
	}
	harness.Eventually(t, "the statements to run", func() bool {
		return len(s.admin.Rows(t, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'")) == len(clients)
	})
	harness.Must(t, s.Crash())
	for _, c := range clients {
		expect(t, "the statement failed", c.Receive().Failed(), true)
	}
	console.MustQuery(t, "PAUSE")
}

// The node cannot know that the server has noticed.
func TestPauseWaitsForAStatementWhoseLinkIsDown(t *testing.T) {
	s := oneSite(t)
	link, upstream := startRelay(t, s)
	proxy := harness.StartProxy(t, upstream, "--session-silence", "1h")
	c, console := s.app.Via(proxy.Addr).Dial(t), s.console(proxy).Dial(t)
	harness.Must(t, c.Send(harness.Query("SELECT pg_sleep(600)")))
	harness.Eventually(t, "the statement to run", func() bool {
		return len(s.admin.Rows(t, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'")) == 1
	})
	link.SetTarget(harness.FreeAddr(t))
	link.CutAll()
	expect(t, "the statement failed", c.Receive().Failed(), true)
	awaitUnready(t, proxy)

	harness.Must(t, console.Send(harness.Query("PAUSE")))
	proxy.AwaitLog(t, "command=PAUSE")
	answer := make(chan harness.Transcript, 1)
	go func() { answer <- console.Receive() }()
	harness.Eventually(t, "its answer", func() bool { return len(answer) > 0 || console.Cancel(proxy.Addr) != nil })
	expect(t, "PAUSE was still waiting", (<-answer).Code(), "57014")
	link.SetTarget(s.Addr)
	console.MustQuery(t, "PAUSE")
}
