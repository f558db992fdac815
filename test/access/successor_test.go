package access

import (
	"strings"
	"testing"

	"pgcarpool/internal/testkit/localpg"
	"pgcarpool/test/harness"
)

func TestNodeLeavesAFencedPrimaryOnlyForItsSuccessor(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		standby, stranger := startStandby(t, s), harness.StartPostgres(t, localpg.Options{Install: s.Install})
		proxy := harness.StartProxy(t, hostsURL(s.Addr, stranger.Addr, standby.Addr))
		c := s.app.Via(proxy.Addr).Dial(t)
		expect(t, "the host in use", value(c, where), s.Addr)

		harness.Must(t, s.WriteFile("pg_hba.conf", []byte("local all all trust\nlocal replication all trust\nhost all all all reject\n")))
		s.exec(t, "SELECT pg_reload_conf()")
		harness.Eventually(t, "the fence", func() bool { return strings.HasPrefix(try(s.admin), "28000") })
		s.exec(t, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE client_addr IS NOT NULL")
		refused := dials(t, proxy, "refused")
		harness.Eventually(t, "the node to try again", func() bool { return dials(t, proxy, "refused") > refused+1 || generation(t, proxy) > 1 })
		expect(t, "generation", generation(t, proxy), 1)

		harness.Must(t, standby.Promote(t.Context()))
		proxy.AwaitReady(t)
		expect(t, "the host in use", value(c, where), standby.Addr)
	})
}

func TestSwitchoverIsFollowedThoughTheProxysRoleIsReadOnly(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE ROLE carpool LOGIN PASSWORD 'pw'; ALTER ROLE carpool SET default_transaction_read_only = on")
		standby := startStandby(t, s)
		proxy := harness.StartProxy(t, strings.Replace(hostsURL(s.Addr, standby.Addr), "postgres@", "carpool:pw@", 1))
		c := s.app.Via(proxy.Addr).Dial(t)
		expect(t, "the host in use", value(c, where), s.Addr)

		s.exec(t, "ALTER SYSTEM SET default_transaction_read_only = on")
		s.exec(t, "SELECT pg_reload_conf()")
		harness.Must(t, standby.Promote(t.Context()))
		harness.Eventually(t, "the node to use the new primary", func() bool {
			return s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app'") == "0"
		})
		expect(t, "insert", value(c, insert), "app")
		expect(t, "the host in use", value(c, where), standby.Addr)
	})
}

func TestRoleThatMayNotReadTheTimelineLeadsNoNodeBackToAnOldPrimary(t *testing.T) {
	s := oneSite(t, "REVOKE EXECUTE ON FUNCTION pg_control_system() FROM PUBLIC")
	standby := startStandby(t, s)
	link, _ := startRelay(t, s)
	link.SetTarget(standby.Addr)
	proxy := harness.StartProxy(t, hostsURL(s.Addr, link.Addr()))
	c := s.app.Via(proxy.Addr).Dial(t)
	harness.Must(t, s.Shutdown())
	harness.Must(t, standby.Promote(t.Context()))
	proxy.AwaitLog(t, "timeline=2")
	harness.Must(t, s.Restart(t.Context()))

	// The node's own backend lives on, so the client's dial is the first to meet the old primary.
	link.SetTarget(harness.FreeAddr(t))
	harness.Must(t, standby.Exec(t.Context(), "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app'"))
	tried := dials(t, proxy, "unreachable")
	harness.Must(t, c.Send(harness.Query(insert)))
	harness.Eventually(t, "the node to dial", func() bool { return dials(t, proxy, "unreachable") > tried || generation(t, proxy) > 2 })
	link.SetTarget(standby.Addr)
	expect(t, "the insert failed", c.Receive().Failed(), false)
	expect(t, "rows on the old primary", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
}
