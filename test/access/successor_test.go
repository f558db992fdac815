package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestNodeLeavesAFencedPrimaryOnlyForItsSuccessor(t *testing.T) {
	eachFailover(t, func(t *testing.T, s site, f footing) {
		standby, stranger := startStandby(t, s), harness.StartPostgres(t, localpg.Options{Install: s.Install})
		f.prepare(t, s)
		harness.Must(t, stranger.Shutdown())
		proxy := harness.NewProxy(t, hostsURL(s.Addr, stranger.Addr, standby.Addr))
		proxy.Start(t)
		harness.Eventually(t, "the node to start", func() bool { return proxy.Ready() || proxy.UseIfAsked(t, s.Addr) })
		harness.Must(t, stranger.Restart(t.Context()))
		c := s.app.Via(proxy.Addr).Dial(t)
		expect(t, "the host in use", value(c, where), s.Addr)
		f.settle(t, s)

		harness.Must(t, s.WriteFile("pg_hba.conf", []byte("local all all trust\nlocal replication all trust\nhost all all all reject\n")))
		s.exec(t, "SELECT pg_reload_conf()")
		harness.Eventually(t, "the fence", func() bool { return strings.HasPrefix(try(s.admin), "28000") })
		s.exec(t, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE client_addr IS NOT NULL")
		refused := dials(t, proxy, "refused")
		harness.Eventually(t, "the node to try again", func() bool { return dials(t, proxy, "refused") > refused+1 || generation(t, proxy) > 1 })
		expect(t, "generation", generation(t, proxy), 1)

		harness.Must(t, standby.Promote(t.Context()))
		proxy.AwaitReady(t)
		f.expectRow(t, "the host in use", c.Query(where), standby.Addr)
	})
}

func TestSwitchoverIsFollowedThoughTheProxysRoleIsReadOnly(t *testing.T) {
	followsSwitchover(t, "ALTER ROLE carpool SET default_transaction_read_only = on", "")
}

func TestSwitchoverIsFollowedThoughTheUpstreamURLTurnsReadOnlyOff(t *testing.T) {
	followsSwitchover(t, "", "&default_transaction_read_only=off")
}

func followsSwitchover(t *testing.T, setup, params string) {
	eachFailover(t, func(t *testing.T, s site, f footing) {
		s.exec(t, "CREATE ROLE carpool LOGIN PASSWORD 'pw'; "+setup)
		standby := startStandby(t, s)
		f.prepare(t, s)
		proxy := harness.StartProxy(t, strings.Replace(hostsURL(s.Addr, standby.Addr), "postgres@", "carpool:pw@", 1)+params)
		c := s.app.Via(proxy.Addr).Dial(t)
		expect(t, "the host in use", value(c, where), s.Addr)

		s.exec(t, "ALTER SYSTEM SET default_transaction_read_only = on")
		s.exec(t, "SELECT pg_reload_conf()")
		f.settle(t, s)
		awaitStandby(t, s)
		harness.Must(t, standby.Promote(t.Context()))
		proxy.Use(t, standby.Addr) // it cannot see the fence
		harness.Eventually(t, "the node to use the new primary", func() bool {
			return s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app'") == "0"
		})
		confirmed := f.expectRow(t, "insert", c.Query(insert), "app")
		expect(t, "rows", s.admin.Via(standby.Addr).Value(t, "SELECT count(*) FROM t"), fmt.Sprint(confirmed))
		if confirmed == 1 {
			expect(t, "the host in use", value(c, where), standby.Addr)
		}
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

func TestClientThatTurnsReadOnlyOffLeadsNoNodeToAReadOnlyHost(t *testing.T) {
	s := oneSite(t)
	copied := newSite(t, localpg.Options{HBA: passwordRules})
	copied.exec(t, "ALTER ROLE app PASSWORD "+s.admin.Value(t, "SELECT quote_literal(rolpassword) FROM pg_authid WHERE rolname = 'app'"))
	copied.admin.Exec(t, "ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
	harness.Eventually(t, "the reload", func() bool { return copied.admin.Value(t, "SHOW default_transaction_read_only") == "on" })
	link, _ := startRelay(t, s)
	proxy := harness.StartProxy(t, hostsURL(link.Addr(), copied.Addr), "--backend-wait", "10m")
	app := s.app.Via(proxy.Addr).With("default_transaction_read_only", "off")
	holder, c := app.Dial(t), app.Dial(t)
	holder.MustQuery(t, "BEGIN; SELECT 1")

	// The node's own backend lives on, so the client's dial is the first to meet the other host.
	link.SetTarget(harness.FreeAddr(t))
	s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app' AND state = 'idle'")
	tried := dials(t, proxy, "unreachable")
	harness.Must(t, c.Send(harness.Query(where)))
	harness.Eventually(t, "the node to dial", func() bool { return dials(t, proxy, "unreachable") > tried || generation(t, proxy) > 1 })
	link.SetTarget(s.Addr)
	expect(t, "the host in use", strings.Join(c.Receive().Rows(), ""), s.Addr)
	expect(t, "generation", generation(t, proxy), 1)
}

func TestFullPrimaryIsNotTakenForAFencedOne(t *testing.T) {
	t.Parallel()
	const setup = "CREATE ROLE carpool LOGIN; REVOKE EXECUTE ON FUNCTION pg_control_system() FROM PUBLIC"
	s, other := newSite(t, localpg.Options{}, setup), newSite(t, localpg.Options{}, setup)
	proxy := harness.StartProxyOn(t, s.Addr, strings.Replace(hostsURL(s.Addr, other.Addr), "postgres@", "carpool@", 1))
	s.exec(t, "ALTER ROLE carpool CONNECTION LIMIT 0")
	s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'carpool'")
	harness.Eventually(t, "the node to dial", func() bool { return dials(t, proxy, "refused") > 0 || generation(t, proxy) > 1 })
	expect(t, "generation", generation(t, proxy), 1)
}
