package access

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// vault stands for a service that changes a role's password, and publishes it in a folder.
type vault struct {
	site
	dir string
}

func (v vault) rotate(t testing.TB, role, password string) {
	t.Helper()
	v.exec(t, fmt.Sprintf("ALTER ROLE %s PASSWORD '%s'", role, password))
	writeFile(t, filepath.Join(v.dir, role), password+"\n")
}

// endBackends leaves the node no backend that has logged in with an earlier password.
func (s site) endBackends(t testing.TB, role string) {
	t.Helper()
	s.exec(t, fmt.Sprintf("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = '%s'", role))
}

func TestRotationOfASuppliedPasswordEndsNoClient(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE ROLE plain LOGIN; CREATE ROLE carpool LOGIN")
		v := vault{s, t.TempDir()}
		for name, flags := range map[string][]string{
			"folder and look-up":     {"--backend-password-dir", v.dir},
			"command and no look-up": {"--backend-password-command", `test "$PGHOST:$PGPORT" = ` + s.Addr + ` && cat ` + v.dir + `/"$PGUSER"`},
		} {
			upstream := s.admin
			if v.rotate(t, "carpool", "own"); strings.HasPrefix(name, "command") {
				upstream = s.admin.As("carpool", "")
			}
			proxy := harness.StartProxy(t, upstream.URL(), append(flags, "--backend-password-roles=app,plain,carpool")...)
			for _, role := range []string{"app", "plain"} {
				as := func(password string) harness.Target { return s.admin.As(role, password).Via(proxy.Addr) }
				v.rotate(t, role, "first")
				clients := dialMany(t, as("first"), 4)
				for _, password := range []string{"second", "third"} {
					v.rotate(t, role, password)
					s.endBackends(t, role)
					c := startCrowd(t, clients, work(t, func(int) string { return role }))
					c.advance(t, 3)
					c.stop()
					expectLogin(t, name+": the new password", as(password), "ok")
					expectLogin(t, name+": the old password", as("first"), "28P01")
					expectLogin(t, name+": no password", as(""), "28P01")
				}
			}
			proxy.Kill()
		}
	})
}

func TestSuppliedPasswordAdmitsNobodyByItself(t *testing.T) {
	s := oneSite(t, "CREATE ROLE other LOGIN PASSWORD 'first'")
	v := vault{s, t.TempDir()}
	v.rotate(t, "app", "first")
	v.rotate(t, "other", "first")
	rules := writeFile(t, "hba", "host all all all trust")
	proxy := harness.StartProxy(t, s.URL, "--backend-password-roles=app", "--backend-password-dir", v.dir, "--hba-file", rules)
	for _, role := range []string{"app", "other"} {
		for _, database := range []string{"postgres", "pgcarpool", "missing"} {
			target := s.admin.As(role, "wrong").Via(proxy.Addr)
			target.Database = database
			expectLogin(t, role+" in "+database, target, "28P01")
		}
	}
	client := s.app.Via(proxy.Addr).Dial(t)
	s.exec(t, "ALTER ROLE app NOLOGIN")
	expectLogin(t, "a role that may not log in", s.app.Via(proxy.Addr), "28000")
	s.endBackends(t, "app")
	expect(t, "its client's insert fails", client.Query(insert).Failed(), true)
}

func TestFailingSourceOfPasswordsIsNamedAndMends(t *testing.T) {
	s := oneSite(t)
	script := writeFile(t, "token", "echo the service is down >&2; exit 3")
	proxy := harness.StartProxy(t, s.URL, "--backend-password-roles=app", "--backend-password-command", "sh "+script)
	app := s.app.Via(proxy.Addr)
	expectLogin(t, "a command that fails", app, "58000 FATAL the proxy could not get the password")
	proxy.AwaitLog(t, "the service is down")
	writeFile(t, script, "echo stale-token")
	expectLogin(t, "a wrong password", app, "58000 FATAL the database refuses the password that the proxy's backend-password-command gives")
	expectLogin(t, "another role", s.admin.Via(proxy.Addr), "ok")
	writeFile(t, script, "echo first")
	client := app.Dial(t)

	harness.Must(t, os.Remove(script))
	s.endBackends(t, "app")
	expect(t, "a password that works outlasts its source", value(client, insert), "app")
	if strings.Contains(proxy.Log(t), "stale-token") {
		t.Error("the log has a password")
	}
}

