package operation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Whatever has happened to another node, the order waits for its open transaction, holds its next one, and lets that go again.
func TestOrdersReachANodeAfterDrawnEvents(t *testing.T) {
	t.Parallel()
	pg := harness.StartPostgres(t, localpg.Options{HBA: passwordsButForTheSuperuser, Settings: unsynced})
	pg.Admin().Exec(t, createEvents, "CREATE ROLE carpool SUPERUSER LOGIN PASSWORD 'pw'")
	upstream, files := pg.Admin().As("carpool", "").URL(), []string{tempFile(t, "pw"), tempFile(t, "pw")}
	start := func(file string) *harness.Proxy {
		return harness.StartProxy(t, upstream, "--upstream-password-file", file, "--admin-users=postgres")
	}
	giver, other := start(files[0]), start(files[1])
	console, password := consoleOf(giver, "postgres", "").Dial(t), "pw"
	events := []string{"nothing", "an upgrade", "a new node", "its own login is refused", "its own login is refused"}
	rand.New(rand.NewPCG(1, 4)).Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
	for round, event := range events {
		switch event {
		case "an upgrade":
			consoleOf(other, "postgres", "").Dial(t).MustQuery(t, "UPGRADE")
		case "a new node":
			other = start(files[1])
		}
		client := pg.Admin().Via(other.Addr).Dial(t)
		client.MustQuery(t, "BEGIN; "+insertEvent)
		if event == "its own login is refused" {
			password = fmt.Sprint("pw", round)
			writeFile(t, files[0], password)
			pg.Admin().Exec(t, "ALTER ROLE carpool PASSWORD '"+password+"'", "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'carpool'")
			harness.Eventually(t, "its stand-in", func() bool {
				return pg.Admin().Value(t, "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'pgcarpool standing in %'") != "0"
			})
		}
		pauses := strings.Count(other.Log(t), "all nodes are paused")
		harness.Must(t, console.Send(harness.Query("PAUSE ALL NODES")))
		harness.Eventually(t, "its pause", func() bool { return strings.Count(other.Log(t), "all nodes are paused") > pauses })
		harness.AwaitCheck(t, pg.Admin())
		if pg.Admin().Value(t, "SELECT count(*) FROM pg_stat_activity WHERE query LIKE '%HAVING count(l.pid)%' AND pid <> pg_backend_pid()") != "1" {
			t.Errorf("after %s, the order does not wait for an open transaction", event)
		}
		client.MustQuery(t, "COMMIT")
		wantCode(t, console.Receive(), "")
		harness.Must(t, client.Send(harness.Query(insertEvent)))
		harness.AwaitCheck(t, pg.Admin())
		wantRows(t, pg.Admin().Rows(t, "SELECT count(*) FROM events"), fmt.Sprint(2*round+1))
		console.MustQuery(t, "RESUME ALL NODES")
		wantCode(t, client.Receive(), "")
		client.Close()
		writeFile(t, files[1], password)
		other.AwaitReady(t)
	}
}
