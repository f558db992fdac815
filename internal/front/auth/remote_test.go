package auth_test

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.UnitMain(m) }

// remote makes a loopback connection look as if it came from another machine.
type remote struct{ net.Conn }

func (remote) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

// withCertificate borrows the standard library's test certificate.
func withCertificate(t *testing.T, config auth.Config) auth.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	cert := server.TLS.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(cert.PrivateKey)
	harness.Must(t, err)
	config.TLSCert = filepath.Join(t.TempDir(), "both.pem")
	config.TLSKey = config.TLSCert
	both := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	harness.Must(t, os.WriteFile(config.TLSCert, both, 0o600))
	return config
}

// serveRemote runs a gate with default rules, to which all clients are remote.
func serveRemote(t *testing.T, url string) (addr string) {
	log := slog.New(slog.DiscardHandler)
	upstream, err := primary.NewUpstream(backend.DefaultConfig(url), log)
	harness.Must(t, err)
	p, err := pool.New(pool.DefaultConfig(), upstream, prometheus.NewRegistry(), log)
	harness.Must(t, err)
	t.Cleanup(p.Close)
	gate, err := auth.NewGate(withCertificate(t, auth.DefaultConfig()), []auth.Upstream{{DB: p, Log: log}}, prometheus.NewRegistry(), log)
	harness.Must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if client, _, _ := gate.Admit(t.Context(), remote{conn}, false); client != nil {
				_, _ = client.Conn.Write(wire.AppendReadyForQuery(client.Unsent, wire.TxIdle)) // the client reports a failure
				client.Leave()
			}
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestRemoteClientsAlwaysProveAPassword(t *testing.T) {
	pg := harness.StartPostgres(t, localpg.Options{HBA: []string{"host all checked all scram-sha-256", "host all all all trust"}})
	pg.Admin().Exec(t, "CREATE ROLE checked LOGIN PASSWORD 'pw'; CREATE ROLE trusted LOGIN PASSWORD 'pw'; CREATE ROLE carpool LOGIN")
	lookup, noLookup := serveRemote(t, pg.URL), serveRemote(t, pg.Admin().As("carpool", "").URL())
	for _, c := range []struct{ addr, database, user, password, sslmode, want string }{
		{lookup, "postgres", "trusted", "pw", "disable", "ok"},
		{lookup, "postgres", "trusted", "", "require", "28P01"},
		{lookup, "postgres", "postgres", "", "require", "28P01"},
		{lookup, "pgcarpool", "postgres", "", "require", "28P01"},
		{lookup, "postgres", "nobody", "pw", "require", "28P01"},
		{lookup, "nowhere", "trusted", "wrong", "require", "28P01"},
		{lookup, "nowhere", "trusted", "pw", "require", "3D000"},
		{noLookup, "postgres", "trusted", "pw", "require", "28000"},
		{noLookup, "postgres", "checked", "pw", "disable", "28000"},
		{noLookup, "postgres", "checked", "wrong", "require", "28P01"},
		{noLookup, "postgres", "checked", "", "require", "28P01"},
		{noLookup, "postgres", "checked", "pw", "require", "ok"},
	} {
		target := harness.Target{Addr: c.addr, Database: c.database, User: c.user, Password: c.password}.With("sslmode", c.sslmode)
		got := "ok"
		conn, err := pgconn.Connect(t.Context(), target.URL())
		if e, ok := errors.AsType[*pgconn.PgError](err); ok {
			got = e.Code
		} else {
			harness.Must(t, err)
			conn.Conn().Close()
		}
		if got != c.want {
			t.Errorf("%+v (look-up: %v): got %s", c, c.addr == lookup, got)
		}
	}
}