func TestClientsLogInByCertificate(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := newSite(t, localpg.Options{Install: install, HBA: passwordRules}, "CREATE ROLE other LOGIN PASSWORD 'first'")
		v := vault{s, t.TempDir()}
		v.rotate(t, "app", "first")
		node, app, other, operator, forged := newIdentity(t, "proxy"), newIdentity(t, "app"), newIdentity(t, "other"), newIdentity(t, "postgres"), newIdentity(t, "app")
		authorities := writeFile(t, "ca", app.cert+other.cert+operator.cert)
		proxy := harness.StartProxy(t, s.URL, append(node.flags(), "--tls-client-ca", authorities, "--stats-users=app",
			"--hba-file", writeFile(t, "hba", "hostssl all all all cert"), "--backend-password-roles=app", "--backend-password-dir", v.dir)...)
		as := func(role string, id identity) harness.Target {
			return node.verifiedBy(s.admin.As(role, "").Via(proxy.Addr)).With("sslcert", id.certFile).With("sslkey", id.keyFile)
		}
		expect(t, "libpq, with a supplied password", psql(t, s, as("app", app), insert), "app")
		expect(t, "a role that the database trusts", psql(t, s, as("postgres", operator), insert), "postgres")
		expectLogin(t, "another role's certificate", as("postgres", app), `28000 FATAL certificate authentication failed for user "postgres"`)
		expectLogin(t, "the right password alone", node.verifiedBy(s.app.Via(proxy.Addr)), "28000 FATAL connection requires a valid client certificate")
		expectLogin(t, "a role without a supplied password", as("other", other), "28000 FATAL the database asks for the password")
		if got := psql(t, s, as("app", forged), insert); !strings.Contains(got, "SSL") {
			t.Errorf("a certificate from another authority: %s", got)
		}

		client, console := as("app", app).Dial(t), as("app", app)
		console.Database = "pgcarpool"
		viewer := console.Dial(t)
		v.rotate(t, "app", "second")
		s.endBackends(t, "app")
		expect(t, "after a rotation", value(client, insert), "app")
		expect(t, "its console", viewer.Query("SHOW POOLS").Code(), "")

		s.exec(t, "ALTER ROLE app NOLOGIN")
		expectLogin(t, "a role that may not log in", as("app", app), "28000")
		expect(t, "its console", viewer.Query("SHOW POOLS").Code(), "28P01")

		writeFile(t, authorities, app.cert)
		harness.Eventually(t, "an authority to be withdrawn", func() bool { return try(as("postgres", operator)) != "ok" })
	})
}

func TestStatsUsersOnlyLook(t *testing.T) {
	s := oneSite(t, "CREATE ROLE other LOGIN PASSWORD 'first'")
	proxy := harness.StartProxy(t, s.URL, "--stats-users=app")
	console := s.app.Via(proxy.Addr)
	console.Database = "pgcarpool"
	viewer, refused := console.Dial(t), 0
	for _, row := range viewer.MustQuery(t, "SHOW HELP") {
		synopsis, _, _ := strings.Cut(row, "|")
		command := strings.NewReplacer(" [table]", "", " [upstream]", "", " pid", " 1").Replace(synopsis)
		want := ""
		if !strings.HasPrefix(command, "SHOW ") {
			want, refused = "42501", refused+1
		}
		expect(t, command, viewer.Query(command).Code(), want)
	}
	if refused == 0 {
		t.Error("SHOW HELP lists no command that acts")
	}
	expectLogin(t, "a role that is not listed", console.As("other", "first"), "42501")
}
