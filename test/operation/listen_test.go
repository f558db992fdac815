package operation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/pires/go-proxyproto"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// socketSite is a site that also has a second TCP address and a Unix socket.
type socketSite struct {
	site
	second, local harness.Target
	dir           string
}

func newSocketSite(t *testing.T, args ...string) socketSite {
	t.Helper()
	dir, err := os.MkdirTemp("", "socket") // t.TempDir may be too long for a socket
	harness.Must(t, err)
	t.Cleanup(func() { harness.Must(t, os.RemoveAll(dir)) })
	pg, second := harness.Newest(t), harness.FreeAddr(t)
	proxy := harness.NewProxy(t, pg.URL, args...)
	proxy.Args = append(proxy.Args, "--listen", proxy.Addr+", "+second+","+dir+":6432")
	proxy.Start(t)
	proxy.AwaitReady(t)
	s := siteOf(t, pg, proxy)
	return socketSite{s, s.direct.Via(second), s.direct.Via("").With("host", dir).With("port", "6432"), dir}
}

func TestEveryAddressServesAndDrains(t *testing.T) {
	t.Parallel()
	s := newSocketSite(t)
	var idle []*harness.Client
	for i, way := range []harness.Target{s.proxied, s.second, s.local} {
		c := way.Dial(t)
		wantRows(t, c.MustQuery(t, insertEvent), fmt.Sprint(i+1))
		wantRows(t, c.Do(harness.Extended("SELECT md5($1) = md5(repeat('xy', 1e6::int))", strings.Repeat("xy", 1e6))).Rows(), "t")
		idle = append(idle, c)
	}
	wantMentions(t, strings.Join(s.show(t, "CLIENTS", "address"), " "), s.dir)

	sleeper := s.local.Pgx(t).PgConn()
	sleep := sleeper.Exec(t.Context(), "SELECT pg_sleep(600)")
	s.awaitSleep(t)
	harness.Must(t, sleeper.CancelRequest(t.Context()))
	if e, ok := errors.AsType[*pgconn.PgError](sleep.Close()); !ok || e.Code != "57014" {
		t.Errorf("a cancel over the Unix socket gave %v", e)
	}

	s.Signal(t, syscall.SIGTERM)
	for _, c := range idle {
		wantMentions(t, c.Next(), "57P01")
	}
	s.wantExit(t, 0)
	if left, _ := os.ReadDir(s.dir); len(left) > 0 {
		t.Errorf("the node left %v", left)
	}
}

// lib/pq answers an orderly close by sending its insert again.
func TestKilledNodeResetsItsUnixClientsAndTakesItsSocketBack(t *testing.T) {
	t.Parallel()
	s := newSocketSite(t)
	inserts := []string{insertEvent, "INSERT INTO audited VALUES (1)"}
	var clients []*harness.Client
	for _, insert := range inserts {
		clients = append(clients, s.local.Dial(t))
		clients[len(clients)-1].MustQuery(t, insert)
	}
	s.direct.Dial(t).MustQuery(t, "BEGIN; LOCK events, audited")
	for i, c := range clients {
		harness.Must(t, c.Send(harness.Query(inserts[i])))
	}
	harness.Eventually(t, "both inserts to wait for the lock", func() bool {
		return s.direct.Value(t, `SELECT count(DISTINCT relation) FROM pg_locks
			WHERE NOT granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`) == "2"
	})
	wantRun(t, harness.NewProxy(t, s.direct.URL(), "--listen", s.dir+":6432").Args, 1, "address already in use")

	s.Kill()
	for _, c := range clients {
		wantMentions(t, c.Receive().String(), syscall.ECONNRESET.Error())
	}
	s.Start(t)
	s.AwaitReady(t)
	s.local.Exec(t, "SELECT 1")
}

func TestOnlyLocalRulesAdmitUnixClients(t *testing.T) {
	t.Parallel()
	rules := tempFile(t, "host all all all trust")
	s := newSocketSite(t, "--hba-file", rules)
	wantRefusal(t, s.local, "28000")

	writeFile(t, rules, "local all all trust")
	s.console.Exec(t, "RELOAD")
	s.local.Exec(t, insertEvent)
	wantRefusal(t, s.proxied, "28000")
	if info, err := os.Stat(filepath.Join(s.dir, ".s.PGSQL.6432")); err != nil || info.Mode().Perm() != 0o777 {
		t.Errorf("the socket is %v, %v", info, err)
	}
}

// The balancer in these tests is a socket on this loopback address.
const balancer = "127.0.0.2"

