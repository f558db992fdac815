package operation

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

var (
	passwordsButForTheSuperuser = []string{"host all postgres all trust", "host all all all scram-sha-256"}
	unsynced                    = map[string]string{"fsync": "off"}
)

func consoleOf(node *harness.Proxy, user, password string) harness.Target {
	return harness.Target{Addr: node.Addr, Database: "pgcarpool"}.As(user, password)
}

func awaitCause(t *testing.T, node *harness.Proxy, path, cause string) {
	t.Helper()
	harness.Eventually(t, path+" to say "+cause, func() bool {
		_, text := get(t, node, path)
		return strings.Contains(text, cause)
	})
}

// The nodes' role has no rights. The order outlasts the server's run, and holds a node that starts while that is down.
func TestOneOrderPausesAllNodes(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install, HBA: passwordsButForTheSuperuser, Settings: unsynced})
		pg.Admin().Exec(t, createEvents, "CREATE ROLE carpool LOGIN PASSWORD 'pw'")
		upstream := pg.Admin().As("carpool", "pw").URL()
		first, second, late := harness.StartProxy(t, upstream), harness.StartProxy(t, upstream), harness.NewProxy(t, upstream)
		idle, open := pg.Admin().Via(first.Addr).Dial(t), pg.Admin().Via(second.Addr).Dial(t)
		idle.MustQuery(t, insertEvent)
		open.MustQuery(t, "BEGIN; "+insertEvent)

		console := consoleOf(first, "carpool", "pw").Dial(t)
		harness.Must(t, console.Send(harness.Query("PAUSE ALL NODES")))
		awaitCause(t, second, "/readyz", "paused")
		harness.AwaitCheck(t, pg.Admin())
		if pg.Admin().Value(t, "SELECT count(*) FROM pg_stat_activity WHERE query LIKE '%HAVING count(l.pid)%' AND pid <> pg_backend_pid()") != "1" {
			t.Error("the order has stopped waiting while another node has a transaction open")
		}
		open.MustQuery(t, "COMMIT")
		wantCode(t, console.Receive(), "")
		held := []*harness.Client{idle, open}
		for _, c := range held {
			harness.Must(t, c.Send(harness.Query(insertEvent)))
		}

		harness.Must(t, pg.Shutdown())
		late.Start(t)
		late.AwaitLog(t, "msg=listening")
		wantCode(t, console.Query("RESUME ALL NODES"), "57P03")
		harness.Must(t, pg.Restart(t.Context()))
		awaitCause(t, late, "/readyz", "the node is paused")
		wantRows(t, pg.Admin().Rows(t, "SELECT count(*) FROM events"), "2")

		consoleOf(late, "carpool", "pw").Dial(t).MustQuery(t, "RESUME ALL NODES")
		for _, c := range held {
			wantCode(t, c.Receive(), "")
		}
		console.MustQuery(t, "PAUSE") // an old order does not end a node's own pause, also in a new process
		console.MustQuery(t, "UPGRADE")
		harness.StartProxy(t, upstream)
		harness.AwaitCheck(t, pg.Admin())
		awaitCause(t, first, "/readyz", "the node is paused")
	})
}

func TestOrderWaitsForANodeThatIsStopped(t *testing.T) {
	t.Parallel()
	pg := harness.StartPostgres(t, localpg.Options{Settings: unsynced})
	first, stopped := harness.StartProxy(t, pg.URL), harness.StartProxy(t, pg.URL)
	stopped.Signal(t, syscall.SIGSTOP)
	console := consoleOf(first, "postgres", "").Dial(t)
	if got := console.Query("PAUSE ALL NODES"); got.Code() != "55000" || strings.Count(got.String(), "server process") != 1 {
		t.Errorf("the order got:\n%s", got)
	}
	stopped.Signal(t, syscall.SIGCONT)
	console.MustQuery(t, "PAUSE ALL NODES")
	awaitCause(t, stopped, "/readyz", "the node is paused")
}

func TestConsoleOpensWithNoPrimary(t *testing.T) {
	t.Parallel()
	pg := harness.StartPostgres(t, localpg.Options{HBA: passwordsButForTheSuperuser, Settings: unsynced})
	pg.Admin().Exec(t, "CREATE ROLE carpool LOGIN PASSWORD 'old'", "CREATE ROLE oncall LOGIN PASSWORD 'old'")
	standby, err := pg.Standby(t.Context(), localpg.Options{})
	harness.Must(t, err)
	t.Cleanup(func() { harness.Must(t, standby.Stop()) })
	file := tempFile(t, "old")
	node := harness.StartProxy(t, fmt.Sprintf("postgres://carpool@%s,%s/postgres", pg.Addr, standby.Addr),
		"--upstream-password-file", file, "--admin-users", "carpool,oncall")
	pg.Admin().Exec(t, "ALTER ROLE oncall PASSWORD 'new'", "ALTER ROLE carpool PASSWORD 'new'")
	writeFile(t, file, "new")
	harness.Must(t, pg.Shutdown())
	harness.Eventually(t, "the standby to admit an operator", func() bool {
		conn, err := pgconn.Connect(t.Context(), consoleOf(node, "oncall", "new").URL())
		return err == nil && conn.Close(t.Context()) == nil
	})
	wantRefusal(t, consoleOf(node, "oncall", "old"), "28P01")
	wantRefusal(t, consoleOf(node, "carpool", "old"), "28P01")

	harness.Must(t, standby.Shutdown())
	node.Kill()
	node = harness.NewProxy(t, node.Args[2], node.Args[7:]...)
	node.Start(t)
	node.AwaitLog(t, "msg=listening")
	awaitCause(t, node, "/readyz", "connection refused")
	wantRefusal(t, consoleOf(node, "carpool", "old"), "57P03")
	wantRefusal(t, consoleOf(node, "oncall", "new"), "57P03")
	console := consoleOf(node, "carpool", "new").Dial(t)
	console.MustQuery(t, "PAUSE")
	harness.Must(t, standby.Restart(t.Context()))
	harness.Must(t, pg.Restart(t.Context()))
	node.AwaitLog(t, "found the primary")
	console.MustQuery(t, "RESUME")
	awaitStatus(t, node, "/readyz", http.StatusOK)
}

func TestOrderWaitsForStrangersOnlyIfANodeHasJustGone(t *testing.T) {
	t.Parallel()
	pg := harness.StartPostgres(t, localpg.Options{Settings: unsynced})
	first, killed := harness.StartProxy(t, pg.URL, "--pause-timeout=1s"), harness.StartProxy(t, pg.URL)
	console := consoleOf(first, "postgres", "").Dial(t)
	harness.Must(t, pg.Admin().Dial(t).Send(harness.Query("SELECT pg_sleep(600)")))
	harness.Eventually(t, "the direct statement", func() bool {
		return pg.Admin().Value(t, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "1"
	})
	console.MustQuery(t, "PAUSE ALL NODES; RESUME ALL NODES")

	killed.Kill()
	harness.Eventually(t, "its backends to end", func() bool {
		return pg.Admin().Value(t, "SELECT count(DISTINCT split_part(application_name, ' ', 4)) FROM pg_stat_activity WHERE application_name LIKE 'pgcarpool node %'") == "1"
	})
	wantCode(t, console.Query("PAUSE ALL NODES"), "55000")
}
