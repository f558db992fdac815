package access

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func hostsURL(addrs ...string) string {
	return "postgres://postgres@" + strings.Join(addrs, ",") + "/postgres?sslmode=disable"
}

func awaitUnready(t *testing.T, proxy *harness.Proxy) {
	t.Helper()
	harness.Eventually(t, "the proxy to be unready", func() bool { return !proxy.Ready() })
}

func generation(t *testing.T, proxy *harness.Proxy) float64 {
	return proxy.Metrics(t).Sum("pgcarpool_primary_generation")
}

const where = "SELECT '127.0.0.1:' || current_setting('port')"

func startStandby(t *testing.T, s site) *localpg.Server {
	standby, err := s.Standby(t.Context(), localpg.Options{HBA: passwordRules})
	harness.Must(t, err)
	t.Cleanup(func() { harness.Must(t, standby.Stop()) })
	awaitStandby(t, s)
	return standby
}

// awaitStandby waits until a standby has all of the log so far. Promoting one that lacks commits ends all clients.
func awaitStandby(t *testing.T, s site) {
	written := s.admin.Value(t, "SELECT pg_current_wal_flush_lsn()")
	harness.Eventually(t, "the standby to catch up", func() bool {
		return s.admin.Value(t, "SELECT count(*) FROM pg_stat_replication WHERE application_name = 'standby' AND flush_lsn >= '"+written+"'") != "0"
	})
}

func TestFailover(t *testing.T) {
	eachFailover(t, func(t *testing.T, s site, f footing) {
		standby := startStandby(t, s)
		f.prepare(t, s)
		proxy := harness.NewProxy(t, hostsURL(harness.FreeAddr(t), standby.Addr, s.Addr))
		proxy.Start(t)
		harness.Eventually(t, "the node to start", func() bool { return proxy.Ready() || proxy.UseIfAsked(t, s.Addr) })
		clients := dialMany(t, s.app.Via(proxy.Addr), 3)
		expect(t, "the host in use", value(clients[0], where), s.Addr)
		expect(t, "insert", value(clients[0], insert), "app")

		f.settle(t, s)
		awaitStandby(t, s)
		harness.Must(t, s.Crash())
		awaitUnready(t, proxy)
		harness.Must(t, clients[0].Send(harness.Query(insert)))
		harness.Must(t, clients[1].Send(harness.Query(where)))
		harness.Must(t, standby.Promote(t.Context()))
		confirmed := 1 + f.expectRow(t, "an insert that waited", clients[0].Receive(), "app")
		f.expectRow(t, "a query that waited", clients[1].Receive(), standby.Addr)
		confirmed += f.expectRow(t, "a client that was idle", clients[2].Query(insert), "app")
		proxy.AwaitReady(t)
		expect(t, "generation", generation(t, proxy), 2)

		// The old primary returns, writable, and must not get any work.
		harness.Must(t, s.Restart(t.Context()))
		startCrowd(t, dialMany(t, s.app.Via(proxy.Addr), 12), func(_ int, c *harness.Client) bool {
			expect(t, "the host in use", value(c, where+" FROM pg_sleep(0.01)"), standby.Addr)
			return true
		}).advance(t, 3)
		expect(t, "rows", s.admin.Via(standby.Addr).Value(t, "SELECT count(*) FROM t"), fmt.Sprint(confirmed))
	})
}