func dialFrom(ctx context.Context, from, to string) (net.Conn, error) {
	return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).DialContext(ctx, "tcp", to)
}

// loginFrom logs in from a loopback address, after a header.
func loginFrom(t *testing.T, target harness.Target, from, header string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(target.URL())
	harness.Must(t, err)
	config.DialFunc = func(ctx context.Context, _, addr string) (net.Conn, error) {
		conn, err := dialFrom(ctx, from, addr)
		if err == nil {
			_, err = io.WriteString(conn, header)
		}
		return conn, err
	}
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	if err == nil {
		t.Cleanup(func() { conn.Close(context.Background()) })
	}
	return conn, err
}

func proxyHeader(t *testing.T, version byte, client string) string {
	source := &net.TCPAddr{IP: net.ParseIP(client), Port: 4242}
	header, err := proxyproto.HeaderProxyFromAddrs(version, source, source).Format()
	harness.Must(t, err)
	return string(header)
}

func TestHostRulesSeeTheClientThatABalancerNames(t *testing.T) {
	t.Parallel()
	cert, key := selfSigned(t)
	s := newSite(t, "--proxy-protocol-from", balancer, "--tls-cert", tempFile(t, cert), "--tls-key", tempFile(t, key), "--hba-file", tempFile(t, `
		host    all all 127.0.0.1/32  trust
		host    all all 192.0.2.0/24  trust
		hostssl all all 2001:db8::/32 trust`))
	for name, c := range map[string]struct{ from, header, sslmode, refusal string }{
		"version 1":             {balancer, proxyHeader(t, 1, "192.0.2.1"), "disable", ""},
		"version 2":             {balancer, proxyHeader(t, 2, "192.0.2.2"), "disable", ""},
		"IPv6 with TLS":         {balancer, proxyHeader(t, 2, "2001:db8::1"), "require", ""},
		"IPv6 without":          {balancer, proxyHeader(t, 1, "2001:db8::1"), "disable", `reject host "2001:db8::1"`},
		"another network":       {balancer, proxyHeader(t, 2, "198.51.100.1"), "disable", `reject host "198.51.100.1"`},
		"a balancer's loopback": {balancer, proxyHeader(t, 2, "127.0.0.1"), "disable", `reject host "` + balancer},
		"no client named":       {balancer, "PROXY UNKNOWN\r\n", "disable", `reject host "0.0.0.0"`},
		"two headers":           {balancer, proxyHeader(t, 1, "198.51.100.1") + proxyHeader(t, 1, "192.0.2.1"), "disable", "08P01"},
		"a bad header":          {balancer, "PROXY TCP4 nonsense\r\n", "disable", "invalid PROXY header"},
		"an endless header":     {balancer, "PROXY " + strings.Repeat("x", 200), "disable", "invalid PROXY header"},
		"no header":             {balancer, "", "disable", "no PROXY header came from " + balancer},
		"not a balancer":        {"127.0.0.3", proxyHeader(t, 2, "192.0.2.1"), "disable", "does not list"},
	} {
		conn, err := loginFrom(t, s.proxied.With("sslmode", c.sslmode), c.from, c.header)
		if err == nil {
			err = conn.Exec(t.Context(), insertEvent).Close()
		}
		if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%s: got %v, want %q", name, err, c.refusal)
		}
	}
	wantRows(t, s.show(t, "CLIENTS", "address"), "192.0.2.1:4242", "192.0.2.2:4242", "[2001:db8::1]:4242")
}

func TestClientsOfALocalBalancerAreNotTrustedButPeersMayCancel(t *testing.T) {
	t.Parallel()
	s := newSite(t, "--proxy-protocol-from=127.0.0.0/8")
	if _, err := loginFrom(t, s.proxied, balancer, proxyHeader(t, 2, "192.0.2.1")); !strings.Contains(fmt.Sprint(err), "28P01") {
		t.Errorf("a remote client without a password got %v", err)
	}

	s = newSite(t, "--proxy-protocol-from=127.0.0.0/8", harness.TrustAll(t))
	conn, err := loginFrom(t, s.proxied, balancer, proxyHeader(t, 2, "127.0.0.1"))
	harness.Must(t, err)
	sleep := conn.Exec(t.Context(), "SELECT pg_sleep(600)")
	s.awaitSleep(t)
	harness.Must(t, (&harness.Client{PID: conn.PID(), Secret: conn.SecretKey()}).Cancel(s.Addr))
	wantMentions(t, fmt.Sprint(sleep.Close()), "57014")
}
