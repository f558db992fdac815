//go:build drivers

package drivers

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

const password = "correct horse"

// steadyAfter is how many inserts take every driver to its steady state:
// psycopg 3 and pgJDBC prepare a statement only on its fifth or sixth use.
const steadyAfter = 10

// startServer starts a PostgreSQL that asks the role app for SCRAM.
func startServer(t *testing.T, install localpg.Install) *harness.Postgres {
	pg := harness.StartPostgres(t, localpg.Options{
		Install:  install,
		Settings: map[string]string{"fsync": "off", "max_connections": "1000"},
		HBA:      []string{"host all postgres 127.0.0.1/32 trust", "host all app 127.0.0.1/32 scram-sha-256"},
	})
	pg.Admin().Exec(t, "CREATE ROLE app LOGIN PASSWORD '"+password+"'")
	return pg
}

// A site is one test's own database, with a proxy that reaches it through a relay.
type site struct {
	*history
	network *faultlink.Relay
	proxy   *harness.Proxy
	direct  harness.Target
	proxied harness.Target
}

func startSite(t *testing.T, pg *harness.Postgres, sslmode string, moreSchema ...string) *site {
	return startSiteWith(t, pg, sslmode, []string{"--max-backends", "12"}, moreSchema...)
}

func startSiteWith(t *testing.T, pg *harness.Postgres, sslmode string, flags []string, moreSchema ...string) *site {
	db := pg.NewDatabase(t, append([]string{schema}, moreSchema...)...)
	network, err := faultlink.Start(pg.Addr)
	harness.Must(t, err)
	t.Cleanup(network.Close)

	s := &site{
		history: &history{db: db.Pgx(t), owned: map[int64]row{}},
		network: network,
		direct:  db.As("app", password).With("sslmode", "disable"),
	}
	s.proxied = s.direct.With("sslmode", sslmode)
	if sslmode != "disable" {
		cert, key := newCertificate(t)
		flags = append(flags, "--tls-cert", cert, "--tls-key", key)
		s.proxied = s.proxied.With("sslrootcert", cert)
	}
	s.proxy = harness.StartProxy(t, pg.Admin().Via(network.Addr()).URL(), flags...)
	s.proxied = s.proxied.Via(s.proxy.Addr)
	return s
}

func newCertificate(t *testing.T) (cert, key string) {
	dir := t.TempDir()
	cert, key = filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")
	out, err := exec.CommandContext(t.Context(), "openssl", "req", "-x509", "-nodes", "-out", cert, "-keyout", key,
		"-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
		"-subj", "/CN=localhost", "-addext", "subjectAltName=IP:127.0.0.1,DNS:localhost").CombinedOutput()
	if err != nil {
		t.Fatalf("openssl: %v\n%s", err, out)
	}
	return cert, key
}

// insertTogether has each client insert a good row at the same time, and returns their IDs.
func (s *site) insertTogether(t *testing.T, clients ...*client) []int64 {
	t.Helper()
	return s.insertAll(t, clients, func() {})
}

// insertGathered is insertTogether, but locks the table's sequence until all of the rows have reached the proxy. A Parse would wait for the table.
// If that has one flush at a time, which outwaits the lock, all but the first then share a batch.
func (s *site) insertGathered(t *testing.T, clients []*client) []int64 {
	t.Helper()
	exec := func(sql string) {
		_, err := s.db.Exec(t.Context(), sql)
		harness.Must(t, err)
	}
	exec("BEGIN; ALTER SEQUENCE history_id_seq NO CYCLE")
	return s.insertAll(t, clients, func() {
		harness.Eventually(t, "the rows to wait", func() bool {
			exec("SELECT pg_stat_clear_snapshot()")
			passed := query(t, s.history, pgx.RowTo[int], `SELECT pid FROM pg_stat_activity
				WHERE datname = current_database() AND wait_event_type = 'Lock' AND application_name <> $1`, faultlink.FlushApplication)
			// A driver that asks for a description first waits for the flush's backend, and its row cannot park before that is free.
			metrics := s.proxy.Metrics(t)
			return metrics.Parked()+len(passed) >= len(clients) || metrics.Sum("pgcarpool_backend_waiters", `class="flush"`) > 0
		})
		exec("ROLLBACK")
	})
}

func (s *site) insertAll(t *testing.T, clients []*client, sent func()) []int64 {
	t.Helper()
	rows := make([]row, len(clients))
	for i, c := range clients {
		rows[i] = s.newRow()
		c.send(t, rows[i])
	}
	sent()
	ids := make([]int64, len(clients))
	for i, c := range clients {
		got := c.receive(t)
		s.acknowledge(t, rows[i], got)
		ids[i] = got.id
	}
	return ids
}

// warmUp takes the clients to their steady state.
func (s *site) warmUp(t *testing.T, clients ...*client) {
	t.Helper()
	for range steadyAfter {
		s.insertTogether(t, clients...)
	}
}