func TestPrimaryThatIsMadeReadOnlyIsLeft(t *testing.T) {
	s := oneSite(t, "CREATE ROLE reader LOGIN PASSWORD 'pw'; ALTER ROLE reader SET default_transaction_read_only = on")
	standby := startStandby(t, s)
	proxy := harness.StartProxy(t, hostsURL(s.Addr, standby.Addr))
	expect(t, "a read-only role", value(s.app.As("reader", "pw").Via(proxy.Addr).Dial(t), where), s.Addr)
	idle, busy := s.app.Via(proxy.Addr).Dial(t), s.app.Via(proxy.Addr).Dial(t)
	busy.MustQuery(t, "BEGIN; "+insert)

	s.exec(t, "ALTER SYSTEM SET default_transaction_read_only = on")
	s.exec(t, "SELECT pg_reload_conf()")
	awaitUnready(t, proxy)
	harness.Must(t, standby.Promote(t.Context()))
	proxy.AwaitReady(t)
	expect(t, "the host in use", value(idle, where), standby.Addr)
	expect(t, "a commit on the old primary fails", busy.Query("COMMIT").Failed(), true)
	expect(t, "rows on the old primary", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
}

func TestBackendThatWasBusyAtAFenceServesNoMore(t *testing.T) {
	s := oneSite(t)
	standby := startStandby(t, s)
	proxy := harness.StartProxy(t, hostsURL(s.Addr, standby.Addr), "--backend-wait", "10m")
	c := s.app.Via(proxy.Addr).Dial(t)
	c.MustQuery(t, "BEGIN; TABLE t")
	pid := c.MustQuery(t, "SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")[0]
	s.admin.Exec(t, "ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
	awaitUnready(t, proxy)
	c.MustQuery(t, "COMMIT")
	harness.Eventually(t, "its backend to be closed", func() bool { return !slices.Contains(s.admin.Rows(t, appBackends), pid) })
	harness.Must(t, c.Send(harness.Query("BEGIN READ WRITE; "+insert+"; COMMIT")))
	harness.Must(t, standby.Promote(t.Context()))
	expect(t, "the write failed", c.Receive().Failed(), false)
	expect(t, "rows on the old primary", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
}

// The proxy's own backends are ended, so that it is a login which meets the fence.
func TestFenceThatALoginMeetsStopsIdleAndPinnedBackends(t *testing.T) {
	s := oneSite(t)
	standby := startStandby(t, s)
	proxy := harness.StartProxy(t, hostsURL(s.Addr, standby.Addr), "--backend-wait", "10m")
	pinned, other := s.app.Via(proxy.Addr).Dial(t), s.app.Via(proxy.Addr).Dial(t)
	pid := pinned.MustQuery(t, "SELECT pg_backend_pid() FROM pg_advisory_lock(1)")[0]
	other.MustQuery(t, "TABLE t")
	logical := s.admin.Via(proxy.Addr).With("replication", "database").Dial(t)
	s.admin.Exec(t, "ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()",
		"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'postgres' AND backend_type = 'client backend' AND application_name LIKE 'pgcarpool%'")
	harness.Eventually(t, "idle backends to be closed", func() bool { return slices.Equal(s.admin.Rows(t, appBackends), []string{pid}) })
	for _, c := range []*harness.Client{pinned, other, logical} {
		harness.Must(t, c.Send(harness.Query("BEGIN READ WRITE; "+insert+"; COMMIT")))
	}
	harness.Must(t, standby.Promote(t.Context()))
	expect(t, "the pinned client's write failed", pinned.Receive().Failed(), true)
	expect(t, "the replication connection's write failed", logical.Receive().Failed(), true)
	expect(t, "the other's write failed", other.Receive().Failed(), false)
	expect(t, "rows on the old primary", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
}

func TestRefusedLoginLiftsNoFence(t *testing.T) {
	s := oneSite(t)
	standby := startStandby(t, s)
	proxy := harness.StartProxy(t, hostsURL(s.Addr, standby.Addr), "--backend-wait", "10m")
	pinned, admin := s.app.Via(proxy.Addr).Dial(t), s.admin.Dial(t)
	pinned.MustQuery(t, "SELECT pg_advisory_lock(1)")
	admin.MustQuery(t, "ALTER SYSTEM SET default_transaction_read_only = on")
	admin.MustQuery(t, "SELECT pg_reload_conf()")
	proxy.AwaitLog(t, "it is read-only")
	harness.Must(t, s.WriteFile("pg_hba.conf", []byte("local all all trust\nhost replication all all trust\nhost all all all reject\n")))
	admin.MustQuery(t, "SELECT pg_reload_conf()")
	proxy.AwaitLog(t, "the database answers again") // with a refusal
	harness.Must(t, pinned.Send(harness.Query("BEGIN READ WRITE; "+insert+"; COMMIT")))
	harness.Must(t, standby.Promote(t.Context()))
	expect(t, "the pinned client's write failed", pinned.Receive().Failed(), true)
	expect(t, "rows on the old primary", value(admin, "SELECT count(*) FROM t"), "0")
}

func TestConsoleOpensJustAfterAFence(t *testing.T) {
	s := oneSite(t)
	standby := startStandby(t, s)
	console := s.console(harness.StartProxy(t, hostsURL(s.Addr, standby.Addr)))
	console.Exec(t, "PAUSE")
	s.admin.Exec(t, "ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
	for range 20 {
		expectLogin(t, "the console", console, "ok")
	}
}

func TestRestartIsInvisibleToIdleClients(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		proxy := harness.StartProxy(t, s.URL)
		clients := dialMany(t, s.app.Via(proxy.Addr), 10)
		for restarts := range 3 {
			working := startCrowd(t, clients, work(t, asApp))
			working.advance(t, 3)
			working.stop()
			expect(t, "generation", generation(t, proxy), float64(1+restarts))
			harness.Must(t, s.Restart(t.Context()))
		}
	})
}

// Each run is shut down as soon as it has answered, so mostly ahead of its first health check.
func TestRestartsInARowAreInvisibleToAnIdleClient(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL)
	c := s.app.Via(proxy.Addr).Dial(t)
	for restarts := range 5 {
		expect(t, fmt.Sprint("an insert after ", restarts, " restarts"), value(c, insert), "app")
		harness.Must(t, s.Restart(t.Context()))
	}
}

func TestOutageIsReportedAndWaitsAreBounded(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, "--backend-wait", "2s", "--park-timeout", "2s")
	c := s.app.Via(proxy.Addr).Dial(t)
	expect(t, "before", value(c, insert), "app")
	harness.Must(t, s.Shutdown())
	awaitUnready(t, proxy)
	expect(t, "insert", c.Query(insert).Code(), "53000")
	expect(t, "query", c.Query("SELECT count(*) FROM t").Code(), "57P03")
	harness.Must(t, s.Restart(t.Context()))
	proxy.AwaitReady(t)
	expect(t, "rows", value(c, "SELECT count(*) FROM t"), "1")
}

func TestDialsBackOff(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.Must(t, err)
	defer listener.Close()
	var dials atomic.Int64
	var early atomic.Int64
	go func() {
		var allowed time.Time // a pause begins with the close, and is at least half its length
		pause := primary.FirstBackoff
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if dials.Add(1); time.Now().Before(allowed) {
				early.Add(1)
			}
			allowed, pause = time.Now().Add(pause/2), primary.RecoveryInterval
			conn.Close()
		}
	}()
	proxy := harness.NewProxy(t, hostsURL(listener.Addr().String()))
	proxy.Start(t)
	harness.Eventually(t, "five dials", func() bool { return dials.Load() >= 5 })
	var clients []*raw
	for i := range 200 {
		clients = append(clients, dialRaw(t, proxy.Addr).startup(version30, "user", fmt.Sprint("role", i)))
	}
	for _, c := range clients {
		expect(t, "login", c.next(), "57P03")
	}
	before := dials.Load()
	harness.Eventually(t, "two more dials", func() bool { return dials.Load() >= before+2 })
	expect(t, "dials within a pause", early.Load(), 0)
}

