package access

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func gauge(t *testing.T, proxy *harness.Proxy, name string, labels ...string) int {
	return int(proxy.Metrics(t).Sum("pgcarpool_"+name, labels...))
}

// block sends each of n new clients into a lock on t, and waits until just so many have reached the server.
func block(t *testing.T, s site, proxy *harness.Proxy, as harness.Target, n, admitted int) (release func()) {
	holder, clients := s.admin.Dial(t), dialMany(t, as.Via(proxy.Addr), n)
	holder.MustQuery(t, "BEGIN; LOCK t")
	for _, c := range clients {
		harness.Must(t, c.Send(harness.Query("SELECT count(*) FROM t")))
	}
	harness.Eventually(t, strconv.Itoa(admitted)+" clients to wait in the server, and the rest in the node", func() bool {
		blocked, _ := strconv.Atoi(s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'relation'"))
		return blocked == admitted && blocked == gauge(t, proxy, "backends_leased", `class="session"`) && blocked+gauge(t, proxy, "backend_waiters", `class="session"`) == n
	})
	return func() {
		holder.MustQuery(t, "COMMIT")
		for _, c := range clients {
			expect(t, "a blocked statement failed", c.Receive().Failed(), false)
		}
	}
}

func TestBlockedLoginStarvesNoOther(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE DATABASE other")
		s.exec(t, "CREATE ROLE clerk LOGIN PASSWORD 'pw'; CREATE TABLE free (n int); GRANT ALL ON free TO PUBLIC")
		proxy := harness.StartProxy(t, s.URL, "--max-backends", "24", "--backend-wait", "10m")
		release := block(t, s, proxy, s.app, 30, 18)
		app := s.app.Via(proxy.Addr)
		expect(t, "another database", value(inDatabase(app, "other").Dial(t), "SELECT current_database()"), "other")
		expect(t, "another role", value(app.As("clerk", "pw").Dial(t), "SELECT current_user"), "clerk")
		expect(t, "an insert", value(app.Dial(t), "INSERT INTO free VALUES (1) RETURNING n"), "1")
		release()
	})
}

func TestInsertsMergeWhileSessionsFillTheirShare(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		proxy := harness.StartProxy(t, s.URL, "--max-backends", "24")
		app := s.app.Via(proxy.Addr)
		readers := startCrowd(t, dialMany(t, app, 40), func(_ int, c *harness.Client) bool { return !c.Query("SELECT pg_sleep(0.02)").Failed() })
		harness.Eventually(t, "sessions to have 18 backends", func() bool { return gauge(t, proxy, "backends_leased", `class="session"`) == 18 })
		startCrowd(t, dialMany(t, app, 40), func(_ int, c *harness.Client) bool { return !c.Query(insert).Failed() }).advance(t, 20)
		readers.advance(t, 2)
		expect(t, "rows were merged", proxy.Metrics(t).Inserts("merged") >= 700, true)
		expect(t, "within the budget", gauge(t, proxy, "backends") <= 24, true)
	})
}

func TestLimitsOfADatabaseAndOfARole(t *testing.T) {
	for _, flag := range []string{"--max-database-backends", "--max-role-backends"} {
		t.Run(flag, func(t *testing.T) {
			eachSite(t, func(t *testing.T, s site) {
				s.exec(t, "CREATE DATABASE other")
				proxy := harness.StartProxy(t, s.URL, flag, "3")
				release := block(t, s, proxy, s.app, 8, 3)
				expect(t, "another role in another database", value(inDatabase(s.admin, "other").Via(proxy.Addr).Dial(t), "SELECT current_user"), "postgres")
				release()
				startCrowd(t, dialMany(t, s.app.Via(proxy.Addr), 8), work(t, asApp)).advance(t, 3)
			})
		})
	}
}

func TestNodeIsUnreadyWhileNoStatementGetsABackend(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		proxy := harness.StartProxy(t, s.URL, "--max-backends", "8", "--backend-wait", "10m")
		release := block(t, s, proxy, s.app, 10, 5)
		awaitUnready(t, proxy)
		expectLogin(t, "the console", inDatabase(s.admin, "pgcarpool").Via(proxy.Addr), "ok")
		release()
		expect(t, "ready afterwards", proxy.Ready(), true)
	})
}

func TestManyClientsHoldLocksWithDefaultSettings(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		for i, c := range dialMany(t, s.app.Via(harness.StartProxy(t, s.URL).Addr), 32) {
			expect(t, "a lock", value(c, fmt.Sprintf("SELECT pg_try_advisory_lock(%d)", i)), "t")
		}
	})
}

func TestNodesShareTheServerAndLeaveRoomForDirectLogins(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		options := sized(40)
		options.Install = install
		s := newSite(t, options)
		direct := dialMany(t, s.app, 4)
		var proxies []*harness.Proxy
		for _, share := range []int{32, 16, 10, 8} {
			proxy := harness.StartProxy(t, s.URL)
			proxies = append(proxies, proxy)
			working := startCrowd(t, dialMany(t, s.app.Via(proxy.Addr), 40), func(_ int, c *harness.Client) bool {
				replies := c.Query("SELECT pg_sleep(0.05)")
				expect(t, "a statement's error", replies.Code(), "")
				return !replies.Failed()
			})
			for _, proxy := range proxies {
				harness.Eventually(t, fmt.Sprint("a share of ", share), func() bool {
					return gauge(t, proxy, "backend_budget") == share && gauge(t, proxy, "backends") <= share
				})
			}
			working.advance(t, 1)
			expectLogin(t, "a direct login", s.app, "ok")
			direct[0].MustQuery(t, "SELECT")
		}
	})
}

