package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestCertificatesAreRenewedWithNoSignal(t *testing.T) {
	t.Parallel()
	front, back, next := newIdentity(t, "proxy"), newIdentity(t, "database"), newIdentity(t, "next")
	s := newSite(t, back.serverOptions())
	proxy := harness.StartProxy(t, back.verifiedBy(s.admin).URL(), front.flags()...)
	writeFile(t, front.certFile, next.cert)
	harness.Eventually(t, "half a renewal to be seen", func() bool {
		expectLogin(t, "after half a renewal", s.app.Via(proxy.Addr).With("sslmode", "require"), "ok")
		return strings.Contains(proxy.Log(t), "the earlier one stays in use")
	})
	writeFile(t, front.keyFile, next.key)
	writeFile(t, back.certFile, next.cert)
	harness.Must(t, s.Shutdown())
	harness.Must(t, s.WriteFile("server.crt", []byte(next.cert)))
	harness.Must(t, s.WriteFile("server.key", []byte(next.key)))
	harness.Must(t, s.Restart(t.Context()))
	harness.Eventually(t, "both new certificates", func() bool { return try(next.verifiedBy(s.app.Via(proxy.Addr))) == "ok" })
	expect(t, "generation", generation(t, proxy), 2)
}

func TestFailoverIsFollowedWithARenewedTokenAndNoSignal(t *testing.T) {
	s := oneSite(t, "CREATE ROLE plain SUPERUSER LOGIN PASSWORD 'old'")
	file := writeFile(t, "token", "old")
	link, _ := startRelay(t, s)
	link.SetTarget(harness.FreeAddr(t))
	proxy := harness.StartProxy(t, strings.Replace(hostsURL(s.Addr, link.Addr()), "postgres@", "plain@", 1), "--upstream-fenced", "--upstream-password-file", file)
	s.exec(t, "ALTER ROLE plain PASSWORD 'new'")
	writeFile(t, file, "new")
	standby := startStandby(t, s)
	link.SetTarget(standby.Addr)
	harness.Must(t, s.Crash())
	harness.Must(t, standby.Promote(t.Context()))
	proxy.AwaitLog(t, "timeline=2")
}

// redirectable starts a node whose upstream is in a file, and returns what changes that and reloads.
func redirectable(t *testing.T, s site) (*harness.Proxy, func(url string, more ...string) harness.Transcript) {
	file := writeFile(t, "pgcarpool.toml", fmt.Sprintf("upstream = %q", hostsURL(s.Addr)))
	proxy := harness.NewProxy(t, file)
	proxy.Args[1] = "--config"
	proxy.Start(t)
	proxy.AwaitReady(t)
	console := s.console(proxy).Dial(t)
	return proxy, func(url string, more ...string) harness.Transcript {
		writeFile(t, file, fmt.Sprintf("upstream = %q\n%s", url, strings.Join(more, "\n")))
		return console.Query("RELOAD")
	}
}

func TestReloadAddsAHostAndKeepsTheOneInUse(t *testing.T) {
	eachFooting(t, func(t *testing.T, f footing) {
		s := oneSite(t)
		standby := startStandby(t, s)
		f.prepare(t, s)
		proxy, reload := redirectable(t, s)
		c := s.app.Via(proxy.Addr).Dial(t)
		c.MustQuery(t, "BEGIN; "+insert)
		for url, mention := range map[string]string{hostsURL(standby.Addr): "PAUSE first", s.app.URL(): "UPGRADE"} {
			expect(t, "the refusal says "+mention, strings.Contains(reload(url).String(), mention), true)
		}
		expect(t, "the reload failed", reload(hostsURL(standby.Addr, s.Addr)).Failed(), false)
		expect(t, "a new client", value(s.app.Via(proxy.Addr).Dial(t), where), s.Addr)
		c.MustQuery(t, "COMMIT")

		f.settle(t, s)
		harness.Must(t, s.Shutdown())
		harness.Must(t, standby.Promote(t.Context()))
		proxy.AwaitLog(t, "timeline=2")
		f.expectRow(t, "the host in use", c.Query(where), standby.Addr)
	})
}

func TestReloadInAPauseMovesToAnotherCluster(t *testing.T) {
	s := oneSite(t)
	next := newSite(t, localpg.Options{HBA: passwordRules})
	harness.Must(t, next.Shutdown())
	proxy, reload := redirectable(t, s)
	console, held := s.console(proxy).Dial(t), s.app.Via(proxy.Addr).Dial(t)
	held.MustQuery(t, "SELECT pg_advisory_lock(1)")
	console.MustQuery(t, "PAUSE")
	harness.Must(t, held.Send(harness.Query(insert)))
	expect(t, "one with new names failed", reload(hostsURL(next.Addr), "databases = ['postgres=other']").Failed(), true)
	expect(t, "the reload failed", reload(hostsURL(next.Addr)).Failed(), false)
	console.MustQuery(t, "RESUME") // too soon

	harness.Must(t, next.Restart(t.Context()))
	expect(t, "the held insert failed", held.Receive().Failed(), true)
	proxy.AwaitReady(t)
	expect(t, "the host in use", value(next.app.Via(proxy.Addr).Dial(t), where), next.Addr)
	expect(t, "rows in the old cluster", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
}
