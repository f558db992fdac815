package access

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func inDatabase(target harness.Target, database string) harness.Target {
	target.Database = database
	return target
}

// unprivileged creates a role that may not read stored passwords, and returns its upstream URL.
func unprivileged(t testing.TB, s site) string {
	s.exec(t, "CREATE ROLE carpool LOGIN PASSWORD 'own secret'")
	return s.admin.As("carpool", "own secret").URL()
}

func TestLoginsEndAsTheyWouldDirectly(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"trust", "trust by default", "lookup", "no lookup"} {
		t.Run(mode, func(t *testing.T) {
			harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
				options := localpg.Options{Install: install, HBA: passwordRules}
				var flags []string
				if mode == "trust" {
					flags = []string{"--hba-file", writeFile(t, "hba", "host all all all trust")}
				}
				if strings.HasPrefix(mode, "trust") {
					options.HBA = []string{"host all banned all reject", "host all all all trust"}
				}
				long := strings.Repeat("n", 63)
				s := newSite(t, options, `
					CREATE ROLE nologin PASSWORD 'pw';
					CREATE ROLE expired LOGIN PASSWORD 'pw' VALID UNTIL '2001-01-01';
					CREATE ROLE nopassword LOGIN;
					CREATE ROLE banned LOGIN PASSWORD 'pw';
					CREATE ROLE limited LOGIN PASSWORD 'pw' CONNECTION LIMIT 0;
					CREATE ROLE "o'; --" LOGIN PASSWORD 'pw';
					CREATE ROLE `+long+` LOGIN PASSWORD 'pw'`,
					"CREATE DATABASE private", "REVOKE CONNECT ON DATABASE private FROM PUBLIC")
				if mode == "trust by default" { // which holds for roles without a password
					s.exec(t, "UPDATE pg_authid SET rolpassword = NULL")
				}
				upstream := s.URL
				if mode == "no lookup" {
					upstream = unprivileged(t, s)
				}
				proxy := harness.StartProxy(t, upstream, flags...)
				refused := 0
				for name, target := range map[string]harness.Target{
					"right password":   s.app,
					"wrong password":   s.app.As("app", "second"),
					"unknown role":     s.app.As("nobody", "pw"),
					"NOLOGIN":          s.app.As("nologin", "pw"),
					"expired":          s.app.As("expired", "pw"),
					"no password":      s.app.As("nopassword", "pw"),
					"pg_hba.conf":      s.app.As("banned", "pw"),
					"connection limit": s.app.As("limited", "pw"),
					"SQL in the name":  s.app.As("o'; --", "pw"),
					"overlong name":    s.app.As(long+"more", "pw"),
					"unknown database": inDatabase(s.app, "nowhere"),
					"both unknown":     inDatabase(s.app.As("nobody", "pw"), "nowhere"),
					"no CONNECT":       inDatabase(s.app, "private"),
					"closed database":  inDatabase(s.app, "template0"),
					"unknown setting":  s.app.With("no_such_setting", "1"),
					"bad value":        s.app.With("options", "-c work_mem=lots"),
					"forbidden option": s.app.With("options", "-c log_statement=all"),
					"another's role":   s.app.With("options", "-c role=postgres"),
				} {
					want := try(target)
					expect(t, name, try(target.Via(proxy.Addr)), want)
					if want != "ok" {
						refused++
					}
				}
				if refused < 12 {
					t.Errorf("the server itself refused only %d logins", refused)
				}
			})
		})
	}
}

func TestEachMethodWritesRowsAsItsRole(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		const odd = "p\u00e4ss\u00a0w\u00adort" // SASLprep maps one character and drops another
		s.exec(t, `CREATE ROLE plain LOGIN PASSWORD 'pw'; CREATE ROLE odd LOGIN PASSWORD '`+odd+`';
			SET password_encryption = md5; CREATE ROLE legacy LOGIN PASSWORD 'pw';
			CREATE FUNCTION stored_password(name) RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog
				AS 'SELECT rolpassword FROM pg_authid WHERE rolname = $1'`)
		own := unprivileged(t, s)
		byLookup := map[string]string{"app": "SASL", "odd": "SASL", "legacy": "MD5Password", "plain": "CleartextPassword"}
		passwords := map[string]string{"app": "first", "odd": odd, "legacy": "pw", "plain": "pw"}
		for name, setup := range map[string]struct {
			proxy   *harness.Proxy
			methods map[string]string
		}{
			"pg_authid":  {harness.StartProxy(t, s.URL), byLookup},
			"auth-query": {harness.StartProxy(t, own, "--auth-query", "SELECT $1::name, stored_password($1)"), byLookup},
			"no lookup":  {harness.StartProxy(t, own), nil},
		} {
			for user, password := range passwords {
				what, target := name+", "+user, s.app.As(user, password).Via(setup.proxy.Addr)
				method := setup.methods[user]
				if setup.methods == nil {
					method = "CleartextPassword"
				}
				expect(t, what, dialRaw(t, target.Addr).startup(version30, "user", user, "database", "postgres").next(), "Authentication"+method)
				want := psql(t, s, s.app.As(user, password), "SELECT '"+user+"'") // with the warnings of its login
				expect(t, what+": merged", setup.proxy.Merges(t, func() { expect(t, what, psql(t, s, target, insert), want) }), true)
				expect(t, what, psql(t, s, target, "SELECT session_user"), want)
				expectLogin(t, what, target.As(user, "a wrong guess"), "28P01")
			}
			for _, secret := range []string{"own secret", "a wrong guess", "SCRAM-SHA-256$", odd} {
				expect(t, name+": the log holds "+secret, strings.Contains(setup.proxy.Log(t), secret), false)
			}
		}
	})
}