func TestNodeWithMorePinsThanItsNewShareServesTheRest(t *testing.T) {
	t.Parallel()
	s := newSite(t, sized(40))
	proxy := harness.StartProxy(t, s.URL)
	app := s.app.Via(proxy.Addr)
	for i, c := range dialMany(t, app, 20) {
		c.MustQuery(t, fmt.Sprintf("SELECT pg_advisory_lock(%d)", i))
	}
	harness.StartProxy(t, s.URL)
	harness.Eventually(t, "the budget to shrink", func() bool { return gauge(t, proxy, "backend_budget") < 28 })
	expect(t, "an insert", value(app.Dial(t), insert), "app")
	expect(t, "a query", value(app.Dial(t), "SELECT count(*) FROM t"), "1")
}

func TestMaxBackendsReloads(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		file := writeFile(t, "settings.toml", "max-backends = 8")
		proxy := harness.StartProxy(t, s.URL, "--config", file)
		working := startCrowd(t, dialMany(t, s.app.Via(proxy.Addr), 40), work(t, asApp))
		connected := func() (n int) {
			n, _ = strconv.Atoi(s.admin.Value(t, "SELECT count(*) - 1 FROM pg_stat_activity WHERE backend_type = 'client backend'"))
			return n
		}
		writeFile(t, file, "max-backends = 20")
		proxy.Signal(t, syscall.SIGHUP)
		harness.Eventually(t, "more backends", func() bool { return connected() > 12 })
		writeFile(t, file, "max-backends = 5")
		proxy.Signal(t, syscall.SIGHUP)
		harness.Eventually(t, "fewer backends", func() bool { return connected() <= 5 })
		working.advance(t, 3)
	})
}

// Lost backends keep their places until a census misses them, and that needs a place too.
func TestNodeRecoversWhenLostBackendsFillItsBudget(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		link, upstream := startRelay(t, s)
		file := writeFile(t, "settings.toml", "max-backends = 24")
		proxy := harness.StartProxy(t, upstream, "--config", file, "--backend-wait", "2s")
		app := s.app.Via(proxy.Addr)
		late, clients := app.Dial(t), dialMany(t, app, 12)
		for _, c := range clients {
			harness.Must(t, c.Send(harness.Query("SELECT pg_sleep(600)")))
		}
		harness.Eventually(t, "all to sleep", func() bool {
			return s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "12"
		})
		writeFile(t, file, "max-backends = 10")
		proxy.Signal(t, syscall.SIGHUP)
		harness.Eventually(t, "the reload", func() bool { return strings.Contains(proxy.Log(t), "reloaded") })
		link.CutAll()
		for _, c := range clients {
			c.Receive()
		}
		time.Sleep(5 * time.Second) // the stimulus: the node stops waiting for those processes to end
		s.exec(t, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
		harness.Eventually(t, "a statement to run", func() bool { return !late.Query("SELECT count(*) FROM t").Failed() })
	})
}

// Direct clients take each place the moment that it is free, while every login through the node wants a trial.
func TestFullServerCostsNoWorkingBackends(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		options := sized(20)
		options.Install, options.HBA = install, nil
		s := newSite(t, options)
		proxy := harness.StartProxy(t, s.URL, "--login-cache", "50ms", "--max-backends", "8", "--connect-timeout", "2s")
		app := s.app.Via(proxy.Addr)
		working := startCrowd(t, dialMany(t, app, 12), work(t, asApp))
		working.advance(t, 5)

		var taken sync.Map
		defer taken.Range(func(conn, _ any) bool { return conn.(net.Conn).Close() == nil })
		rivals := startCrowd(t, make([]*harness.Client, 6), func(int, *harness.Client) bool {
			if conn, err := connect(s.app.URL()); err == nil {
				taken.Store(conn.Conn(), nil)
			}
			return true
		})
		defer rivals.stop()
		rivals.advance(t, 10)
		refused := 0
		harness.Eventually(t, "logins to be refused", func() bool {
			if strings.HasPrefix(try(app), "53300") {
				refused++
			}
			return refused > 20 && dials(t, proxy, "full") > 3 || t.Failed()
		})
		working.advance(t, 5)
		expect(t, "most backends are left", gauge(t, proxy, "backends") >= 4, true)
	})
}

