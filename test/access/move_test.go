package access

import (
	"strings"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMoveToAnotherClusterEndsIdleClients(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		next := newSite(t, localpg.Options{Install: s.Install, HBA: passwordRules})
		link, upstream := startRelay(t, s)
		proxy := harness.StartProxy(t, upstream, "--admin-users=postgres")
		idle := s.app.Via(proxy.Addr).Dial(t)
		s.console(proxy).Exec(t, "PAUSE")
		link.SetTarget(next.Addr)
		link.CutAll()
		if got := idle.Next(); !strings.Contains(got, "57P01") {
			t.Fatalf("an idle client got %s", got)
		}
		s.console(proxy).Exec(t, "RESUME")
		proxy.AwaitReady(t)
		expect(t, "a new client", value(next.app.Via(proxy.Addr).Dial(t), insert), "app")
	})
}

// The node has opened no backend of its own since the change, so it has not met a refusal of the old password.
func TestFailoverIsFollowedWithAReloadedPassword(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE ROLE carpool SUPERUSER LOGIN PASSWORD 'old'")
		file := writeFile(t, "password", "old\n")
		link, _ := startRelay(t, s)
		link.SetTarget(harness.FreeAddr(t))
		proxy := harness.StartProxy(t, strings.Replace(hostsURL(s.Addr, link.Addr()), "postgres@", "carpool@", 1), "--upstream-fenced", "--upstream-password-file", file)
		s.exec(t, "ALTER ROLE carpool PASSWORD 'new'")
		standby := startStandby(t, s)
		link.SetTarget(standby.Addr)
		writeFile(t, file, "new\n")
		proxy.Signal(t, syscall.SIGHUP)
		proxy.AwaitLog(t, "reloaded")

		harness.Must(t, s.Crash())
		awaitUnready(t, proxy)
		harness.Must(t, standby.Promote(t.Context()))
		proxy.AwaitReady(t)
		expect(t, "the host in use", value(s.app.Via(proxy.Addr).Dial(t), where), standby.Addr)
	})
}
