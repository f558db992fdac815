package access

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A loopback client may be a balancer or a tunnel.
func TestLoopbackClientProvesThePasswordOfARoleThatHasOne(t *testing.T) {
	t.Parallel()
	s := newSite(t, localpg.Options{}, "CREATE ROLE open LOGIN; CREATE ROLE expired LOGIN PASSWORD 'pw' VALID UNTIL '2001-01-01'")
	app := s.app.Via(harness.StartProxy(t, s.URL).Addr)
	expectLogin(t, "a role without one", app.As("open", ""), "ok")
	expectLogin(t, "the right one", app, "ok")
	expectLogin(t, "none", app.As("app", ""), "28P01")
	expectLogin(t, "none, for an absent database", inDatabase(app.As("app", ""), "absent"), "28P01")
	expectLogin(t, "the right one, for an absent database", inDatabase(app, "absent"), "3D000")
	expectLogin(t, "none, after it has expired", app.As("expired", ""), "28P01")

	const pgbouncers = "SELECT rolname, CASE WHEN rolvaliduntil < now() THEN NULL ELSE rolpassword END FROM pg_authid WHERE rolname=$1 AND rolcanlogin"
	bouncer := s.app.Via(harness.StartProxy(t, s.URL, "--auth-query", pgbouncers).Addr)
	expectLogin(t, "PgBouncer's query, a role without one", bouncer.As("open", ""), "ok")
	expectLogin(t, "PgBouncer's query, none after it has expired", bouncer.As("expired", ""), "28P01")

	trusting := harness.StartProxy(t, s.URL, "--hba-file", writeFile(t, "hba", "host all all 127.0.0.1/32 trust"))
	expectLogin(t, "none, under a rule that trusts", app.As("app", "").Via(trusting.Addr), "ok")
}

func TestAuthQueryKeepsARoleOutUnderEveryMethod(t *testing.T) {
	t.Parallel()
	const query = "SELECT coalesce(rolpassword, 'none') FROM pg_authid WHERE rolname = $1 AND NOT rolsuper"
	for _, method := range []string{"trust", "password", "md5", "scram-sha-256"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, localpg.Options{HBA: []string{"host all postgres,open all trust", "host all all all " + method}},
				"CREATE ROLE dba SUPERUSER LOGIN PASSWORD 'pw'; CREATE ROLE open LOGIN")
			for _, rules := range [][]string{nil, {"--hba-file", writeFile(t, "hba", "host all all all trust")}} {
				app := s.app.Via(harness.StartProxy(t, s.URL, append(rules, "--auth-query", query)...).Addr)
				expectLogin(t, "a role that it returns", app, "ok")
				expectLogin(t, "one with no password", app.As("open", ""), "ok")
				expectLogin(t, "one that it leaves out", app.As("dba", "pw"), "28P01")
			}
		})
	}
}

func TestConsoleTakesNoOldPasswordWhileTheDatabaseIsUp(t *testing.T) {
	s := oneSite(t, "CREATE ROLE carpool SUPERUSER LOGIN PASSWORD 'leaked'")
	own := s.admin.As("carpool", "leaked")
	proxy := harness.StartProxy(t, own.URL(), append(quickCache(), "--admin-users", "carpool,app")...)
	console := inDatabase(own, "pgcarpool").Via(proxy.Addr)
	expectLogin(t, "before", console, "ok")
	expectLogin(t, "another operator, before", console.As("app", "first"), "ok")

	s.exec(t, "ALTER ROLE carpool PASSWORD 'fresh'")
	s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'carpool'")
	awaitUnready(t, proxy)
	expectLogin(t, "the old password", console, "57P03")
	expectLogin(t, "another operator", console.As("app", "first"), "ok")
	s.exec(t, "ALTER ROLE app PASSWORD 'second'")
	expectLogin(t, "that operator's old password", console.As("app", "first"), "28P01")
	harness.Must(t, s.Shutdown())
	expectLogin(t, "the same, once the database is down", console.As("app", "first"), "57P03")
	expectLogin(t, "the old password, once the database is down", console, "57P03")
}

func TestConsoleForgetsOnlyThePasswordThatTheNodeWasRefused(t *testing.T) {
	t.Parallel()
	for _, form := range []string{"scram-sha-256", "md5"} {
		t.Run(form, func(t *testing.T) {
			t.Parallel()
			change := func(text string) string {
				return fmt.Sprintf("SET password_encryption = '%s'; ALTER ROLE carpool PASSWORD '%s'", form, text)
			}
			s := newSite(t, localpg.Options{HBA: []string{"host all postgres all trust", "host all all all md5"}})
			s.exec(t, "CREATE ROLE carpool SUPERUSER LOGIN; "+change("first"))
			file := writeFile(t, "password", "first")
			proxy := harness.StartProxy(t, s.admin.As("carpool", "").URL(), "--upstream-password-file", file)
			console := inDatabase(s.admin, "pgcarpool").Via(proxy.Addr)
			rotate := func(text string) {
				harness.Must(t, os.WriteFile(file, []byte(text), 0o600))
				s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'carpool'")
				harness.Eventually(t, "the node to log in again", func() bool {
					return s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'carpool'") != "0" && proxy.Ready()
				})
			}
			inOutage := func(want map[string]string) {
				harness.Must(t, s.Shutdown())
				awaitUnready(t, proxy)
				for text, outcome := range want {
					expectLogin(t, "in the outage, "+text, console.As("carpool", text), outcome)
				}
				harness.Must(t, s.Restart(t.Context()))
				proxy.AwaitReady(t)
			}
			expectLogin(t, "before", console.As("carpool", "first"), "ok")
			s.exec(t, change("second"))
			rotate("second")
			inOutage(map[string]string{"first": "57P03", "second": "ok"})

			s.exec(t, change("third"))
			expectLogin(t, "the new one, ahead of the node", console.As("carpool", "third"), "ok")
			rotate("third")
			inOutage(map[string]string{"second": "57P03", "third": "ok"})
		})
	}
}

func TestPasswordsWithRareCharactersAreNormalizedAsTheServerDoes(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		app := s.app.Via(harness.StartProxy(t, unprivileged(t, s)).Addr)
		for i, text := range []string{"p\u00e4ss", "pa\u00a0ss", "pa\u200bss", "pa\u2150ss", "pa\U0001f201ss", "pa\u0340ss", "pa\u1806ss", "\u05d0\u2100", "\u00ad"} {
			user := fmt.Sprint("app", i)
			s.exec(t, fmt.Sprintf("CREATE ROLE %s LOGIN PASSWORD '%s'", user, text))
			expectLogin(t, fmt.Sprintf("%+q", text), app.As(user, text), "ok")
		}
	})
}

func TestMisplacedURLIsNotRepeated(t *testing.T) {
	t.Parallel()
	url := "postgres://app:hunter2@" + harness.FreeAddr(t) + "/db"
	for _, args := range [][]string{{"check", url}, {url}, {"serve", "-upstream", url}, {"check", "--upstream", "'" + url + "?sslmode=disable'"}} {
		out, err := exec.Command(harness.Binary(t), args...).CombinedOutput()
		if err == nil || strings.Contains(string(out), "hunter2") {
			t.Errorf("%q: %v\n%s", args, err, out)
		}
	}
}

func TestLoginDoesNotWaitForALockedCatalog(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		proxy := harness.StartProxy(t, s.URL)
		s.admin.Dial(t).MustQuery(t, "BEGIN; LOCK pg_depend, pg_sequence")
		expectLogin(t, "while they are locked", s.app.Via(proxy.Addr), "ok")
	})
}
