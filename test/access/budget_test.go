package access

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func dials(t testing.TB, proxy *harness.Proxy, outcome string) float64 {
	return proxy.Metrics(t).Sum("pgcarpool_backend_dials_total", `outcome="`+outcome+`"`)
}

func sized(connections int) localpg.Options {
	return localpg.Options{HBA: passwordRules, Settings: map[string]string{
		"max_connections": strconv.Itoa(connections), "superuser_reserved_connections": "0",
	}}
}

// The server has room for exactly the budget, so it would notice one backend too many.
func TestMoreRolesThanBackends(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 8} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			t.Parallel()
			const roles = 20
			userOf := func(i int) string { return fmt.Sprint("role", i%roles) }
			s := newSite(t, sized(size))
			for i := range roles {
				s.exec(t, "CREATE ROLE "+userOf(i)+" LOGIN PASSWORD 'pw'")
			}
			proxy := harness.StartProxy(t, s.URL, "--max-backends", strconv.Itoa(size))
			var clients []*harness.Client
			for i := range 5 * roles {
				clients = append(clients, s.app.As(userOf(i), "pw").Via(proxy.Addr).Dial(t))
			}
			working := startCrowd(t, clients, work(t, userOf))
			working.advance(t, 5)
			expectLogin(t, "a new login meanwhile", s.app.Via(proxy.Addr), "ok")
			expect(t, "ready", proxy.Ready(), true)
			working.stop()
			expect(t, "dials beyond the budget", dials(t, proxy, "full"), 0)
			expect(t, "some were merged", proxy.Metrics(t).Inserts("merged") > 0, true)
		})
	}
}

func TestThreeDefaultNodesFitADefaultServer(t *testing.T) {
	s := oneSite(t)
	expect(t, "max_connections", s.admin.Value(t, "SHOW max_connections"), "100")
	var proxies []*harness.Proxy
	var clients []*harness.Client
	for range 3 {
		proxy := harness.StartProxy(t, s.URL)
		proxies, clients = append(proxies, proxy), append(clients, dialMany(t, s.app.Via(proxy.Addr), 100)...)
	}
	startCrowd(t, clients, work(t, asApp)).advance(t, 20)
	expectLogin(t, "a direct login meanwhile", s.app, "ok")
	for _, proxy := range proxies {
		expect(t, "dials that found the server full", dials(t, proxy, "full"), 0)
	}
}

// takeEveryPlace opens one transaction after another until the server is full. It returns their clients, none of which waits.
func takeEveryPlace(t *testing.T, proxy *harness.Proxy, clients []*harness.Client) []*harness.Client {
	t.Helper()
	for i, c := range clients {
		answer := make(chan harness.Transcript, 1)
		go func() { answer <- c.Query("BEGIN; SELECT 2") }()
		harness.Eventually(t, "a backend, or a full server", func() bool { return len(answer) > 0 || dials(t, proxy, "full") > 0 })
		full := dials(t, proxy, "full") > 0
		harness.Eventually(t, "an answer", func() bool { return len(answer) > 0 || c.Cancel(proxy.Addr) != nil })
		if full {
			return clients[:i+1]
		}
	}
	t.Fatal("the server was never full")
	return nil
}

func TestBudgetShrinksWhileTheServerIsFull(t *testing.T) {
	t.Parallel()
	s := newSite(t, sized(30))
	others := dialMany(t, s.app, 24)
	proxy := harness.StartProxy(t, s.URL, "--max-backends", "24")
	clients := dialMany(t, s.app.Via(proxy.Addr), 60)
	for _, c := range takeEveryPlace(t, proxy, clients) {
		c.MustQuery(t, "ROLLBACK")
		c.MustQuery(t, ";") // answered once the backend is back
	}
	expect(t, "a new login, in the place of an idle backend", try(s.admin.Via(proxy.Addr)), "ok")

	before := dials(t, proxy, "full")
	working := startCrowd(t, clients, work(t, asApp))
	working.advance(t, 20)
	harness.Eventually(t, "the server to be full", func() bool { return dials(t, proxy, "full") > before })
	harness.Eventually(t, "a new login meanwhile", func() bool {
		got := try(s.admin.Via(proxy.Addr).With("work_mem", "5MB"))
		if got != "ok" && !strings.HasPrefix(got, "53300") { // another dial may take the place that was freed for it
			t.Fatalf("a new login meanwhile: got %s", got)
		}
		return got == "ok"
	})
	expect(t, "ready", proxy.Ready(), true)

	for _, c := range others {
		c.Close()
	}
	harness.Eventually(t, "the pool to grow back", func() bool { return proxy.Metrics(t).Sum("pgcarpool_backends") > 12 })
	working.advance(t, 2)
}

