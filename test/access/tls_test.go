package access

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"io"
	"net"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// identity is a self-signed certificate for 127.0.0.1, which is its own authority.
type identity struct{ cert, key, certFile, keyFile string }

func newIdentity(t testing.TB, name string) identity {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	harness.Must(t, err)
	return identityOf(t, name, key)
}

func identityOf(t testing.TB, name string, key crypto.Signer) identity {
	return identityFrom(t, name, key, time.Now().Add(-time.Hour))
}

// identityFrom is valid for two hours from the given time.
func identityFrom(t testing.TB, name string, key crypto.Signer, from time.Time) identity {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotAfter: from.Add(2 * time.Hour), NotBefore: from, IsCA: true, BasicConstraintsValid: true,
	}
	certDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	harness.Must(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	harness.Must(t, err)
	text := func(kind string, der []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	}
	id := identity{cert: text("CERTIFICATE", certDER), key: text("PRIVATE KEY", keyDER)}
	id.certFile, id.keyFile = writeFile(t, "cert.pem", id.cert), writeFile(t, "key.pem", id.key)
	return id
}

func (id identity) flags() []string {
	return []string{"--tls-cert", id.certFile, "--tls-key", id.keyFile}
}

func (id identity) verifiedBy(target harness.Target) harness.Target {
	return target.With("sslmode", "verify-full").With("sslrootcert", id.certFile)
}

// serverOptions make a server show id, and take only encrypted connections.
func (id identity) serverOptions(rules ...string) localpg.Options {
	return localpg.Options{
		Settings: map[string]string{"ssl": "on"},
		Files:    map[string][]byte{"server.crt": []byte(id.cert), "server.key": []byte(id.key)},
		HBA:      append(rules, "hostssl all postgres all trust", "hostssl all all all scram-sha-256"),
	}
}

// psql runs a query with the libpq of the site's version, and returns all that it prints.
func psql(t testing.TB, s site, target harness.Target, sql string) string {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	out, _ := exec.CommandContext(ctx, s.Install.Path("psql"), "-XAtqw", "-c", sql, target.URL()).CombinedOutput() // the output tells of a failure
	return strings.TrimSpace(string(out))
}

func TestLibpqOverTLSOnBothSides(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		front, back := newIdentity(t, "proxy"), newIdentity(t, "database")
		options := back.serverOptions()
		options.Install = install
		s := newSite(t, options, "CREATE ROLE carpool SUPERUSER LOGIN PASSWORD 'pw'")
		upstream := back.verifiedBy(s.admin.As("carpool", "pw")).With("channel_binding", "require")
		app := front.verifiedBy(s.app.Via(harness.StartProxy(t, upstream.URL(), front.flags()...).Addr))

		targets := map[string]harness.Target{
			"default binding": app,
			"must bind":       app.With("channel_binding", "require"),
			"must not bind":   app.With("channel_binding", "disable"),
			"TLS 1.2":         app.With("channel_binding", "require").With("ssl_max_protocol_version", "TLSv1.2"),
			"no TLS":          app.With("sslmode", "disable"),
		}
		if install.Major >= 18 {
			targets["direct TLS, 3.2"] = app.With("sslnegotiation", "direct").With("min_protocol_version", "3.2")
		}
		for name, target := range targets {
			expect(t, name, psql(t, s, target, insert), "app")
			expect(t, name, psql(t, s, target, "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()"), "t")
		}

		c := app.Dial(t)
		harness.Must(t, c.Send(harness.Query("SELECT pg_sleep(600)")))
		harness.Eventually(t, "the sleep", func() bool {
			return back.verifiedBy(s.admin).Value(t, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "1"
		})
		harness.Must(t, c.Cancel(app.Addr))
		expect(t, "a cancel reaches an encrypted backend", c.Receive().Code(), "57014")
	})
}

func TestCertificateOutOfDateIsLogged(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	harness.Must(t, err)
	for age, want := range map[time.Duration]bool{-time.Hour: true, time.Hour: false, 3 * time.Hour: true} {
		proxy := harness.StartProxy(t, harness.Newest(t).URL, identityFrom(t, "proxy", key, time.Now().Add(-age)).flags()...)
		proxy.AwaitLog(t, "listening")
		if strings.Contains(proxy.Log(t), "tls-cert is valid only from") != want {
			t.Errorf("a certificate that is %s old:\n%s", age, proxy.Log(t))
		}
	}
}

