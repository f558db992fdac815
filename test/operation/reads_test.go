package operation

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestOperatorSeesAndSteersReads(t *testing.T) {
	t.Parallel()
	const byKey, locking = "SELECT v FROM item WHERE id = 77", "SELECT v, pg_try_advisory_xact_lock(1) FROM item WHERE id = 77"
	db := harness.Newest(t).NewDatabase(t, "CREATE TABLE item (id int PRIMARY KEY, v text)")
	explain := func(args ...string) []string { return append([]string{"explain", "--upstream", db.URL()}, args...) }
	wantRun(t, explain(byKey), 0, "Merged", "read-only transaction")
	wantRun(t, explain("SELECT v FROM item WHERE id = $1 -- by key"), 0, "Merged")
	wantRun(t, explain(locking), 2, "pg_try_advisory_xact_lock")
	wantRun(t, explain("SELECT v FROM item FOR UPDATE"), 2, "locks rows")
	wantRun(t, explain("SELECT missing FROM item"), 2, "Not merged")
	wantRun(t, explain("--no-merge=public.item", byKey), 2, "turned off")
	wantRun(t, explain("--convoy-timeout=0", byKey), 2, "convoy-timeout")

	proxy := harness.StartProxy(t, db.URL(), "--convoy-from=0")
	admin := db.Via(proxy.Addr)
	admin.Database = "pgcarpool"
	client, console := db.Via(proxy.Addr).Dial(t), admin.Dial(t)
	merges := func() bool {
		before := proxy.Metrics(t)
		client.MustQuery(t, byKey)
		return proxy.Metrics(t).Since(before).Sum("pgcarpool_reads_total", `outcome="merged"`) == 1
	}
	wantShape := func(parts ...string) {
		t.Helper()
		shapes := console.MustQuery(t, "SHOW SHAPES")
		if !slices.ContainsFunc(shapes, func(row string) bool {
			return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(row, part) })
		}) || strings.Contains(strings.Join(shapes, ""), "= 77") {
			t.Errorf("want a shape with %q and no values, got %q", parts, shapes)
		}
	}
	harness.Eventually(t, "a read to be merged", merges)
	client.MustQuery(t, locking)
	wantShape("|item|t|", "SELECT v FROM item")
	wantShape("|item|f|", "may show or change its transaction")

	if console.MustQuery(t, "DISABLE MERGING item"); merges() {
		t.Error("a read was merged after DISABLE MERGING")
	}
	wantShape("|item|f|", "turned off")
	if console.MustQuery(t, "ENABLE MERGING item"); !merges() {
		t.Error("no read was merged after ENABLE MERGING")
	}
}

func TestReadsMergeOnAStandbyAndNeverMoveToAnother(t *testing.T) {
	t.Parallel()
	const read = "SELECT count(*) FROM events"
	proxy, replica, standbys := withStandbys(t, harness.Installs(t)[0], "--convoy-from=0")
	merges := func(c *harness.Client) func() bool {
		return func() bool {
			before := proxy.Metrics(t)
			wantRows(t, c.MustQuery(t, read), "1")
			return proxy.Metrics(t).Since(before).Sum("pgcarpool_reads_total", `outcome="merged"`) == 1
		}
	}
	old := replica.Dial(t)
	harness.Eventually(t, "a read to be merged", merges(old))
	first := old.MustQuery(t, serversAddress)[0]
	harness.Must(t, standbys[first].Crash())
	delete(standbys, first)
	if replies := old.Query(read); !replies.Failed() {
		t.Errorf("a client has moved to a standby that may be behind what it had read: %s", replies)
	}
	for address := range standbys {
		proxy.AwaitLog(t, "address="+address)
	}
	awaitStatus(t, proxy, "/readyz/reads", http.StatusOK)
	harness.Eventually(t, "a read to be merged on the other", merges(replica.Dial(t)))
}

func TestUpgradesFailNoMergedRead(t *testing.T) {
	t.Parallel()
	cert, key := selfSigned(t)
	s := newSite(t, "--convoy-from=0", "--tls-cert", tempFile(t, cert), "--tls-key", tempFile(t, key))
	s.direct.Exec(t, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(0, 99)")
	var done atomic.Bool
	var running sync.WaitGroup
	defer func() { done.Store(true); running.Wait() }()
	merged := func() float64 { return s.Metrics(t).Sum("pgcarpool_reads_total", `outcome="merged"`) }
	for round := range 3 {
		for i, mode := range []string{"disable", "require"} {
			c, id := s.proxied.With("sslmode", mode).Dial(t), strconv.Itoa(2*round+i)
			running.Go(func() {
				for !done.Load() {
					if got := c.Query("SELECT id FROM item WHERE id = " + id); got.Failed() || !slices.Equal(got.Rows(), []string{id}) {
						t.Errorf("the read of %s got:\n%v", id, got)
						done.Store(true)
					}
				}
			})
		}
		before := merged()
		harness.Eventually(t, "reads to be merged", func() bool { return merged() > before+100 || done.Load() })
		s.upgrade(t)
	}
}
