package harness

import (
	"io"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

// StartProxyOn is StartProxy for a node whose operator names the primary, since another host is silent or takes writes too.
func StartProxyOn(t testing.TB, primary, upstream string, args ...string) *Proxy {
	t.Helper()
	p := NewProxy(t, upstream, args...)
	p.Start(t)
	p.Use(t, primary)
	return p
}

// Objection returns what /readyz says while the node waits for its operator, and else "".
func (p *Proxy) Objection() string {
	response, err := httpClient.Get("http://" + p.HTTP + path.Join("/readyz", p.Section))
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); strings.Contains(string(text), "USE") {
		return string(text)
	}
	return ""
}

// Use waits until the node asks for its operator, and then names the primary.
func (p *Proxy) Use(t testing.TB, primary string) {
	t.Helper()
	Eventually(t, "the node to ask for its operator, and take "+primary, func() bool { return p.UseIfAsked(t, primary) })
}

var upstreamLogin = regexp.MustCompile(`postgres://([^@/]+)@`)

// UseIfAsked names the primary as the user in upstream, if the node waits for that, and reports whether the node has taken it.
func (p *Proxy) UseIfAsked(t testing.TB, primary string) bool {
	t.Helper()
	if p.Objection() == "" {
		return false
	}
	setting := func(flag string) string {
		if i := slices.Index(p.Args, flag); i >= 0 {
			return p.Args[i+1]
		}
		return ""
	}
	file, _ := os.ReadFile(setting("--config")) // there may be none
	config, err := pgconn.ParseConfig(upstreamLogin.FindString(setting("--upstream")+string(file)) + p.Addr + "/pgcarpool?sslmode=disable")
	Must(t, err)
	if password, err := os.ReadFile(setting("--upstream-password-file")); err == nil {
		config.Password = strings.TrimSpace(string(password))
	}
	console, err := pgconn.ConnectConfig(t.Context(), config)
	if err != nil {
		return false
	}
	defer console.Close(t.Context())
	return console.Exec(t.Context(), `USE "`+primary+`"`).Close() == nil
}

// AwaitCheck waits until a node has made a whole health check of the server since the call. A crash or a failover
// may end the clients that have been answered since the last.
func AwaitCheck(t testing.TB, server Target) {
	t.Helper()
	c := server.Dial(t)
	defer c.Close()
	for range 2 { // a census follows a check
		since := c.MustQuery(t, "SELECT now()")[0]
		Eventually(t, "a health check", func() bool {
			return c.MustQuery(t, "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'pgcarpool node %' AND query LIKE '%Prepares%' AND query_start > '"+since+"'")[0] != "0"
		})
	}
}
