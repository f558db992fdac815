package operation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// withStandbys returns a node at which the name "replica" leads to two standbys, by their addresses.
func withStandbys(t *testing.T, install localpg.Install, args ...string) (proxy *harness.Proxy, replica harness.Target, standbys map[string]*localpg.Server) {
	t.Helper()
	pg := harness.StartPostgres(t, localpg.Options{Install: install, Settings: map[string]string{"fsync": "off"}})
	pg.Admin().Exec(t, createEvents, insertEvent, "CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'")
	standbys = map[string]*localpg.Server{}
	var hosts []string
	for range 2 {
		// A standby often has its primary's configuration.
		standby, err := pg.Standby(t.Context(), localpg.Options{Install: install, Settings: map[string]string{"fsync": "off", "synchronous_standby_names": "absent"}})
		harness.Must(t, err)
		t.Cleanup(func() { harness.Must(t, standby.Stop()) })
		standbys[standby.Addr], hosts = standby, append(hosts, standby.Addr)
	}
	proxy = harness.StartProxy(t, pg.URL, append(args, "--config", tempFile(t, fmt.Sprintf(
		"[upstreams.reads]\nupstream = 'postgres://postgres@%s,%s/postgres'\nstandby = true\ndatabases = 'replica=postgres'", pg.Addr, strings.Join(hosts, ","))))...)
	awaitStatus(t, proxy, "/readyz/reads", http.StatusOK)
	awaitStatus(t, proxy, "/readyz/default", http.StatusOK)
	return proxy, into(pg.Admin().Via(proxy.Addr), "replica"), standbys
}

const serversAddress = "SELECT '127.0.0.1:' || current_setting('port')"

func TestStandbyAnswersAsDirectly(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		_, replica, standbys := withStandbys(t, install)
		wantRows(t, into(replica, "postgres").Rows(t, "SELECT pg_is_in_recovery()"), "f")
		used := standbys[replica.Value(t, serversAddress)]
		direct, proxied := into(replica, "postgres").Via(used.Addr).Dial(t), replica.Dial(t)
		for _, sql := range []string{
			"SELECT pg_is_in_recovery(), * FROM events", insertEvent, "UPDATE events SET n = 2", "SELECT nextval('events_id_seq')",
			"LISTEN news", "NOTIFY news", "UNLISTEN *", "CREATE TEMP TABLE t ()", "SHOW transaction_read_only",
			"SET work_mem = '7MB'", "SET app.tenant = 'a'", "SHOW work_mem", "PREPARE p AS TABLE events", "EXECUTE p",
			"BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE events", "COMMIT", "BEGIN", "LISTEN news", "COMMIT",
			"SET default_transaction_isolation = serializable", "TABLE events", "RESET default_transaction_isolation", "TABLE events",
			"SELECT pg_advisory_lock_shared(1)", "SELECT pg_advisory_unlock_all()", "DISCARD ALL",
			"SELECT run('SET synchronous_commit = off')", "TABLE events", "DO 'BEGIN COMMIT; END'", "DISCARD ALL", "TABLE events",
		} {
			harness.Compare(t, direct, proxied, harness.Query(sql), harness.Extended(sql))
		}
		wantRows(t, []string{proxied.Params["in_hot_standby"]}, "on")
		if log := readFile(t, used.LogPath()); strings.Contains(log, "recovery is in progress") {
			t.Errorf("a query of the node's own has failed:\n%s", log)
		}
	})
}