// A backend that waits for a standby does not notice that its link has been closed.
func TestBackendCountsUntilItsProcessHasEnded(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		link, upstream := startRelay(t, s)
		proxy := harness.StartProxy(t, upstream, "--max-backends", "8", "--backend-wait", "2s")
		app := s.app.Via(proxy.Addr)
		count := func(condition string) (n int) {
			n, _ = strconv.Atoi(s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE "+condition))
			return n
		}
		s.exec(t, "ALTER SYSTEM SET synchronous_standby_names = absent")
		harness.Must(t, s.Restart(t.Context()))
		proxy.AwaitReady(t)
		clients := dialMany(t, app, 12)
		lingering := 0
		for _, c := range clients {
			harness.Must(t, c.Send(harness.Query("BEGIN; "+insert+"; COMMIT")))
			answer := make(chan harness.Transcript, 1)
			go func() { answer <- c.Receive() }()
			harness.Eventually(t, "a commit to wait, or a refusal", func() bool { return len(answer) > 0 || count("wait_event = 'SyncRep'") > lingering })
			if len(answer) > 0 {
				expect(t, "with every place taken", (<-answer).Code(), "53300")
				break
			}
			lingering++
			link.CutAll()
			<-answer
		}
		expect(t, fmt.Sprint(lingering, " processes linger, which is within the budget"), lingering > 3 && lingering < 8, true)

		s.admin.Exec(t, "ALTER SYSTEM RESET synchronous_standby_names", "SELECT pg_reload_conf()")
		harness.Eventually(t, "their places to be free", func() bool { return gauge(t, proxy, "backends_leased", `class="session"`) == 0 })
		expect(t, "afterwards", value(app.Dial(t), "SELECT count(*) FROM t"), strconv.Itoa(lingering))
	})
}

func TestPausedNodesKeepTheirShares(t *testing.T) {
	t.Parallel()
	s := newSite(t, sized(40))
	proxies := []*harness.Proxy{harness.StartProxy(t, s.URL), harness.StartProxy(t, s.URL)}
	const nodes = "SELECT count(DISTINCT split_part(application_name, ' ', 4)) FROM pg_stat_activity WHERE application_name LIKE 'pgcarpool node %'"
	harness.Eventually(t, "both nodes to show", func() bool { return s.admin.Value(t, nodes) == "2" })
	for _, proxy := range proxies {
		console := s.admin.Via(proxy.Addr)
		console.Database = "pgcarpool"
		console.Exec(t, "PAUSE")
	}
	watcher, checks := s.admin.Dial(t), map[string]bool{}
	harness.Eventually(t, "several health checks", func() bool {
		expect(t, "nodes that others can count", watcher.MustQuery(t, nodes)[0], "2")
		for _, pid := range watcher.MustQuery(t, "SELECT pid FROM pg_stat_activity WHERE application_name LIKE 'pgcarpool node %'") {
			checks[pid] = true
		}
		return len(checks) > 8 || t.Failed()
	})
}

func TestJoiningNodeTakesNoReserveFromOneWhoseStatementsWait(t *testing.T) {
	t.Parallel()
	options := sized(40)
	options.Settings["max_prepared_transactions"] = "2"
	s := newSite(t, options, "CREATE TABLE free (n int); GRANT ALL ON free TO PUBLIC")
	proxy := harness.StartProxy(t, s.URL, "--backend-wait", "10m")
	c := s.app.Via(proxy.Addr).Dial(t)
	c.MustQuery(t, "BEGIN; INSERT INTO free VALUES (0); PREPARE TRANSACTION 'x'")
	harness.Eventually(t, "the whole share", func() bool { return gauge(t, proxy, "backend_budget") >= 34 })
	release := block(t, s, proxy, s.app, 22, 22)
	harness.StartProxy(t, s.URL)
	harness.Eventually(t, "the budget to shrink", func() bool { return gauge(t, proxy, "backend_budget") < 30 })
	expect(t, "an insert", value(c, "INSERT INTO free VALUES (1) RETURNING n"), "1")
	c.MustQuery(t, "COMMIT PREPARED 'x'")
	release()
	harness.Eventually(t, "an equal share", func() bool { return gauge(t, proxy, "backend_budget") <= 18 })
}

func TestNodeLeavesRoomForOneWithMaxBackends(t *testing.T) {
	t.Parallel()
	s := newSite(t, sized(40))
	harness.StartProxy(t, s.URL, "--max-backends", "10")
	proxy := harness.StartProxy(t, s.URL)
	harness.Eventually(t, "a budget of what is left", func() bool { return gauge(t, proxy, "backend_budget") == 26 })
}

func TestConsoleLoginLeavesNoBackendUnderTheLimitThatNodesShare(t *testing.T) {
	s := oneSite(t, "CREATE ROLE node LOGIN PASSWORD 'pw' CONNECTION LIMIT 5")
	own := s.admin.As("node", "pw")
	proxy := harness.StartProxy(t, own.URL())
	console := inDatabase(own, "pgcarpool").Via(proxy.Addr).Dial(t)
	var left []string
	for _, row := range console.MustQuery(t, "SHOW SERVERS") {
		if pid := strings.Split(row, "|")[1]; strings.Contains(row, "|idle|") {
			left = append(left, s.admin.Rows(t, "SELECT pid FROM pg_stat_activity WHERE application_name = '' AND pid = "+pid)...)
		}
	}
	expect(t, "idle backends of trial logins", len(left), 0)
}