func TestCutOffNodeLosesItsBackendsAndRecovers(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		link, upstream := startRelay(t, s)
		proxy := harness.StartProxy(t, upstream, "--flush-silence", "2s", "--session-silence", "2s", "--connect-timeout", "2s")
		clients := dialMany(t, s.app.Via(proxy.Addr), 3)
		idle, inTransaction, running := clients[0], clients[1], clients[2]
		expect(t, "before", value(idle, insert), "app")
		inTransaction.MustQuery(t, "BEGIN; "+insert)
		harness.Must(t, running.Send(harness.Query("SELECT pg_sleep(600)")))
		count := func(condition string) string {
			return s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE "+condition)
		}
		harness.Eventually(t, "the sleep", func() bool { return count("wait_event = 'PgSleep'") == "1" })

		harness.Must(t, link.SetLoss(1))
		harness.Eventually(t, "the server to end the node's backends", func() bool { return count("usename = 'app'") == "0" })
		expect(t, "the node gives up a silent backend", running.Receive().Failed(), true)
		awaitUnready(t, proxy)

		harness.Must(t, link.SetLoss(0))
		proxy.AwaitReady(t)
		expect(t, "a client that was idle", value(idle, insert), "app")
		expect(t, "the lost transaction", inTransaction.Query("COMMIT").Failed(), true)
		expect(t, "rows", s.admin.Value(t, "SELECT count(*) FROM t"), "2")
	})
}

// freeze makes the relay a server that has stopped, though its kernel still answers, until thaw is called.
func freeze(link *faultlink.Relay) (thaw func()) {
	thawed := make(chan struct{})
	link.SetRule(func(faultlink.Message) faultlink.Action {
		<-thawed
		return faultlink.Action{}
	})
	return sync.OnceFunc(func() { close(thawed) })
}

