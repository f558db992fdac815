package operation

import (
	"net"
	"regexp"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestVersion(t *testing.T) {
	if out, status := pgcarpool(t, "--version"); status != 0 || !regexp.MustCompile(`^pgcarpool \S+\n$`).MatchString(out) {
		t.Errorf("got %q and exit status %d", out, status)
	}
}

func TestServeNamesWhatStopsItsStart(t *testing.T) {
	t.Parallel()
	running := newSite(t)
	for mention, args := range map[string][]string{
		`did you mean "--drain-delay"`:   {"--drain-dely=1s"},
		`did you mean "max-backends"`:    {"--config", tempFile(t, "max_backends = 8")},
		"absent.toml":                    {"--config=absent.toml"},
		"upstream-password-file":         {"--upstream-password-file=absent"},
		"hba-file":                       {"--hba-file", tempFile(t, "nonsense")},
		running.Addr + ": bind: address": {"--listen", running.Addr},
		running.HTTP + ": bind: address": {"--http", running.HTTP},
	} {
		wantRun(t, harness.NewProxy(t, running.direct.URL(), args...).Args, 1, mention)
	}
	wantRun(t, []string{"serve"}, 1, "upstream")
}

func TestExplain(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, createEvents, createAudited, "CREATE SCHEMA app; CREATE TABLE app.audited (n int)")
		explain := func(args ...string) []string { return append([]string{"explain", "--upstream", db.URL()}, args...) }

		wantRun(t, explain(insertEvent), 0, "Merged", `INSERT INTO "public"."events"`)
		wantRun(t, explain("INSERT INTO events (n) VALUES ($1)"), 0, "Merged")
		twoHosts := strings.Replace(db.With("default_transaction_read_only", "off").URL(), "@", "@"+harness.FreeAddr(t)+",", 1)
		wantRun(t, []string{"explain", "--upstream", twoHosts, "--upstream-fenced", insertEvent}, 0, "Merged")
		wantRun(t, explain("INSERT INTO audited VALUES (1)"), 2, "Not merged", "audit_trail", "Hint:")
		wantRun(t, explain("--set", "search_path=app, public", "INSERT INTO audited VALUES (1)"), 0, `"app"."audited"`)
		wantRun(t, explain("--set", "client_encoding=SJIS", insertEvent), 2, "Not merged", "encoding")
		wantRun(t, explain("--no-merge=events", insertEvent), 2, "Not merged", "off")
		wantRun(t, explain("INSERT INTO events (n) VALUES (1), (2)"), 0, "Merged", "2 rows merge as one unit")
		wantRun(t, explain("INSERT INTO events (n) VALUES (1)"+strings.Repeat(", (2)", 16)), 2, "more than 16 rows")
		wantRun(t, explain("UPDATE events SET n = 1 WHERE id = $1"), 0, "Merged", `UPDATE "public"."events"`)
		wantRun(t, explain("DELETE FROM events WHERE id > $1"), 2, "by a unique key.\nHint: Change one row")
		for _, placeholder := range []string{"?", "%s", "%(n)s", ":n"} {
			wantRun(t, explain("INSERT INTO events (n) VALUES ("+placeholder+")"), 2, "write them as $1")
		}
		wantRun(t, explain("-- name: Append :exec\n"+insertEvent), 0, "Merged")
		wantRun(t, explain("WITH one AS (SELECT 1) INSERT INTO audited VALUES (1)"), 2, "begins with WITH", "audit_trail")
		wantRun(t, explain("INSERT INTO audited VALUES (pg_backend_pid()) RETURNING xmin"), 2,
			"audit_trail: function public.keep reads the transaction's time.\nHint: Use clock_timestamp()", "pg_backend_pid.\nHint: Use only", "transaction ID")
		wantRun(t, explain(insertEvent+"; DROP TABLE events"), 2, "Not merged")

		if got := db.Value(t, "SELECT count(*), (SELECT is_called FROM events_id_seq) FROM events"); got != "0|f" {
			t.Errorf("rows, and whether an ID was drawn: %s", got)
		}
	})
	wantRun(t, []string{"explain", "--upstream=postgres://u@" + harness.FreeAddr(t), insertEvent}, 1, "connection refused")
}