func TestCertificateReload(t *testing.T) {
	s := oneSite(t)
	live, next := newIdentity(t, "old"), newIdentity(t, "new")
	old := identity{certFile: writeFile(t, "old.pem", live.cert)}
	proxy := harness.StartProxy(t, s.URL, live.flags()...)
	app := s.app.Via(proxy.Addr).With("channel_binding", "require")
	connected := old.verifiedBy(app).Dial(t)

	writeFile(t, live.certFile, next.cert)
	proxy.Signal(t, syscall.SIGHUP)
	harness.Eventually(t, "the mismatch to be reported", func() bool { return strings.Contains(proxy.Log(t), "tls-cert and tls-key") })
	expectLogin(t, "after half a renewal", old.verifiedBy(app), "ok")

	writeFile(t, live.keyFile, next.key)
	proxy.Signal(t, syscall.SIGHUP)
	harness.Eventually(t, "the new certificate", func() bool { return try(next.verifiedBy(app)) == "ok" })
	expect(t, "the old one is gone", strings.Contains(try(old.verifiedBy(app)), "unknown authority"), true)
	expect(t, "a client from before", value(connected, insert), "app")
}

func TestTextSentBeforeTheHandshakeIsNotTrusted(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, newIdentity(t, "proxy").flags()...)
	c := dialRaw(t, proxy.Addr).write(append(packet(tlsRequest, ""), startupPacket(version30, "user", "postgres")...))
	expect(t, "answer", c.answer(), "S")
	expect(t, "then", c.next(), "closed")
	expect(t, "admitted", proxy.Metrics(t).Sum("pgcarpool_logins_total", `outcome="admitted"`), 0)
}

func TestUpstreamIsVerified(t *testing.T) {
	t.Parallel()
	id, trusted := newIdentity(t, "database"), newIdentity(t, "another")
	s := newSite(t, id.serverOptions())
	proxy := harness.NewProxy(t, trusted.verifiedBy(s.admin).URL())
	proxy.Start(t)
	harness.Eventually(t, "the node to listen, and to report the failure", func() bool {
		log := proxy.Log(t)
		return strings.Contains(log, "msg=listening") && strings.Contains(log, "unknown authority")
	})
	expect(t, "ready", proxy.Ready(), false)
	expectLogin(t, "unverified", s.app.Via(proxy.Addr), "57P03")

	writeFile(t, trusted.certFile, id.cert)
	proxy.Signal(t, syscall.SIGHUP)
	proxy.AwaitReady(t)
	expectLogin(t, "verified", s.app.Via(proxy.Addr), "ok")
}

func TestUpstreamWithoutTLSIsRefusedWhenItIsRequired(t *testing.T) {
	s := oneSite(t)
	harness.StartProxy(t, s.admin.With("sslmode", "prefer").URL())
	proxy := harness.NewProxy(t, s.admin.With("sslmode", "require").URL())
	proxy.Start(t)
	harness.Eventually(t, "the failure to be reported", func() bool { return strings.Contains(proxy.Log(t), "does not offer TLS") })
	expect(t, "ready", proxy.Ready(), false)
}

func TestProxysCertificateDoesNotAdmitClients(t *testing.T) {
	t.Parallel()
	server, client := newIdentity(t, "database"), newIdentity(t, "postgres")
	options := server.serverOptions("hostssl all postgres all cert")
	options.Settings["ssl_ca_file"], options.Files["ca.crt"] = "ca.crt", []byte(client.cert)
	s := newSite(t, options, "ALTER ROLE postgres PASSWORD 'pw'")
	proxy := harness.StartProxy(t, server.verifiedBy(s.admin).With("sslcert", client.certFile).With("sslkey", client.keyFile).URL())
	expectLogin(t, "no password", s.admin.Via(proxy.Addr), "28P01")
	expectLogin(t, "password", s.admin.As("postgres", "pw").Via(proxy.Addr), "ok")
}

func TestProxysCertificateMayComeFromTheEnvironment(t *testing.T) {
	t.Parallel()
	server, client := newIdentity(t, "database"), newIdentity(t, "postgres")
	options := server.serverOptions("hostssl all postgres all cert")
	options.Settings["ssl_ca_file"], options.Files["ca.crt"] = "ca.crt", []byte(client.cert)
	s := newSite(t, options)
	proxy := harness.NewProxy(t, server.verifiedBy(s.admin).URL())
	proxy.Env = []string{"PGSSLCERT=" + client.certFile, "PGSSLKEY=" + client.keyFile}
	proxy.Start(t)
	proxy.AwaitReady(t)
	expectLogin(t, "an application", s.app.Via(proxy.Addr), "ok")
}

