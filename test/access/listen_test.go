package access

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const (
	guestRole      = "CREATE ROLE guest LOGIN PASSWORD 'pw'"
	sharedListener = "pgcarpool listen"
)

func listenAs(t *testing.T, db harness.Target) *harness.Client {
	c := db.Dial(t)
	c.MustQuery(t, "LISTEN news")
	return c
}

func expectHears(t *testing.T, s site, c *harness.Client) {
	t.Helper()
	s.exec(t, "NOTIFY news, 'heard'")
	if got := c.Next(); !strings.Contains(got, "heard") {
		t.Errorf("got %s", got)
	}
}

func expectToldOfLoss(t *testing.T, c *harness.Client) {
	t.Helper()
	if replies := (harness.Transcript{c.Next(), c.Next()}); replies.Code() != "08006" || !replies.Broken() {
		t.Errorf("got:\n%v", replies)
	}
}

func TestEndingARolesSessionsEndsExactlyItsListeners(t *testing.T) {
	for _, first := range []string{"guest", "app"} {
		t.Run(first+" listens first", func(t *testing.T) {
			s := oneSite(t, guestRole)
			app := s.app.Via(harness.StartProxy(t, s.URL).Addr)
			logins := map[string]harness.Target{"app": app, "guest": app.As("guest", "pw")}
			listenAs(t, logins[first])
			guest, other := listenAs(t, logins["guest"]), listenAs(t, app)
			s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'guest'")
			expectHears(t, s, other)
			expectToldOfLoss(t, guest)
		})
	}
}

func TestRoleWithoutListenersKeepsNoBackendForOthers(t *testing.T) {
	s := oneSite(t, guestRole)
	app := s.app.Via(harness.StartProxy(t, s.URL).Addr)
	guest, other := listenAs(t, app.As("guest", "pw")), listenAs(t, app)
	guest.Close()
	harness.Eventually(t, "the role's backends to end", func() bool {
		return s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'guest'") == "0"
	})
	expectHears(t, s, other)
}

func TestRoleThatTakesOverANameListensOnItsOwnBackend(t *testing.T) {
	s := oneSite(t, guestRole)
	guest := s.app.As("guest", "pw").Via(harness.StartProxy(t, s.URL, "--login-cache", "1ns").Addr)
	listenAs(t, guest)
	s.exec(t, "ALTER ROLE guest RENAME TO former; "+guestRole)
	present := listenAs(t, guest)
	s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'guest'")
	expectToldOfLoss(t, present)
}

// Whatever a listener is doing when the shared backend is lost, it is told once it is outside a transaction.
func TestListenersAreToldOfAFault(t *testing.T) {
	shared := func(t *testing.T, r *faultlink.Relay) *faultlink.Link {
		for _, link := range r.Links() {
			if link.Application() == sharedListener {
				return link
			}
		}
		t.Fatal("no backend listens")
		return nil
	}
	for name, fault := range map[string]func(*testing.T, site, *faultlink.Link){
		"the link is cut":   func(_ *testing.T, _ site, link *faultlink.Link) { link.Cut() },
		"the link is reset": func(_ *testing.T, _ site, link *faultlink.Link) { link.Reset() },
		"a balancer hides the backend's end": func(t *testing.T, s site, link *faultlink.Link) {
			link.Freeze()
			s.exec(t, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = '"+sharedListener+"'")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := oneSite(t)
			relay, upstream := startRelay(t, s)
			app := s.app.Via(harness.StartProxy(t, upstream).Addr)
			idle, pinned, busy, leaving := listenAs(t, app), listenAs(t, app), listenAs(t, app), listenAs(t, app)
			pinned.MustQuery(t, "SELECT pg_advisory_lock(1)")
			busy.MustQuery(t, "BEGIN; "+insert)
			leaving.MustQuery(t, "BEGIN; UNLISTEN news; LISTEN other")

			fault(t, s, shared(t, relay))
			expectToldOfLoss(t, idle)
			expectToldOfLoss(t, pinned)
			for _, c := range []*harness.Client{busy, leaving} {
				c.MustQuery(t, "COMMIT")
				expectToldOfLoss(t, c)
			}
			expect(t, "rows", s.admin.Value(t, "SELECT count(*) FROM t"), "1")
			expectHears(t, s, listenAs(t, app))
		})
	}
}

// The old primary keeps its sockets open, but the notifications are now on another.
func TestListenerIsToldWhenThePrimaryIsReplaced(t *testing.T) {
	s := oneSite(t)
	standby := startStandby(t, s)
	proxy := harness.StartProxy(t, hostsURL(s.Addr, standby.Addr))
	c := listenAs(t, s.app.Via(proxy.Addr))

	s.exec(t, "ALTER SYSTEM SET default_transaction_read_only = on")
	s.exec(t, "SELECT pg_reload_conf()")
	awaitUnready(t, proxy)
	harness.Must(t, standby.Promote(t.Context()))
	expectToldOfLoss(t, c)

	proxy.AwaitReady(t)
	c = listenAs(t, s.app.Via(proxy.Addr))
	harness.Must(t, standby.Exec(t.Context(), "NOTIFY news, 'anew'"))
	expect(t, "a notification of the new primary", strings.Contains(c.Next(), "anew"), true)
}

func TestCancelEndsTheWaitForAStalledSharedBackend(t *testing.T) {
	s := oneSite(t)
	relay, upstream := startRelay(t, s)
	proxy := harness.StartProxy(t, upstream)
	c := listenAs(t, s.app.Via(proxy.Addr))
	rule, stalled := faultlink.Once(func(m faultlink.Message) bool {
		return m.Dir == faultlink.ToServer && m.Link.Application() == sharedListener
	}, faultlink.Action{Then: faultlink.Freeze})
	relay.SetRule(rule)
	harness.Must(t, c.Send(harness.Query("UNLISTEN news")))
	link := <-stalled
	harness.Eventually(t, "the link to be held", link.Frozen)
	harness.Must(t, c.Cancel(proxy.Addr))
	expect(t, "the error", c.Receive().Code(), "57014")
	link.Resume()
	expectHears(t, s, c)
}
