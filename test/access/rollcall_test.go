package access

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// takeovers each make a stopped standby a primary.
var takeovers = map[string]func(*testing.T, *localpg.Server){
	"promotion": func(t *testing.T, next *localpg.Server) {
		harness.Must(t, next.Restart(t.Context()))
		harness.Must(t, next.Promote(t.Context()))
	},
	"same timeline": func(t *testing.T, next *localpg.Server) {
		harness.Must(t, os.Remove(filepath.Join(next.DataDir(), "standby.signal")))
		harness.Must(t, next.Restart(t.Context()))
	},
}

func TestRestartLeadsToAnOldPrimaryOnlyOnPurpose(t *testing.T) {
	t.Parallel()
	for name, takeOver := range takeovers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old := newSite(t, quietServer)
			next := (&dynasty{t: t, primary: old.Server}).newStandby()
			proxy := harness.StartProxy(t, hostsURL(old.Addr, next.Addr))
			uses := func(what, want string) {
				t.Helper()
				proxy.Use(t, want)
				expect(t, what, superuserAt(proxy.Addr).Value(t, where), want)
			}
			restart := func() {
				proxy.Kill()
				proxy.Start(t)
			}
			harness.Must(t, old.Shutdown())
			harness.Must(t, next.Shutdown())
			proxy.Kill()
			takeOver(t, next)
			proxy.Start(t)
			uses("after a failover that the node has missed", next.Addr)

			harness.Must(t, old.Restart(t.Context()))
			restart()
			uses("with both writable", next.Addr)

			harness.Must(t, next.Shutdown())
			restart()
			harness.Eventually(t, "the node to refuse", func() bool { return proxy.Objection() != "" || proxy.Ready() })
			expect(t, "ready on the old primary", proxy.Ready(), false)

			harness.Eventually(t, "the console", func() bool { return try(old.console(proxy)) == "ok" })
			console := old.console(proxy).Dial(t)
			console.MustQuery(t, "PAUSE")
			awaitSearches(t, proxy) // a pause is not the operator's word
			console.MustQuery(t, "RESUME")
			uses("after the operator's word", old.Addr)
			restart()
			uses("after a further restart", old.Addr)
		})
	}
}

func TestNodeStartsBesideADeadHostOnlyOnAPeersWord(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE ROLE carpool LOGIN PASSWORD 'pw'; CREATE ROLE stranger LOGIN PASSWORD 'pw'")
		dead := harness.FreeAddr(t)
		urlOf := func(role string, hosts ...string) string {
			return strings.Replace(hostsURL(hosts...), "postgres@", role+":pw@", 1)
		}
		check := func() (string, error) {
			out, err := exec.Command(harness.Binary(t), "check", "--upstream", urlOf("carpool", s.Addr, dead)).CombinedOutput()
			return regexp.MustCompile(`(?m)^\w+ +primary .*`).FindString(string(out)), err
		}
		harness.StartProxy(t, urlOf("carpool", s.Addr))
		harness.StartProxy(t, urlOf("carpool", s.Addr, dead), "--upstream-fenced")
		harness.StartProxyOn(t, s.Addr, urlOf("carpool", s.Addr, harness.FreeAddr(t)))
		harness.StartProxyOn(t, s.Addr, urlOf("stranger", s.Addr, dead))

		waiting := harness.NewProxy(t, urlOf("carpool", dead, s.Addr))
		waiting.Start(t)
		waiting.AwaitLog(t, "no answer from "+dead)
		awaitSearches(t, waiting)
		expect(t, "ready with no witness", waiting.Ready(), false)
		if line, err := check(); err == nil || !strings.HasPrefix(line, "FAILED") {
			t.Errorf("check with no witness: %v: %s", err, line)
		}

		harness.StartProxyOn(t, s.Addr, urlOf("carpool", s.Addr, dead))
		waiting.AwaitReady(t)
		waiting.AwaitLog(t, "another node uses it")
		if line, _ := check(); !strings.HasPrefix(line, "warning") {
			t.Errorf("check with a witness: %s", line)
		}
	})
}

