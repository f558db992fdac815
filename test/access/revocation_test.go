package access

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// outwaitCache lets the stated time pass. The promise is about that time, so there is no condition to wait on.
func outwaitCache() { time.Sleep(loginCache) }

func TestRevocationReachesNewLoginsInTheStatedTime(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		proxies := []*harness.Proxy{harness.StartProxy(t, s.URL, quickCache()...), harness.StartProxy(t, unprivileged(t, s), quickCache()...)}
		s.exec(t, "CREATE DATABASE private")
		s.exec(t, "REVOKE CONNECT ON DATABASE private FROM PUBLIC")
		for user, revoke := range map[string]string{
			"changed": "ALTER ROLE changed PASSWORD 'other'",
			"expired": "ALTER ROLE expired VALID UNTIL '2001-01-01'",
			"barred":  "ALTER ROLE barred NOLOGIN",
			"revoked": "REVOKE CONNECT ON DATABASE private FROM revoked",
			"dropped": "REVOKE CONNECT ON DATABASE private FROM dropped; DROP ROLE dropped",
		} {
			s.exec(t, "CREATE ROLE "+user+" LOGIN PASSWORD 'pw'; GRANT CONNECT ON DATABASE private TO "+user)
			target := inDatabase(s.app.As(user, "pw"), "private")
			for _, proxy := range proxies {
				expect(t, user, value(target.Via(proxy.Addr).Dial(t), "SELECT session_user"), user)
			}
			s.exec(t, revoke)
			outwaitCache()
			want := try(target)
			expect(t, user+" is let in directly", want == "ok", false)
			for _, proxy := range proxies {
				expect(t, user, try(target.Via(proxy.Addr)), want)
			}
		}
	})
}

func TestRotatedPassword(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		proxy := harness.StartProxy(t, s.URL, quickCache()...)
		app := s.app.Via(proxy.Addr)
		old := dialMany(t, app, 20)
		work(t, asApp)(0, old[0])
		s.exec(t, "ALTER ROLE app PASSWORD 'second'")

		// Twenty clients want more backends than one has opened, and must share those.
		clients := startCrowd(t, old, work(t, asApp))
		clients.advance(t, 10)
		clients.stop()
		if proxy.Metrics(t).Sum("pgcarpool_backend_dials_total", `outcome="refused"`) < 2 {
			t.Error("no new backend was tried with the old password")
		}

		killBackends := "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app'"
		s.exec(t, killBackends)
		expect(t, "no backend left", old[0].Query("SELECT current_user").Code(), "28P01")

		// A login with the new password brings none of them back.
		outwaitCache()
		expectLogin(t, "old password", app, "28P01")
		fresh := dialMany(t, app.As("app", "second"), 20)
		for _, c := range old[1:] {
			expect(t, "a client with the old password is cut off", c.Query("INSERT INTO t (n) VALUES (-1)").Broken(), true)
		}
		expect(t, "their rows", s.admin.Value(t, "SELECT count(*) FROM t WHERE n = -1"), "0")
		s.exec(t, killBackends)
		startCrowd(t, fresh, work(t, asApp)).advance(t, 3)
	})
}

func TestRotatedPasswordWithNoFlushBackend(t *testing.T) {
	s := oneSite(t)
	c := s.app.Via(harness.StartProxy(t, s.URL).Addr).Dial(t)
	expect(t, "before", value(c, "SELECT current_user"), "app")
	s.exec(t, "ALTER ROLE app PASSWORD 'second'")
	expect(t, "first insert", value(c, insert), "app")
}

func TestRotatedPasswordWithAnotherClientsLock(t *testing.T) {
	s := oneSite(t)
	app := s.app.Via(harness.StartProxy(t, s.URL).Addr)
	clients := dialMany(t, app, 2)
	clients[0].MustQuery(t, "SELECT current_user")
	s.awaitSweep(t, app)
	s.exec(t, "ALTER ROLE app PASSWORD 'second'")
	clients[0].MustQuery(t, "SELECT pg_advisory_lock(1)")
	expect(t, "the other's query", value(clients[1], "SELECT current_user"), "app")
}

func TestRotatedPasswordWithAnotherClientsCustomSetting(t *testing.T) {
	s := oneSite(t)
	clients := dialMany(t, s.app.Via(harness.StartProxy(t, s.URL).Addr), 2)
	s.exec(t, "ALTER ROLE app PASSWORD 'second'")
	clients[0].MustQuery(t, "SET app.tenant = 'acme'")
	expect(t, "the other's query", value(clients[1], "SELECT current_setting('session_authorization')"), "app")
	expect(t, "the other's insert", value(clients[1], insert), "app")
	if replies := clients[1].Query("SELECT current_setting('app.tenant', true) IS NULL"); replies.Code() != "28000" && !slices.Equal(replies.Rows(), []string{"t"}) {
		t.Errorf("the other's tenant:\n%v", replies)
	}
	expect(t, "its own", value(clients[0], "SHOW app.tenant"), "acme")
}

func TestRotatedPasswordWithAnotherClientsTemporaryTable(t *testing.T) {
	s := oneSite(t)
	clients := dialMany(t, s.app.Via(harness.StartProxy(t, s.URL).Addr), 2)
	s.exec(t, "ALTER ROLE app PASSWORD 'second'")
	const create = "CREATE TEMP TABLE staging (n int) ON COMMIT DROP"
	for range 5 {
		clients[0].MustQuery(t, create)
		expect(t, "the other's query", value(clients[1], "SELECT current_user"), "app")
	}
	expect(t, "the other's first temporary table", clients[1].Query(create).Code(), "28000")
	expect(t, "its next query", value(clients[1], "SELECT current_user"), "app")
}