func TestHungPrimaryHoldsNoClientOnceAnotherIsPromoted(t *testing.T) {
	eachFooting(t, func(t *testing.T, f footing) {
		s := oneSite(t)
		standby := startStandby(t, s)
		f.prepare(t, s)
		link, _ := startRelay(t, s)
		proxy := harness.StartProxy(t, hostsURL(link.Addr(), standby.Addr), "--session-silence", "4s", "--connect-timeout", "2s")
		idle, busy := s.app.Via(proxy.Addr).Dial(t), s.app.Via(proxy.Addr).Dial(t)
		expect(t, "a statement that outlasts the silence", value(busy, "SELECT 1 FROM pg_sleep(5)"), "1")
		busy.MustQuery(t, "BEGIN; "+insert)
		f.settle(t, s)

		defer freeze(link)()
		harness.Must(t, busy.Send(harness.Query("SELECT count(*) FROM t")))
		awaitUnready(t, proxy)
		harness.Must(t, standby.Promote(t.Context()))
		expect(t, "a statement sent into the silence", busy.Receive().Code(), "08006")
		proxy.AwaitReady(t)
		f.expectRow(t, "a client that was idle", idle.Query("SELECT count(*) FROM t"), "0")
	})
}

func TestStalledPrimaryGivesTheTrueOutcome(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		link, upstream := startRelay(t, s)
		proxy := harness.StartProxy(t, upstream, "--session-silence", "1s", "--connect-timeout", "2s")
		clients := dialMany(t, s.app.Via(proxy.Addr), 3)
		idle, committing, writing := clients[0], clients[1], clients[2]
		committing.MustQuery(t, "BEGIN; "+insert)
		writing.MustQuery(t, "BEGIN; "+insert)
		expect(t, "before", value(idle, "SELECT count(*) FROM t"), "0")
		s.exec(t, "ALTER ROLE app NOLOGIN") // so only the backends from before the stall can serve

		thaw := freeze(link)
		defer thaw()
		harness.Must(t, committing.Send(harness.Query("COMMIT")))
		written := make(chan harness.Transcript)
		go func() { // more than the sockets hold
			written <- writing.Do(harness.Extended("SELECT length($1)", strings.Repeat("x", 40<<20)))
		}()
		harness.Eventually(t, "a dial to go unanswered too", func() bool { return dials(t, proxy, "unreachable") > 0 })
		expect(t, "ready", proxy.Ready(), false)
		thaw()

		expect(t, "the commit", fmt.Sprint(committing.Receive().Lines("CommandComplete")), "[COMMIT]")
		expect(t, "the large statement", fmt.Sprint((<-written).Rows()), fmt.Sprint("[", 40<<20, "]"))
		proxy.AwaitReady(t)
		expect(t, "a client that was idle", value(idle, "SELECT count(*) FROM t"), "1")
	})
}

// The server's end of one link is gone, and a relay hides that.
func TestHalfOpenLinkHoldsNoClient(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		link, upstream := startRelay(t, s)
		c := s.app.Via(harness.StartProxy(t, upstream).Addr).Dial(t)
		pid := c.MustQuery(t, "BEGIN; SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")[0]
		for _, l := range link.Links() {
			if fmt.Sprint(l.PID()) == pid {
				l.Freeze()
			}
		}
		s.exec(t, "SELECT pg_terminate_backend("+pid+")")
		expect(t, "a statement sent into the link", c.Query("SELECT count(*) FROM t").Code(), "08006")
	})
}

func TestPingFailsWhileNoPrimaryAnswers(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, "--backend-wait", "2s")
	c := s.app.Via(proxy.Addr).Dial(t)
	pings := []harness.Step{harness.Query("SELECT 1"), harness.Query("-- ping"), harness.Extended("SELECT 1")}
	harness.Must(t, s.Shutdown())
	proxy.AwaitLog(t, "cannot reach a writable database")
	for _, ping := range pings {
		expect(t, "during the outage", c.Do(ping).Code(), "57P03")
	}
	harness.Must(t, s.Restart(t.Context()))
	proxy.AwaitReady(t)
	for _, ping := range pings {
		expect(t, "failed afterwards", c.Do(ping).Failed(), false)
	}
}