func TestUserInUpstreamMayOnlyNameThePrimary(t *testing.T) {
	s := oneSite(t, "CREATE ROLE carpool SUPERUSER LOGIN PASSWORD 'pw'")
	dead := "a-name-that-is-longer-than-any-identifier-of-postgresql-may-be-by-default:5432"
	silent := harness.FreeAddr(t)
	proxy := harness.NewProxy(t, strings.Replace(hostsURL(s.Addr, silent), "postgres@", "carpool:pw@", 1), "--admin-users=postgres")
	proxy.Start(t)
	harness.Eventually(t, "the node to ask", func() bool { return proxy.Objection() != "" })
	own := s.console(proxy).As("carpool", "pw")
	expectLogin(t, "a wrong password", own.As("carpool", "wrong"), "28P01")
	console := own.Dial(t)
	expect(t, "another command", console.Query("SHOW CONFIG").Code(), "42501")
	expect(t, "a host that is not listed", strings.Contains(console.Query(`USE "`+dead+`"`).String(), dead), true)
	expect(t, "one that is silent", console.Query(`USE "`+silent+`"`).Code(), "55000")
	console.MustQuery(t, `USE "`+s.Addr+`"`)
	expect(t, "ready", proxy.Ready(), true)
	expectLogin(t, "the console afterwards", own, "42501")
}

// A crash looks the same as a restored snapshot. Only the standby can show that nothing is lost, in time for a client that has just written.
// Without the times of commits, it must first follow the new run.
func TestCrashEndsNoClientWhoseCommitsTheSynchronousStandbyShows(t *testing.T) {
	t.Parallel()
	for _, tracks := range []string{"on", "off"} {
		t.Run("track_commit_timestamp "+tracks, func(t *testing.T) {
			t.Parallel()
			harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
				settings := map[string]string{"track_commit_timestamp": tracks, "wal_retrieve_retry_interval": "100ms"}
				s := newSite(t, localpg.Options{Install: install, HBA: passwordRules, Settings: settings})
				standby := startStandby(t, s)
				synchronous.prepare(t, s)
				proxy := harness.StartProxy(t, hostsURL(s.Addr, standby.Addr))
				older := s.app.Via(proxy.Addr).Dial(t)
				s.console(proxy).Dial(t).MustQuery(t, "UPGRADE")
				c := s.app.Via(proxy.Addr).Dial(t)
				expect(t, "an older process's insert", value(older, insert), "app")
				expect(t, "the insert", value(c, insert), "app")
				harness.Must(t, s.Crash())
				awaitSearches(t, proxy)
				harness.Must(t, s.Restart(t.Context()))
				proxy.AwaitReady(t)
				expect(t, "its rows", value(c, "SELECT count(*) FROM t"), "2")
				expect(t, "those of the older process's client", value(older, "SELECT count(*) FROM t"), "2")
			})
		})
	}
}

// The primary runs on unfenced, which no node can rule out. But one that has been away asks the other hosts before it goes on.
func TestNodeThatWasCutOffLooksRoundBeforeItGoesOn(t *testing.T) {
	s := oneSite(t)
	standby := startStandby(t, s)
	link, _ := startRelay(t, s)
	other, _ := startRelay(t, s)
	other.SetTarget(standby.Addr)
	proxy := harness.StartProxy(t, hostsURL(link.Addr(), other.Addr()), "--park-timeout=5s", "--backend-wait=5s")
	c := s.app.Via(proxy.Addr).Dial(t)
	link.SetTarget(harness.FreeAddr(t))
	other.SetTarget(harness.FreeAddr(t))
	link.CutAll()
	awaitUnready(t, proxy)
	harness.Must(t, standby.Promote(t.Context()))
	expect(t, "an insert meanwhile", c.Query(insert).Code(), "53000")

	harness.Must(t, c.Send(harness.Query(insert)))
	other.SetTarget(standby.Addr)
	link.SetTarget(s.Addr)
	if c.Receive(); s.admin.Value(t, "SELECT count(*) FROM t") != "0" {
		t.Error("the old primary has got a row")
	}
}
