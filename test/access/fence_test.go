package access

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const forcedWrite = "BEGIN READ WRITE; " + insert + "; COMMIT"

// freezeNextLogin freezes the next link that sends a password, once the server has told it that it takes writes.
func freezeNextLogin(link *faultlink.Relay) <-chan *faultlink.Link {
	var begun sync.Map
	rule, frozen := faultlink.Once(func(m faultlink.Message) bool {
		if m.Is(faultlink.ToServer, 'p') {
			begun.Store(m.Link, true)
		}
		_, isNew := begun.Load(m.Link)
		return isNew && m.Is(faultlink.ToClient, 'D')
	}, faultlink.Action{Then: faultlink.Freeze})
	link.SetRule(rule)
	return frozen
}

func TestLoginFromBeforeAFenceDoesNotLiftIt(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		standby := startStandby(t, s)
		link, _ := startRelay(t, s)
		proxy := harness.StartProxy(t, hostsURL(link.Addr(), standby.Addr), "--backend-wait", "10m", "--connect-timeout", "1m")
		c := s.app.Via(proxy.Addr).Dial(t)
		frozen := freezeNextLogin(link)
		harness.Must(t, c.Send(harness.Query(forcedWrite)))
		harness.Eventually(t, "a backend to log in", func() bool { return len(frozen) > 0 })
		late := <-frozen
		harness.Eventually(t, "its link to freeze", late.Frozen)

		s.admin.Exec(t, "ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
		proxy.AwaitLog(t, "it is read-only")
		late.Resume()
		harness.Eventually(t, "that backend to be closed", func() bool { return !slices.Contains(s.admin.Rows(t, appBackends), fmt.Sprint(late.PID())) })
		harness.Must(t, standby.Promote(t.Context()))
		expect(t, "the write failed", c.Receive().Failed(), false)
		expect(t, "rows on the old primary", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
	})
}

// Clients may dial again once the proxy's own login has been refused.
func TestLoginThatCannotSeeAFenceDoesNotLiftIt(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "ALTER ROLE app SET default_transaction_read_only = off")
		standby := startStandby(t, s)
		proxy := harness.StartProxy(t, hostsURL(s.Addr, standby.Addr), "--backend-wait", "10m")
		c, admin := s.app.Via(proxy.Addr).Dial(t), s.admin.Dial(t)
		admin.MustQuery(t, "ALTER SYSTEM SET default_transaction_read_only = on")
		admin.MustQuery(t, "SELECT pg_reload_conf()")
		proxy.AwaitLog(t, "it is read-only")
		harness.Must(t, s.WriteFile("pg_hba.conf", []byte("local all all trust\nhost replication all all trust\nhost all app all scram-sha-256\n")))
		admin.MustQuery(t, "SELECT pg_reload_conf()")
		proxy.AwaitLog(t, "the database answers again") // with a refusal

		harness.Must(t, c.Send(harness.Query(forcedWrite)))
		harness.Eventually(t, "the client's login to be tried", func() bool {
			return strings.Contains(proxy.Log(t), "cannot see whether") || value(admin, "SELECT count(*) FROM t") != "0"
		})
		harness.Must(t, standby.Promote(t.Context()))
		expect(t, "the write failed", c.Receive().Failed(), false)
		expect(t, "rows on the old primary", value(admin, "SELECT count(*) FROM t"), "0")
	})
}