func TestRoleWithAConnectionLimitSharesWhatItGets(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "ALTER ROLE app CONNECTION LIMIT 2")
		proxy := harness.StartProxy(t, s.URL, append(quickCache(), "--max-backends", "24")...)
		working := startCrowd(t, dialMany(t, s.app.Via(proxy.Addr), 20), work(t, asApp))
		working.advance(t, 10)
		outwaitCache()
		expectLogin(t, "a new login meanwhile", s.app.Via(proxy.Addr), "ok")
		expect(t, "the budget of other roles", proxy.Metrics(t).Sum("pgcarpool_backend_budget"), 24)
	})
}

func TestFullPoolRefusesSessionsAndStillInserts(t *testing.T) {
	s := oneSite(t, "CREATE TABLE keys (k int PRIMARY KEY); INSERT INTO keys VALUES (1); GRANT ALL ON keys TO app")
	proxy := harness.StartProxy(t, s.URL, append(quickCache(), "--max-backends", "8", "--backend-wait", "3s")...)
	app := s.app.Via(proxy.Addr)
	expect(t, "a first flush", value(app.Dial(t), insert), "app")
	var holders []*harness.Client
	var last *harness.Client
	for {
		last = app.Dial(t)
		if replies := last.Query("BEGIN; SELECT count(*) FROM t"); replies.Failed() {
			expect(t, "when the pool is full", replies.Code(), "53300")
			break
		}
		holders = append(holders, last)
	}
	expect(t, "transactions at once", len(holders), 5)

	late := app.With("TimeZone", "Asia/Tokyo").Dial(t)
	expect(t, "a flush", value(late, insert), "app")
	expect(t, "a replay", late.Query("INSERT INTO keys VALUES (1)").Code(), "23505")
	expect(t, "ready", proxy.Ready(), true)
	holders[0].MustQuery(t, "COMMIT")
	expect(t, "the refused transaction has failed", last.Query("SELECT count(*) FROM t").Code(), "25P02")
	last.MustQuery(t, "ROLLBACK")
	expect(t, "the refused client, later", value(last, "SELECT count(*) FROM t"), "2")
}

func TestSpareBackendsAreClosed(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, "--backend-idle", "200ms")
	clients := dialMany(t, s.app.Via(proxy.Addr), 20)
	working := startCrowd(t, clients, work(t, asApp))
	working.advance(t, 10)
	working.stop()
	left := func(n string) func() bool {
		return func() bool {
			return s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app'") == n
		}
	}
	harness.Eventually(t, "one flush and one session backend to be left", left("2"))
	for _, c := range clients {
		c.Close()
	}
	harness.Eventually(t, "none to be left", left("0"))
}

// A backend that once had a custom setting cannot serve a client without it, so each kind must keep to its own.
func TestClientsWithAndWithoutCustomSettingsSettleOnTheirBackends(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, "--max-backends", "48")
	app := s.app.Via(proxy.Addr)
	clients := dialMany(t, app, 12)
	for i, c := range clients[4:] {
		c.MustQuery(t, "SET app.tenant = "+strconv.Itoa(i))
	}
	before := dials(t, proxy, "opened")
	for round := range 100 {
		for i := range 3 { // a plain client, then two tenants
			c, want := clients[round%4], "NULL"
			if i > 0 {
				c, want = clients[4+(2*round+i)%8], "f"
			}
			expect(t, "the setting is empty", value(c, "SELECT current_setting('app.tenant', true) = ''"), want)
			harness.Eventually(t, "the backend to come back", func() bool { // the answer does not wait for that
				return proxy.Metrics(t).Sum("pgcarpool_backends_leased", `class="session"`) == 0
			})
		}
	}
	if opened := dials(t, proxy, "opened") - before; opened > 4 {
		t.Errorf("%v backends were opened for one statement at a time", opened)
	}
}

func TestClientsThatDifferInTheirNamesShareBackends(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL)
	pids := map[string]bool{}
	for i := range 50 {
		name := fmt.Sprint("worker ", i)
		c := s.app.Via(proxy.Addr).With("application_name", name).With("TimeZone", "Asia/Tokyo").Dial(t)
		expect(t, "name", value(c, "SHOW application_name"), name)
		pids[value(c, "SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")] = true
		c.MustQuery(t, ";") // answered once the backend is back
	}
	expect(t, "backends", len(pids), 1)
}

func TestIdleLookUpBackendMakesWayUnderAConnectionLimit(t *testing.T) {
	s := oneSite(t, "ALTER ROLE app CONNECTION LIMIT 3")
	app := s.app.Via(harness.StartProxy(t, s.URL).Addr)
	app.With("statement_timeout", "1h").Dial(t)
	for _, c := range dialMany(t, app, 3) {
		c.MustQuery(t, "BEGIN; SELECT 2")
	}
}
