package access

import (
	"strings"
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

// Patroni names one of its members, and gives each a slot.
func TestFailoverOfThreeMembersEndsClientsOnlyIfTheSuccessorWasNotWaitedFor(t *testing.T) {
	t.Parallel()
	for promoted, stays := range map[string]bool{"named": true, "other": false} {
		t.Run(promoted, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, localpg.Options{HBA: []string{"host all all all trust", "host replication all all trust"}}, plainRole)
			members := map[string]*localpg.Server{"named": startStandby(t, s), "other": startStandby(t, s)}
			stream := func(name, conninfo string) {
				harness.Must(t, members[name].Exec(t.Context(), "ALTER SYSTEM SET primary_conninfo = '"+conninfo+"'"))
				harness.Must(t, members[name].Exec(t.Context(), "SELECT pg_reload_conf()"))
			}
			for name := range members {
				stream(name, s.URL+"?application_name="+name)
			}
			s.admin.Exec(t, "ALTER SYSTEM SET synchronous_standby_names = named", "SELECT pg_reload_conf()")
			awaitSenders := func(count string) {
				harness.Eventually(t, "the standbys", func() bool {
					return s.admin.Value(t, `SELECT count(*) FROM pg_stat_replication WHERE flush_lsn = pg_current_wal_flush_lsn()
						AND (application_name = 'other' OR sync_state = 'sync')`) == count
				})
			}
			awaitSenders("2")
			proxy := harness.StartProxy(t, plainRolesURL(s.Addr, members["named"].Addr, members["other"].Addr), "--upstream-fenced")
			c := s.admin.Via(proxy.Addr).Dial(t)
			stream("other", "")
			awaitSenders("1")
			c.MustQuery(t, insert)

			harness.Must(t, s.Crash())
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