func TestCheck(t *testing.T) {
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{
			Install:  install,
			Settings: map[string]string{"max_connections": "40", "fsync": "on"},
			HBA:      []string{"host all plain 127.0.0.1/32 scram-sha-256", "host all all 127.0.0.1/32 trust"},
		})
		admin := pg.Admin()
		admin.Exec(t, "CREATE ROLE plain LOGIN PASSWORD 'right'")
		check := func(db harness.Target, args ...string) []string {
			return append([]string{"check", "--upstream", db.URL()}, args...)
		}

		wantRun(t, check(admin), 0, "PostgreSQL "+install.Version, "can use SCRAM", "fsync is on", "allows 37")
		wantRun(t, check(admin, "--nodes=2", "--max-backends=24"), 1, "FAILED", "2 x max-backends 24 = 48")
		wantRun(t, check(admin, "--auth-query=SELECT nonsense($1)"), 1, "auth-query", "nonsense")
		wantRun(t, check(admin, "--auth-query=SELECT $1::text"), 0, "holds no stored password")
		wantRun(t, check(admin.As("plain", "right"), "--auth-query=SELECT 'md5' || md5($1)"), 0, "can use SCRAM")
		wantRun(t, check(admin, "--hba-file", tempFile(t, "hostssl all all all password")), 0, "fits no client")
		wantRun(t, check(admin, "--listen=127.0.0.1:9432"), 1, "listen and http are both")
		wantRun(t, check(admin, "--tls-cert=absent", "--tls-key=absent"), 1, "tls-cert")
		wantRun(t, check(admin, "--listen=:6432"), 0, "without encryption")
		wantRun(t, check(admin.As("plain", "wrong")), 1, "password authentication failed")
		wantRun(t, check(admin.As("plain", "")), 1, "none is set; give it in the upstream URL or in upstream-password-file")
		wantRun(t, check(admin.As("plain", ""), "--upstream-password-file", tempFile(t, "right\r\n")), 0, "may not read pg_authid")
		for text, cause := range map[string]string{
			"right \n": "white space", "\uFEFFwrong": "byte order mark", "right\n# old": "more than one line", "\xff\xfer\x00i\x00g\x00h\x00t\x00": "UTF-16",
		} {
			wantRun(t, check(admin.As("plain", ""), "--upstream-password-file", tempFile(t, text)), 1, "upstream-password-file", cause)
		}
		admin.Exec(t, "ALTER ROLE plain PASSWORD 'right '")
		wantRun(t, check(admin.As("plain", ""), "--upstream-password-file", tempFile(t, "right \n")), 0, "may not read pg_authid")
		wantRun(t, check(admin.Via(harness.FreeAddr(t))), 1, "connection refused")

		admin.Exec(t, "ALTER SYSTEM SET fsync = off", "SELECT pg_reload_conf()")
		harness.Eventually(t, "fsync to be off", func() bool { return admin.Value(t, "SHOW fsync") == "off" })
		wantRun(t, check(admin), 1, "fsync is off")
	})
}

func TestCheckTakesNoRunningNodeForDirectClients(t *testing.T) {
	t.Parallel()
	admin := harness.StartPostgres(t, localpg.Options{Settings: map[string]string{"max_connections": "43", "fsync": "on"}}).Admin()
	harness.StartProxy(t, admin.URL())
	admin.Dial(t)
	harness.Eventually(t, "one direct client and one node", func() bool {
		report, _ := pgcarpool(t, "check", "--upstream", admin.URL(), "--nodes=1")
		return strings.Contains(report, "1 x about 35 backends; the server allows 40, with 1 in use apart from the running nodes (1, ")
	})
}

func TestCheckNamesTheTimeoutOfASilentHost(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	harness.Must(t, err)
	defer silent.Close()
	wantRun(t, []string{"check", "--upstream=postgres://u@" + silent.Addr().String(), "--connect-timeout=50ms"}, 1, "no answer within connect-timeout (50ms)")
}

func TestCheckNamesTheRolesThatWouldBeRefused(t *testing.T) {
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"fsync": "on"}})
		admin := pg.Admin()
		admin.Exec(t, "CREATE ROLE proxy LOGIN", "CREATE ROLE shop LOGIN", "CREATE ROLE nobody",
			"REVOKE ALL ON pg_settings, pg_stat_activity, pg_stat_replication FROM PUBLIC")
		own := admin.As("proxy", "").URL()
		check := []string{"check", "--upstream", own}
		proxy := harness.StartProxy(t, own)
		closed := pg.NewDatabase(t)
		wantRun(t, check, 0, "each role that may log in")

		for kind, names := range map[string]string{"TABLE": backend.NeededTables, "FUNCTION": backend.NeededFunctions} {
			for name := range strings.SplitSeq(names, ", ") {
				object := kind + " " + strings.Replace(name, "current_setting", "current_setting(text, bool)", 1)
				db := pg.NewDatabase(t, "REVOKE ALL ON "+object+" FROM PUBLIC", "GRANT ALL ON "+object+" TO proxy")
				wantRun(t, check, 0, `"`+db.Database+`" by shop will be refused; there, grant the use of `+name+"\n")
				wantRefusal(t, db.As("shop", "").Via(proxy.Addr), "42501")
			}
		}

		for object, warning := range map[string]string{
			"TABLE pg_cast": "for shop, so each of their clients keeps a backend; there, grant the use of pg_cast\n",
		} {
			db := pg.NewDatabase(t, "REVOKE ALL ON "+object+" FROM PUBLIC", "GRANT ALL ON "+object+" TO proxy")
			wantRun(t, check, 0, `"`+db.Database+`" `+warning)
		}

		admin.Exec(t, "REVOKE ALL ON FUNCTION lo_create FROM PUBLIC; REVOKE ALL ON LANGUAGE plpgsql FROM PUBLIC")
		wantRun(t, check, 0, `"proxy" may not write a barrier`)

		admin.Exec(t, "REVOKE CONNECT ON DATABASE "+closed.Database+" FROM PUBLIC")
		wantRun(t, check, 0, "not tested in "+closed.Database+"; in the first, permission denied")
	})
}
