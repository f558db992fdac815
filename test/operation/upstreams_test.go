package operation

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// twoClusters is a node whose upstream "billing" has the database postgres as "bills". Each cluster has a role app, with its own password.
type twoClusters struct {
	site
	main, billing *harness.Postgres
	bills         harness.Target
	file          string
}

func newTwoClusters(t *testing.T) twoClusters {
	t.Helper()
	start := func(password string) *harness.Postgres {
		pg := harness.StartPostgres(t, localpg.Options{HBA: []string{"host all app all scram-sha-256", "host all all all trust"}, Settings: map[string]string{"fsync": "off"}})
		pg.Admin().Exec(t, createEvents, "CREATE ROLE app LOGIN PASSWORD '"+password+"'", "GRANT ALL ON events TO app")
		return pg
	}
	c := twoClusters{main: start("of main"), billing: start("of billing")}
	c.file = tempFile(t, fmt.Sprintf("databases = 'shop=postgres'\n[upstreams.billing]\nupstream = %q\ndatabases = 'bills=postgres'\nmax-backends = 8\n", c.billing.URL))
	c.Proxy = harness.StartProxy(t, c.main.URL, "--config", c.file, "--study-wait", "1m")
	awaitStatus(t, c.Proxy, "/readyz/default", http.StatusOK)
	awaitStatus(t, c.Proxy, "/readyz/billing", http.StatusOK)
	admin := c.main.Admin().Via(c.Addr)
	c.console, c.proxied, c.bills = into(admin, "pgcarpool"), into(admin, "shop").As("app", "of main"), into(admin, "bills").As("app", "of billing")
	return c
}

func into(target harness.Target, database string) harness.Target {
	target.Database = database
	return target
}

func awaitStatus(t *testing.T, proxy *harness.Proxy, path string, want int) {
	t.Helper()
	harness.Eventually(t, fmt.Sprint(path, " to answer ", want), func() bool {
		status, _ := get(t, proxy, path)
		return status == want
	})
}

func TestNamesLeadToTheirOwnClusters(t *testing.T) {
	t.Parallel()
	c := newTwoClusters(t)
	shop, bills := c.proxied.Dial(t), c.bills.Dial(t)
	shop.MustQuery(t, insertEvent)
	bills.MustQuery(t, insertEvent)
	wantRows(t, bills.MustQuery(t, insertEvent), "2")
	wantRows(t, c.main.Admin().Rows(t, "SELECT count(*) FROM events"), "1")
	wantRows(t, c.billing.Admin().Rows(t, "SELECT count(*) FROM events"), "2")
	wantRows(t, into(c.proxied, "postgres").Rows(t, "SELECT count(*) FROM events"), "1")
	harness.Eventually(t, "the merged rows to be counted for their upstream", func() bool {
		return c.Metrics(t).Sum("pgcarpool_inserts_total", `outcome="merged"`, `upstream="billing"`) == 2
	})

	// The role's and the database's names are the same in both clusters, and each login is cached by now.
	wantRefusal(t, c.bills.As("app", "of main"), "28P01")
	wantRefusal(t, c.proxied.As("app", "of billing"), "28P01")

	shop.MustQuery(t, "LISTEN news")
	bills.MustQuery(t, "LISTEN news")
	c.billing.Admin().Exec(t, "NOTIFY news, 'billed'")
	wantMentions(t, bills.Next(), "billed")
	c.main.Admin().Exec(t, "NOTIFY news, 'sold'")
	wantMentions(t, shop.Next(), "sold")

	harness.Must(t, bills.Send(harness.Query("SELECT pg_sleep(600)")))
	site{direct: c.billing.Admin()}.awaitSleep(t)
	harness.Must(t, bills.Cancel(c.Addr))
	wantCode(t, bills.Receive(), "57014")

	if clients := c.show(t, "CLIENTS", "pid", "upstream"); !slices.Contains(clients, fmt.Sprint(bills.PID, "|billing")) {
		t.Errorf("SHOW CLIENTS gives %q", clients)
	}
	c.console.Exec(t, fmt.Sprint("KILL ", bills.PID))
	wantMentions(t, bills.Next(), "57P01")

	writeFile(t, c.file, strings.NewReplacer("= 8", "= 9", "shop=postgres", "shop=gone").Replace(readFile(t, c.file)))
	wantMentions(t, c.console.Dial(t).Query("RELOAD").String(), "need a restart: databases")
	wantMentions(t, fmt.Sprint(c.show(t, "CONFIG", "key", "value")), "upstreams.billing.max-backends|9")
	wantRun(t, []string{"check", "--upstream", c.main.URL, "--config", c.file}, 1, "fsync is off", "about billing", c.billing.Addr, "max-backends 9", `database "gone"`)
}

func TestOneUpstreamHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	c := newTwoClusters(t)
	bills, console := c.bills.Dial(t), c.console.Dial(t)
	wantCode(t, console.Query("PAUSE bills"), "42704")
	console.MustQuery(t, "PAUSE billing")
	harness.Must(t, bills.Send(harness.Query("UPDATE events SET n = 2")))
	c.proxied.Exec(t, insertEvent)
	wantStatus(t, c.Proxy, "/readyz", http.StatusOK)
	wantStatus(t, c.Proxy, "/readyz/billing", http.StatusServiceUnavailable)
	wantStatus(t, c.Proxy, "/readyz/bills", http.StatusNotFound)
	console.MustQuery(t, "PAUSE")
	wantStatus(t, c.Proxy, "/readyz", http.StatusServiceUnavailable)
	console.MustQuery(t, "RESUME")
	wantMentions(t, bills.Receive().String(), "UPDATE 0")

	harness.Must(t, c.main.Crash())
	awaitStatus(t, c.Proxy, "/readyz/default", http.StatusServiceUnavailable)
	wantRefusal(t, c.proxied, "57P03")
	bills.MustQuery(t, insertEvent)
	c.bills.Exec(t, insertEvent)
	wantStatus(t, c.Proxy, "/readyz", http.StatusOK)

	// Its own console needs no other cluster, and steers none.
	own := into(c.console, "pgcarpool.billing").Dial(t)
	wantCode(t, own.Query("PAUSE default"), "42704")
	own.MustQuery(t, "PAUSE; RESUME billing")
	wantRefusal(t, into(c.bills, "pgcarpool.billing"), "42501")
}

func TestHostRulesSeeTheNameAskedFor(t *testing.T) {
	t.Parallel()
	s := newSite(t, "--databases", "open=postgres", "--hba-file", tempFile(t, "host open all all trust"))
	wantRows(t, into(s.proxied, "open").Rows(t, "SELECT current_database()"), "postgres")
	wantRefusal(t, into(s.proxied, "postgres"), "28000")
}