func TestStandbysStandInForEachOther(t *testing.T) {
	t.Parallel()
	proxy, replica, standbys := withStandbys(t, harness.Installs(t)[0])
	old := replica.Dial(t)
	first := old.MustQuery(t, serversAddress)[0]
	harness.Must(t, standbys[first].Crash())
	delete(standbys, first)
	for address, other := range standbys {
		proxy.AwaitLog(t, "address="+address)
		awaitStatus(t, proxy, "/readyz/reads", http.StatusOK)
		wantRows(t, replica.Rows(t, serversAddress), address)
		if replies := old.Query("TABLE events"); !replies.Failed() {
			t.Errorf("a client has moved to a standby that may be behind what it had read: %s", replies)
		}

		harness.Must(t, other.Promote(t.Context()))
		harness.Eventually(t, "the node to leave the promoted server", func() bool {
			_, cause := get(t, proxy, "/readyz/reads")
			return strings.Contains(cause, address+": it is not a standby")
		})
	}
	wantRefusal(t, replica, "57P03")
	into(replica, "postgres").Exec(t, insertEvent)
}

// No DDL passes through a standby's upstream, so only the check behind each transaction can notice it.
func TestReplayedDefinitionLeaksNothingOnAStandby(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		_, replica, _ := withStandbys(t, install)
		define := func(body string) {
			into(replica, "postgres").Exec(t, "CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE sql AS $$"+body+"$$")
			harness.Eventually(t, "the standby to replay that", func() bool {
				return len(replica.Rows(t, "SELECT 1 FROM pg_proc WHERE prosrc = $$"+body+"$$")) == 1
			})
		}
		caller, bystander := replica.Dial(t), replica.Dial(t)
		define("SELECT 'harmless'")
		for range 3 {
			caller.MustQuery(t, "SELECT f()")
		}
		define("SELECT set_config('work_mem', '7MB', false)")
		caller.MustQuery(t, "SELECT f()")
		wantRows(t, bystander.MustQuery(t, "SELECT current_setting('work_mem')"), "4MB")
		wantRows(t, caller.MustQuery(t, "SELECT current_setting('work_mem')"), "7MB")
	})
}

func TestNodesSpreadOverTheStandbysThatKeepUp(t *testing.T) {
	t.Parallel()
	first, replica, standbys := withStandbys(t, harness.Installs(t)[0], "--max-lag=5s")
	second := harness.NewProxy(t, first.Args[2], first.Args[7:]...)
	second.Start(t)
	second.AwaitReady(t)
	awaitStatus(t, second, "/readyz/reads", http.StatusOK)
	reader, keepsUp := replica.Dial(t), replica.Via(second.Addr).Value(t, serversAddress)
	lags := standbys[reader.MustQuery(t, serversAddress)[0]]
	if lags.Addr == keepsUp {
		t.Fatal("both nodes use one standby")
	}

	harness.Must(t, lags.Exec(t.Context(), "SELECT pg_wal_replay_pause()"))
	into(replica, "postgres").Exec(t, insertEvent)
	harness.Eventually(t, "the metric to show the lag", func() bool { return first.Metrics(t).Sum("pgcarpool_standby_lag_seconds") > 1 })
	first.AwaitLog(t, "address="+keepsUp)
	awaitStatus(t, first, "/readyz/reads", http.StatusOK)
	wantRows(t, replica.Rows(t, "SELECT count(*) FROM events"), "2")
	if got := reader.Query("TABLE events"); !got.Failed() {
		t.Errorf("a client of the standby that lags got:\n%s", got)
	}

	harness.Must(t, standbys[keepsUp].Shutdown())
	awaitCause(t, first, "/readyz/reads", "max-lag")
	harness.Must(t, lags.Exec(t.Context(), "SELECT pg_wal_replay_resume()"))
	awaitStatus(t, first, "/readyz/reads", http.StatusOK)
}

func TestMetricShowsThatWritesAreDownWhileAStandbyAnswers(t *testing.T) {
	t.Parallel()
	proxy, replica, _ := withStandbys(t, harness.Installs(t)[0])
	consoleOf(proxy, "postgres", "").Dial(t).MustQuery(t, "PAUSE ALL NODES")
	if m := proxy.Metrics(t); m.Sum("pgcarpool_ready") != 0 || !proxy.Ready() {
		t.Error("/readyz must keep the node in service, and pgcarpool_ready must be 0")
	}
	wantRows(t, replica.Rows(t, "SELECT count(*) FROM events"), "1")
}