func TestPreferredTLSIsLeftOutIfTheDatabaseRejectsIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, newIdentity(t, "database").serverOptions("hostssl all app all reject", "hostnossl all app all scram-sha-256"))
	s.exec(t, "ALTER ROLE app REPLICATION")
	preferring := s.app.Via(harness.StartProxy(t, s.admin.With("sslmode", "prefer").URL()).Addr)
	expectLogin(t, "prefer", preferring, "ok")
	expectLogin(t, "replication", preferring.With("replication", "database"), "ok")
	expectLogin(t, "require", s.app.Via(harness.StartProxy(t, s.admin.With("sslmode", "require").URL()).Addr), "28000")
}

func TestPreferredTLSIsKeptIfTheHandshakeFindsNoAgreement(t *testing.T) {
	t.Parallel()
	options := newIdentity(t, "database").serverOptions("hostnossl all postgres all trust", "hostnossl all app all scram-sha-256")
	options.Settings["ssl_max_protocol_version"], options.Settings["ssl_ciphers"] = "TLSv1.2", "ECDHE-ECDSA-AES256-SHA384" // which Go lacks
	s := newSite(t, options)
	expectLogin(t, "disable", s.app.Via(harness.StartProxy(t, s.admin.With("sslmode", "disable").URL()).Addr), "ok")

	for mode, report := range map[string]string{"prefer": "sslmode=disable", "require": "TLS handshake"} {
		proxy := harness.NewProxy(t, s.admin.With("sslmode", mode).URL())
		proxy.Start(t)
		proxy.AwaitLog(t, report)
		expect(t, "ready under "+mode, proxy.Ready(), false)
	}
}

func TestPreferredTLSIsKeptIfTheHandshakeIsCutOff(t *testing.T) {
	t.Parallel()
	server, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	harness.Must(t, err)
	defer server.Close()
	harness.NewProxy(t, "postgres://postgres@"+server.Addr().String()+"/postgres?sslmode=prefer").Start(t)
	want, _ := (&pgproto3.SSLRequest{}).Encode(nil)
	for _, linger := range []int{-1, 0, -1} { // an orderly close, a reset, and the attempt behind it
		harness.Must(t, server.SetDeadline(time.Now().Add(harness.Patience)))
		conn, err := server.AcceptTCP()
		harness.Must(t, err)
		first := make([]byte, len(want))
		_, err = io.ReadFull(conn, first)
		harness.Must(t, err)
		expect(t, "the node's first message", string(first), string(want))
		_, _ = conn.Write([]byte("S"))        // a node that has given up makes another attempt
		_, _ = conn.Read(make([]byte, 1<<14)) // its hello
		harness.Must(t, conn.SetLinger(linger))
		conn.Close()
	}
}

func TestFailedReloadKeepsTheUpstreamsCertificates(t *testing.T) {
	t.Parallel()
	server := newIdentity(t, "database")
	s := newSite(t, server.serverOptions())
	rules := writeFile(t, "hba", "host all all all trust")
	proxy := harness.StartProxy(t, server.verifiedBy(s.admin).URL(), "--hba-file", rules)
	writeFile(t, rules, "half a line")
	writeFile(t, server.certFile, newIdentity(t, "another").cert)
	expect(t, "the reload failed", s.console(proxy).Dial(t).Query("RELOAD").Failed(), true)
	expectLogin(t, "afterwards", s.app.Via(proxy.Addr), "ok")
}

func TestCancelReachesABackendFromBeforeNewCertificates(t *testing.T) {
	t.Parallel()
	old, next := newIdentity(t, "database"), newIdentity(t, "database")
	s := newSite(t, old.serverOptions())
	proxy := harness.StartProxy(t, old.verifiedBy(s.admin).URL())
	c, console, watcher := s.app.Via(proxy.Addr).Dial(t), s.console(proxy).Dial(t), old.verifiedBy(s.admin).Dial(t)
	c.MustQuery(t, "BEGIN; SAVEPOINT before")
	expectCancel := func(when string) {
		answer := make(chan harness.Transcript, 1)
		go func() { answer <- c.Query("SELECT pg_sleep(3600)") }()
		harness.Eventually(t, "the sleep", func() bool {
			return watcher.MustQuery(t, "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'") != nil
		})
		harness.Must(t, c.Cancel(proxy.Addr))
		expect(t, when, (<-answer).Code(), "57014")
		c.MustQuery(t, "ROLLBACK TO before")
	}

	writeFile(t, old.certFile, next.cert)
	console.MustQuery(t, "RELOAD")
	expectCancel("once the node has the new certificate")

	harness.Must(t, s.WriteFile("server.crt", []byte(next.cert)))
	harness.Must(t, s.WriteFile("server.key", []byte(next.key)))
	watcher.MustQuery(t, "SELECT pg_reload_conf()")
	harness.Eventually(t, "the server's reload", func() bool { return psql(t, s, next.verifiedBy(s.admin), "SELECT 1") == "1" })
	expectCancel("once both have it")
}
