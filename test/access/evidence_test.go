package access

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const plainRole = "CREATE ROLE carpool LOGIN PASSWORD 'pw'"

func plainRolesURL(hosts ...string) string {
	return strings.Replace(hostsURL(hosts...), "postgres@", "carpool:pw@", 1)
}

func TestOnlyACleanRestartKeepsClientsByDefault(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, plainRole)
		first, second := harness.StartProxy(t, plainRolesURL(s.Addr)), harness.StartProxy(t, plainRolesURL(s.Addr))
		clients := []*harness.Client{s.admin.Via(first.Addr).Dial(t), s.admin.Via(second.Addr).Dial(t)}
		restart := func(stop func() error) {
			for _, c := range clients {
				c.MustQuery(t, insert)
			}
			before := generation(t, first)
			harness.Must(t, stop())
			harness.Must(t, s.Restart(t.Context()))
			for _, proxy := range []*harness.Proxy{first, second} {
				harness.Eventually(t, "the node to follow", func() bool { return generation(t, proxy) > before && proxy.Ready() })
			}
			harness.AwaitCheck(t, s.admin)
		}
		restart(s.Shutdown)
		restart(s.Shutdown)
		restart(s.Crash)
		for _, c := range clients {
			expect(t, "a client from before the crash is ended", strings.Contains(c.Next(), "57P01"), true)
		}
	})
}

// Patroni names one of its members, or in its quorum mode both, and gives each a slot. The other one lacks the last row.
func TestFailoverOfThreeMembersEndsClientsOnlyIfTheSuccessorMayLackACommit(t *testing.T) {
	t.Parallel()
	for _, one := range []struct{ setting, promoted string }{{"named", "named"}, {"named", "other"}, {"ANY 1 (named, other)", "named"}, {"ANY 1 (named, other)", "other"}} {
		t.Run(one.promoted+" of "+one.setting, func(t *testing.T) {
			t.Parallel()
			promoted, stays := one.promoted, one.promoted == "named"
			s := newSite(t, localpg.Options{HBA: []string{"host all all all trust", "host replication all all trust"}}, plainRole)
			members := map[string]*localpg.Server{"named": startStandby(t, s), "other": startStandby(t, s)}
			for name, member := range members {
				superuserAt(member.Addr).Exec(t, "ALTER SYSTEM SET primary_conninfo = '"+s.URL+"?application_name="+name+"'", "SELECT pg_reload_conf()")
			}
			s.admin.Exec(t, "ALTER SYSTEM SET synchronous_standby_names = '"+one.setting+"'", "SELECT pg_reload_conf()")
			harness.Eventually(t, "the standbys", func() bool {
				return s.admin.Value(t, `SELECT count(*) FROM pg_stat_replication WHERE flush_lsn = pg_current_wal_flush_lsn()
					AND (application_name = 'other' OR sync_state <> 'async')`) == "2"
			})
			proxy := harness.StartProxy(t, plainRolesURL(s.Addr, members["named"].Addr, members["other"].Addr), "--upstream-fenced")
			c := s.admin.Via(proxy.Addr).Dial(t)
			sender, err := strconv.Atoi(s.admin.Value(t, "SELECT pid FROM pg_stat_replication WHERE application_name = 'other'"))
			harness.Must(t, err)
			harness.Eventually(t, "its sender to stop where it holds no lock", func() bool {
				harness.Must(t, errors.Join(syscall.Kill(sender, syscall.SIGCONT), syscall.Kill(sender, syscall.SIGSTOP)))
				return s.admin.Value(t, fmt.Sprint("SELECT wait_event IS NOT DISTINCT FROM 'WalSenderMain' FROM pg_stat_activity WHERE pid = ", sender)) == "t"
			})
			c.MustQuery(t, insert)

			harness.Must(t, syscall.Kill(s.PID(), syscall.SIGQUIT))
			harness.Must(t, syscall.Kill(sender, syscall.SIGKILL))
			harness.Must(t, s.Crash())
			awaitSearches(t, proxy)
			if !stays {
				harness.Must(t, members["named"].Crash())
			}
			harness.Must(t, members[promoted].Promote(t.Context()))
			harness.Eventually(t, "the node to move", func() bool { return generation(t, proxy) > 1 && proxy.Ready() })
			if got := c.Query("SELECT count(*) FROM t"); got.Failed() == stays {
				t.Errorf("the client got:\n%s", got)
			}
		})
	}
}

func TestOneOfManyNodesKeepsItsConnectionAtAStandbyAndSeesItPromoted(t *testing.T) {
	t.Parallel()
	s := newSite(t, localpg.Options{HBA: []string{"host all all all trust", "host replication all all trust"}})
	standby := startStandby(t, s)
	for i := range 40 {
		s.admin.With("application_name", fmt.Sprintf("pgcarpool node 0 other%d holds 1 claims 0", i)).Dial(t)
	}
	proxy := harness.StartProxy(t, hostsURL(s.Addr, standby.Addr))
	harness.Eventually(t, "a later look on the same connection", func() bool {
		return superuserAt(standby.Addr).Value(t, "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgcarpool' AND query_start > backend_start + '1.4s' AND state = 'idle'") == "1"
	})
	harness.Must(t, standby.Promote(t.Context()))
	harness.Eventually(t, "the node to stop", func() bool { return strings.Contains(proxy.Objection(), "both take writes") })
}
