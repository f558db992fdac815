package operation

import (
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// replicationSite has a role that may open only physical replication connections, and one for logical ones.
// Target.Dial does not suit the first, since it may send a query.
func replicationSite(t *testing.T, install localpg.Install, args ...string) (s site, physical, logical harness.Target) {
	s = siteOn(t, harness.StartPostgres(t, localpg.Options{
		Install: install, Settings: map[string]string{"wal_level": "logical", "fsync": "off"},
		HBA: []string{
			"host all,replication postgres 127.0.0.1/32 trust",
			"host replication standby 127.0.0.1/32 scram-sha-256",
			"host all decoder,plain 127.0.0.1/32 scram-sha-256",
		},
	}), args...)
	s.direct.Exec(t, `CREATE ROLE standby LOGIN REPLICATION PASSWORD 'right'; CREATE ROLE decoder LOGIN REPLICATION PASSWORD 'right';
		CREATE ROLE plain LOGIN PASSWORD 'right'`)
	return s, s.proxied.As("standby", "right").With("replication", "on"), s.proxied.As("decoder", "right").With("replication", "database")
}

func TestReplicationPassesThrough(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		cert, key := selfSigned(t)
		s, physical, logical := replicationSite(t, install, "--tls-cert", tempFile(t, cert), "--tls-key", tempFile(t, key))
		program := func(name string, args ...string) string {
			out, err := exec.CommandContext(t.Context(), install.Path(name), args...).CombinedOutput()
			if err != nil {
				t.Fatalf("%s: %v\n%s", name, err, out)
			}
			return string(out)
		}

		backup := filepath.Join(t.TempDir(), "backup")
		program("pg_basebackup", "-d", physical.With("sslmode", "require").With("channel_binding", "disable").URL(), "-D", backup, "--checkpoint=fast", "--no-sync")
		program("pg_verifybackup", backup)

		s.direct.Exec(t, "CREATE TABLE words (w text)", "CREATE PUBLICATION news FOR TABLE words")
		client := logical.Dial(t)
		client.MustQuery(t, "CREATE_REPLICATION_SLOT feed LOGICAL pgoutput")
		s.proxied.Exec(t, "INSERT INTO words VALUES ('through and through')")
		wantMentions(t, program("pg_recvlogical", "-d", logical.URL(), "--slot=feed", "--start", "--no-loop", "--file=-",
			"-o", "proto_version=1", "-o", "publication_names=news", "--endpos", s.direct.Value(t, "SELECT pg_current_wal_lsn()")), "through and through")

		harness.Must(t, client.Send(harness.Query("SELECT pg_sleep(600)")))
		s.awaitSleep(t)
		harness.Must(t, client.Cancel(s.Addr))
		wantCode(t, client.Receive(), "57014")
		s.direct.Exec(t, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'decoder'")
		wantMentions(t, client.Next(), "57P01")

		harness.Must(t, physical.Pgx(t).PgConn().Conn().Close())
		harness.Eventually(t, "the WAL senders to end", func() bool {
			return s.direct.Value(t, "SELECT count(*) FROM pg_stat_replication") == "0" && s.Metrics(t).Sum("pgcarpool_replication_connections") == 0
		})
		physical.Pgx(t) // must not hold the drain up
		s.Signal(t, syscall.SIGTERM)
		s.wantExit(t, 0)
	})
}

func TestReplicationNeedsThePasswordAndARule(t *testing.T) {
	t.Parallel()
	rules := tempFile(t, "host all all all trust")
	s, physical, logical := replicationSite(t, harness.Installs(t)[0], "--hba-file", rules)
	wantRefusal(t, physical, "28000") // "all" leaves physical replication out
	wantRefusal(t, logical.As("decoder", "wrong"), "28P01")
	wantRefusal(t, logical.As("plain", "right"), "42501")
	wantRefusal(t, s.console.With("replication", "database"), "0A000")

	writeFile(t, rules, "host replication all all scram-sha-256")
	s.console.Exec(t, "RELOAD")
	harness.Must(t, physical.Pgx(t).PgConn().Exec(t.Context(), "IDENTIFY_SYSTEM").Close())
	wantRefusal(t, physical.As("standby", "wrong"), "28P01")
	wantRefusal(t, physical.As("postgres", ""), "28P01") // although the database trusts the proxy
	wantRefusal(t, physical.As("decoder", "right"), "28000")
	for _, spelling := range []string{"f", "database"} {
		wantRefusal(t, logical.With("replication", spelling), "28000")
	}
	if log := s.Log(t); strings.Contains(log, "right") {
		t.Errorf("the log holds the password:\n%s", log)
	}
}

func TestReplicationEndsWhenThePrimaryIsReplaced(t *testing.T) {
	t.Parallel()
	old := harness.StartPostgres(t, localpg.Options{Settings: map[string]string{"wal_level": "logical"}})
	standby, err := old.Standby(t.Context(), localpg.Options{})
	harness.Must(t, err)
	t.Cleanup(func() { harness.Must(t, standby.Stop()) })
	proxy := harness.StartProxy(t, old.Admin().Via(old.Addr+","+standby.Addr).URL())
	consumer := old.Admin().Via(proxy.Addr).With("replication", "database").Dial(t)
	consumer.MustQuery(t, "IDENTIFY_SYSTEM")

	old.Admin().Exec(t, "ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
	harness.Must(t, standby.Promote(t.Context()))
	harness.Eventually(t, "the consumer to be disconnected", func() bool { return consumer.Query("IDENTIFY_SYSTEM").Broken() })
}