func TestRotatedPasswordWithAVariableOfADomain(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, `CREATE DOMAIN amount AS numeric(9, 1);
			CREATE FUNCTION rounded(n numeric) RETURNS numeric LANGUAGE plpgsql AS 'DECLARE a amount := n; BEGIN RETURN a; END'`)
		clients := dialMany(t, s.app.Via(harness.StartProxy(t, s.URL).Addr), 9)
		newcomer, clients := clients[0], clients[1:] // a session that has called it keeps the old type, with no proxy too
		s.exec(t, "ALTER ROLE app PASSWORD 'second'")
		const call = "SELECT rounded(1.234)"
		calls := startCrowd(t, clients, func(_ int, c *harness.Client) bool {
			got := value(c, call) + " " + value(c, insert)
			expect(t, "a call and an insert", got, "1.2 app")
			return got == "1.2 app"
		})
		calls.advance(t, 3)
		s.exec(t, "CREATE TABLE other (n int); CREATE TYPE mood AS ENUM ()")
		calls.advance(t, 3)
		calls.stop()

		s.exec(t, "ALTER DOMAIN amount RENAME TO old_amount; CREATE DOMAIN amount AS numeric(9, 2)")
		if replies := newcomer.Query(call); replies.Code() != "28P01" && !slices.Equal(replies.Rows(), []string{"1.23"}) {
			t.Errorf("a call after the type is replaced:\n%v", replies)
		}
	})
}

func TestRotatedPasswordWithStartupParameters(t *testing.T) {
	s := oneSite(t)
	app := s.app.Via(harness.StartProxy(t, s.URL, "--max-backends", "24").Addr)
	c := app.With("TimeZone", "Asia/Tokyo").Dial(t)
	tenants := map[string]*harness.Client{}
	for _, name := range []string{"acme", "bolt", "cogs"} {
		tenants[name] = app.With("options", "-c app.tenant="+name).Dial(t)
	}
	s.exec(t, "ALTER ROLE app PASSWORD 'second'")
	for name, tenant := range tenants {
		expect(t, "a tenant's first query", value(tenant, "SELECT set_config('app.tenant', NULL, false)"), name)
		expect(t, "its first insert", value(tenant, insert), "app")
	}
	expect(t, "first query", value(c, "SHOW TimeZone"), "Asia/Tokyo")
	expect(t, "first insert", value(c, insert), "app")
}

func TestOwnPasswordIsReloaded(t *testing.T) {
	s := oneSite(t, "CREATE ROLE carpool SUPERUSER LOGIN PASSWORD 'old'")
	file := writeFile(t, "password", "old\n")
	proxy := harness.StartProxy(t, s.admin.As("carpool", "").URL(), "--upstream-password-file", file)
	s.exec(t, "ALTER ROLE carpool PASSWORD 'new'")
	s.exec(t, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'carpool'")
	harness.Eventually(t, "the proxy to be unready", func() bool { return !proxy.Ready() })
	writeFile(t, file, "new\n")
	proxy.Signal(t, syscall.SIGHUP)
	proxy.AwaitReady(t)
	expectLogin(t, "after the reload", s.app.Via(proxy.Addr), "ok")
}

func TestClientOfDroppedRoleDoesNotBecomeItsSuccessor(t *testing.T) {
	s := oneSite(t)
	app := s.app.Via(harness.StartProxy(t, s.URL, quickCache()...).Addr)
	old := app.Dial(t)
	expect(t, "before", value(old, "SELECT current_user"), "app")
	s.exec(t, "DROP ROLE app; CREATE ROLE app SUPERUSER LOGIN PASSWORD 'second'")
	outwaitCache()
	const super = "SELECT rolsuper FROM pg_roles WHERE rolname = current_user"
	expect(t, "the successor", value(app.As("app", "second").Dial(t), super), "t")
	expect(t, "the old client is cut off", old.Query(super).Broken(), true)
}

func TestAlteredDefaultsReachNewSessions(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE TABLE zones (zone text DEFAULT current_setting('app.zone', true), at timestamptz); GRANT ALL ON zones TO app")
		app := s.app.Via(harness.StartProxy(t, s.URL, quickCache()...).Addr)
		startCrowd(t, dialMany(t, app, 8), work(t, asApp)).advance(t, 3)
		steps := []harness.Step{
			harness.Query("SELECT current_setting('work_mem'), current_setting('app.zone', true), current_setting('statement_timeout')"),
			harness.Query("INSERT INTO zones (at) VALUES ('2020-01-01 00:00+00') RETURNING zone, at"),
		}
		for _, alter := range []string{
			"SELECT",
			"ALTER ROLE app SET TimeZone = 'Asia/Tokyo'; ALTER ROLE app SET app.zone = 'east'",
			"ALTER DATABASE postgres SET work_mem = '7MB'",
			"ALTER ROLE app IN DATABASE postgres SET statement_timeout = '1min'",
			"ALTER ROLE app RESET ALL",
		} {
			s.exec(t, alter)
			outwaitCache()
			direct, proxied := s.app.Dial(t), app.Dial(t)
			if !maps.Equal(direct.Params, proxied.Params) {
				t.Errorf("after %s:\n got %v\nwant %v", alter, proxied.Params, direct.Params)
			}
			for range 5 {
				harness.Compare(t, direct, proxied, steps...)
			}
		}
	})
}

func TestDatabaseCanBeDroppedOnceItsClientsHaveLeft(t *testing.T) {
	s := oneSite(t, "CREATE DATABASE scratch")
	admin := s.admin.Via(harness.StartProxy(t, s.URL).Addr)
	inDatabase(admin, "scratch").Exec(t, "CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
	c := admin.Dial(t)
	harness.Eventually(t, "the drop", func() bool { return strings.Contains(c.Query("DROP DATABASE scratch").String(), "DROP DATABASE") })
}