func TestFailedLookupNeverWeakensTheMethod(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, unprivileged(t, s), "--auth-query", "SELECT rolpassword FROM pg_authid WHERE rolname = $1")
	expect(t, "first reply", dialRaw(t, proxy.Addr).startup(version30, "user", "app", "database", "postgres").next(), "57P03")
	proxy.AwaitLog(t, "permission denied")
}

func TestRefusalIsNotRemembered(t *testing.T) {
	t.Parallel()
	s := newSite(t, localpg.Options{})
	proxy := harness.StartProxy(t, s.URL, "--login-cache", "1h")
	late := inDatabase(s.app.As("late", ""), "later").Via(proxy.Addr)
	expectLogin(t, "no role", late, "28000")
	s.exec(t, "CREATE ROLE late LOGIN")
	expectLogin(t, "no database", late, "3D000")
	s.exec(t, "CREATE DATABASE later")
	expectLogin(t, "both made", late, "ok")
}

// startRelay puts a relay in front of a server, and returns it with its upstream URL.
func startRelay(t testing.TB, s site) (*faultlink.Relay, string) {
	r, err := faultlink.Start(s.Addr)
	harness.Must(t, err)
	t.Cleanup(r.Close)
	return r, s.admin.Via(r.Addr()).URL()
}

func TestSteadyLoginsCostTheDatabaseOnlyCheapQueries(t *testing.T) {
	t.Parallel()
	// Where the server checks passwords, a new tenant may get a backend at once.
	t.Run("with a password", func(t *testing.T) {
		steadyLogins(t, oneSite(t), 2, func(int) string { return "" })
	})
	t.Run("tenants that are trusted", func(t *testing.T) {
		t.Parallel()
		steadyLogins(t, newSite(t, localpg.Options{}, "ALTER ROLE app PASSWORD NULL"), 1, func(i int) string { return fmt.Sprint("-c app.tenant=", i) })
	})
}

func steadyLogins(t *testing.T, s site, stampsEach float64, options func(int) string) {
	t.Helper()
	link, upstream := startRelay(t, s)
	proxy := harness.StartProxy(t, upstream, "--login-cache", "1h")
	app := s.app.Via(proxy.Addr)
	app.Dial(t)
	app.Dial(t) // with a password, this brings a second backend
	before := proxy.Metrics(t)

	const backends = "SELECT pid FROM pg_stat_activity WHERE usename = 'app' ORDER BY pid"
	profiled := s.admin.Rows(t, backends)
	expect(t, "at most two backends", len(profiled) <= 2, true)
	var messages atomic.Int64
	link.SetRule(func(m faultlink.Message) faultlink.Action {
		if m.Dir == faultlink.ToServer && slices.Contains(profiled, fmt.Sprint(m.Link.PID())) && m.Type != wire.MsgTerminate {
			messages.Add(1)
		}
		return faultlink.Action{}
	})
	for i := range 100 {
		name := fmt.Sprint("worker ", i)
		c := app.With("application_name", name).With("options", options(i)).Dial(t)
		expect(t, "application_name", c.Params["application_name"], name)
	}
	expect(t, "messages to the role's backend", messages.Load(), 0)
	expect(t, "the role's backends", fmt.Sprint(s.admin.Rows(t, backends)), fmt.Sprint(profiled))
	checks := proxy.Metrics(t).Since(before)
	expect(t, "checks", checks.Sum("pgcarpool_login_checks_total"), 100*stampsEach)
	expect(t, "of which stamps", checks.Sum("pgcarpool_login_checks_total", `kind="stamp"`), 100*stampsEach)
}

func TestConsoleLoginIsCheckedAndOutlastsTheDatabase(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, append(quickCache(), "--admin-users", "app")...)
	console := inDatabase(s.app, "pgcarpool").Via(proxy.Addr)
	expectLogin(t, "wrong password", console.As("app", "second"), "28P01")
	expectLogin(t, "right password", console, "ok")

	harness.Must(t, s.Shutdown())
	harness.Eventually(t, "the proxy to notice", func() bool { return !proxy.Ready() })
	outwaitCache()
	expectLogin(t, "wrong password, database down", console.As("app", "second"), "57P03")
	expectLogin(t, "right password, database down", console, "ok")
	expectLogin(t, "ordinary login, database down", s.app.Via(proxy.Addr), "57P03")
}

// The server hangs up on a password of this length, which must not pass for an outage.
func TestOneBrokenLoginIsNoOutage(t *testing.T) {
	s := oneSite(t, "CREATE ROLE plain LOGIN PASSWORD 'pw'")
	proxy := harness.StartProxy(t, s.URL)
	expect(t, "admitted", try(s.app.As("plain", strings.Repeat("x", 65534)).Via(proxy.Addr)) == "ok", false)
	expect(t, "an outage was declared", strings.Contains(proxy.Log(t), "cannot reach a writable database\" error"), false)
}

func TestDocumentedLookup(t *testing.T) {
	s := oneSite(t, "ALTER ROLE postgres PASSWORD 'pw'")
	page, err := os.ReadFile("../../docs/security.md")
	harness.Must(t, err)
	_, example, _ := strings.Cut(string(page), "```sql")
	example, _, _ = strings.Cut(example, "```")
	s.exec(t, example)
	proxy := harness.StartProxy(t, s.admin.As("pgcarpool", "...").URL(), "--auth-query", "SELECT pgcarpool.stored_password($1)",
		"--hba-file", writeFile(t, "hba", "host all all all scram-sha-256"))
	expectLogin(t, "an application", s.app.Via(proxy.Addr), "ok")
	expectLogin(t, "a superuser", s.admin.As("postgres", "pw").Via(proxy.Addr), "28P01")
}
