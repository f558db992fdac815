package access

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestOldPasswordLastsUntilTheRolesBackendsAreEnded(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		app := s.app.Via(harness.StartProxy(t, s.URL, quickCache()...).Addr)
		old := dialMany(t, app, 2)
		s.exec(t, "ALTER ROLE app PASSWORD 'second'")
		outwaitCache()
		fresh := app.As("app", "second").Dial(t)
		for _, c := range append(old, fresh) { // each needs a backend of its own
			c.MustQuery(t, "BEGIN; "+insert)
		}
		for _, c := range append(old, fresh) {
			c.MustQuery(t, "COMMIT")
		}

		s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app'")
		expect(t, "the client with the new password", value(fresh, "SELECT current_user"), "app")
		for _, c := range old {
			expect(t, "a client with the old one is cut off", c.Query("SELECT current_user").Broken(), true)
		}
	})
}

func TestChangedPasswordEndsItsClientsThoughTheDatabaseTrustsTheProxy(t *testing.T) {
	t.Parallel()
	s := newSite(t, localpg.Options{}, "CREATE ROLE steady LOGIN PASSWORD 'pw'")
	app := s.app.Via(harness.StartProxy(t, s.URL).Addr)
	old, steady := app.Dial(t), app.As("steady", "pw").Dial(t)
	s.exec(t, "ALTER ROLE app PASSWORD 'second'")
	expect(t, "after the change alone", value(old, "SELECT current_user"), "app")
	s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename IN ('app', 'steady')")
	harness.Eventually(t, "the client to be cut off", func() bool { return old.Query("SELECT 1").Broken() })
	expect(t, "a client whose password is unchanged", value(steady, "SELECT current_user"), "steady")
	expect(t, "a client with the new one", value(app.As("app", "second").Dial(t), "SELECT current_user"), "app")
}

func TestRevokedRightEndsAStartupOptionForNewLogins(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE ROLE finance; GRANT finance TO app; GRANT SET ON PARAMETER session_replication_role TO app")
		proxy := harness.StartProxy(t, s.URL, quickCache()...)
		for option, revoke := range map[string]string{
			"-c role=finance":                     "REVOKE finance FROM app",
			"-c session_replication_role=replica": "REVOKE SET ON PARAMETER session_replication_role FROM app",
		} {
			target := s.app.With("options", option)
			resident := target.Via(proxy.Addr).Dial(t)
			resident.MustQuery(t, "SELECT session_user")
			s.exec(t, revoke)
			outwaitCache()
			expectLogin(t, option+" directly", target, "42501")
			expect(t, option, try(target.Via(proxy.Addr)), try(target))
			expect(t, "a connected client goes on", value(resident, "SELECT session_user"), "app")
		}
	})
}

func TestClientsDoNotOutliveASwitchToAnotherCluster(t *testing.T) {
	t.Parallel()
	first, second := newSite(t, localpg.Options{}), newSite(t, localpg.Options{}) // with equal OIDs
	link, upstream := startRelay(t, first)
	proxy := harness.StartProxy(t, upstream)
	old := first.app.Via(proxy.Addr).Dial(t)
	expect(t, "before", value(old, insert), "app")
	console := first.console(proxy).Dial(t)
	console.MustQuery(t, "PAUSE")
	link.SetTarget(second.Addr)
	link.CutAll()
	proxy.AwaitLog(t, "generation=2")
	console.MustQuery(t, "RESUME")
	proxy.AwaitReady(t)
	expect(t, "a new client", value(first.app.Via(proxy.Addr).Dial(t), where), second.Addr)
	expect(t, "the old client is cut off", old.Query(where).Broken(), true)
}

func TestRowsHeldDuringASwitchToAnotherClusterAreRefusedForCertain(t *testing.T) {
	t.Parallel()
	first, second := newSite(t, localpg.Options{}), newSite(t, localpg.Options{})
	link, upstream := startRelay(t, first)
	proxy := harness.StartProxy(t, upstream, "--park-timeout", "10m")
	clients, console := dialMany(t, first.app.Via(proxy.Addr), 20), first.console(proxy).Dial(t)
	clients[0].MustQuery(t, insert)
	console.MustQuery(t, "PAUSE")
	for _, c := range clients {
		harness.Must(t, c.Send(harness.Query(insert)))
	}
	link.SetTarget(second.Addr)
	link.CutAll()
	proxy.AwaitLog(t, "generation=2")
	console.MustQuery(t, "RESUME")
	for _, c := range clients {
		if replies := c.Receive(); replies.Code() != "57P01" && replies.Code() != "28000" {
			t.Errorf("a held insert got:\n%v", replies)
		}
	}
	expect(t, "rows", second.admin.Value(t, "SELECT count(*) FROM t"), "0")
}

func TestRevokedMembershipEndsADefaultRoleForNewLogins(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE ROLE finance; GRANT finance TO app; ALTER ROLE app SET role = finance")
		app := s.app.Via(harness.StartProxy(t, s.URL, "--login-cache", "1h").Addr)
		changes := []string{"SELECT", "REVOKE finance FROM app", "CREATE ROLE staff IN ROLE finance; GRANT staff TO app", "REVOKE finance FROM staff"}
		if s.Install.Major >= 16 {
			changes = append(changes, "GRANT finance TO app", "GRANT finance TO app WITH SET FALSE")
		}
		for _, change := range changes {
			s.exec(t, change)
			want := value(s.app.Dial(t), "SELECT current_user")
			work(t, func(int) string { return strings.Fields(want + " ?")[0] })(0, app.Dial(t))
		}
	})
}

func TestDatabaseThatIsCreatedAgainIsAnotherAtOnce(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		const ask = "SELECT oid FROM pg_database WHERE datname = current_database()"
		shop := inDatabase(s.app, "shop")
		proxied := shop.Via(harness.StartProxy(t, s.URL, "--login-cache", "1h").Addr)
		s.exec(t, "CREATE DATABASE shop")
		for _, tryMeanwhile := range []bool{false, true} {
			idle, worker := proxied.Dial(t), proxied.Dial(t)
			idle.MustQuery(t, ask)
			s.exec(t, "DROP DATABASE shop WITH (FORCE)")
			if tryMeanwhile {
				expect(t, "a statement while it is gone", worker.Query(ask).Code(), "3D000")
			}
			s.exec(t, "CREATE DATABASE shop")
			if !tryMeanwhile {
				expect(t, "an old client that comes first fails", worker.Query(ask).Failed(), true)
			}
			expect(t, "a new client", value(proxied.Dial(t), ask), shop.Value(t, ask))
			expect(t, "an old client is cut off", idle.Query(ask).Broken(), true)
		}
	})
}

func TestRefusalDoesNotOutliveItsCause(t *testing.T) {
	s := oneSite(t)
	clients := dialMany(t, s.app.Via(harness.StartProxy(t, s.URL).Addr), 2)
	s.exec(t, "ALTER ROLE app NOLOGIN")
	s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app'")
	expect(t, "while the role may not log in", clients[0].Query("SELECT current_user").Code(), "28000")
	s.exec(t, "ALTER ROLE app LOGIN")
	expect(t, "afterwards", value(clients[1], "SELECT current_user"), "app")
}
