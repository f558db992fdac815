package access

import (
	"strings"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestHostRules(t *testing.T) {
	t.Parallel()
	s := newSite(t, localpg.Options{}, "SET password_encryption = md5; CREATE ROLE legacy LOGIN PASSWORD 'pw'")
	file := writeFile(t, "hba", `
		host    all      all        127.0.0.2/32 reject
		host    all      postgres   127.0.0.1/32 trust
		hostssl all      all        127.0.0.3/32 md5   # not without TLS
		host    postgres app,legacy 127.0.0.4/32 scram-sha-256
		host    postgres app,legacy 127.0.0.1/32 md5`)
	proxy := harness.StartProxy(t, s.URL, "--hba-file", file)
	first := func(source, user, database string) string {
		return dialRawFrom(t, source, proxy.Addr).startup(version30, "user", user, "database", database).next()
	}
	for _, c := range [][4]string{
		{"127.0.0.1", "postgres", "postgres", "AuthenticationOk"},
		{"127.0.0.2", "postgres", "postgres", "28000"},
		{"127.0.0.3", "app", "postgres", "28000"},
		{"127.0.0.1", "app", "template1", "28000"},
		{"127.0.0.1", "app", "postgres", "AuthenticationSASL"},
		{"127.0.0.1", "legacy", "postgres", "AuthenticationMD5Password"},
		{"127.0.0.4", "legacy", "postgres", "AuthenticationSASL"},
	} {
		expect(t, strings.Join(c[:3], " "), first(c[0], c[1], c[2]), c[3])
	}
	// The database trusts the proxy, so only the proxy checks these.
	expectLogin(t, "right password", s.app.Via(proxy.Addr), "ok")
	expectLogin(t, "wrong password", s.app.As("app", "second").Via(proxy.Addr), "28P01")
	expectLogin(t, "wrong md5 password", s.app.As("legacy", "second").Via(proxy.Addr), "28P01")

	writeFile(t, file, "host all all all ident")
	proxy.Signal(t, syscall.SIGHUP)
	harness.Eventually(t, "the bad rule to be reported", func() bool { return strings.Contains(proxy.Log(t), "line 1: method") })
	expect(t, "the old rules hold", first("127.0.0.2", "postgres", "postgres"), "28000")

	writeFile(t, file, "host all all 127.0.0.2/32 trust")
	proxy.Signal(t, syscall.SIGHUP)
	harness.Eventually(t, "the new rule", func() bool { return first("127.0.0.2", "postgres", "postgres") == "AuthenticationOk" })
}

func TestTrustRuleDoesNotWaiveTheDatabasesPassword(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, "--hba-file", writeFile(t, "hba", "host all all all trust"))
	s.app.Via(proxy.Addr).Dial(t) // now the proxy holds the role's key
	expectLogin(t, "no password", s.app.As("app", "").Via(proxy.Addr), "28P01")
}
