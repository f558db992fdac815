package operation

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// olderBinaryEnv may name a released binary for a node's first process.
const olderBinaryEnv = "PGCARPOOL_TEST_OLDER_BINARY"

// estate is a node with a writer on each of its processes, and the servers between which an operator moves their database.
type estate struct {
	site
	t       *testing.T
	config  string
	home    *localpg.Server // the default upstream's, if the database has a section
	primary *localpg.Server // the database's
	hosts   []string
	aliases []string
	writers []*harness.Client
	rows    int
}

var quietServer = localpg.Options{Settings: map[string]string{"fsync": "off", "autovacuum": "off"}}

func newEstate(t *testing.T) *estate {
	e := &estate{t: t, config: tempFile(t, "")}
	e.newCluster()
	e.configure()
	e.Proxy = harness.NewProxy(t, "", "--config", e.config)
	e.Args, e.Path = slices.Delete(e.Args, 1, 3), filepath.Join(t.TempDir(), "pgcarpool") // the upstream comes from the file
	e.proxied = harness.Target{Addr: e.Addr, Database: "shop", User: localpg.Superuser}
	e.console = harness.Target{Addr: e.Addr, Database: "pgcarpool", User: localpg.Superuser}
	harness.Must(t, os.Symlink(cmp.Or(os.Getenv(olderBinaryEnv), harness.Binary(t)), e.Path))
	e.Start(t)
	e.AwaitReady(t)
	harness.Must(t, os.Remove(e.Path))
	harness.Must(t, os.Symlink(harness.Binary(t), e.Path))
	e.write(true)
	return e
}

func shopOn(server *localpg.Server) harness.Target {
	return harness.Target{Addr: server.Addr, Database: "shop", User: localpg.Superuser}
}

func (e *estate) newCluster() {
	e.primary = harness.StartPostgres(e.t, quietServer).Server
	harness.Must(e.t, e.primary.Exec(e.t.Context(), "CREATE DATABASE shop STRATEGY FILE_COPY"))
	shopOn(e.primary).Exec(e.t, "CREATE TABLE ledger (n int)")
	e.hosts = []string{e.primary.Addr}
}

func (e *estate) newStandby() *localpg.Server {
	standby, err := e.primary.Standby(e.t.Context(), quietServer)
	harness.Must(e.t, err)
	e.t.Cleanup(func() { harness.Must(e.t, standby.Stop()) })
	e.hosts = []string{e.primary.Addr, standby.Addr}
	return standby
}

func (e *estate) configure() {
	text := fmt.Sprintf("upstream = 'postgres://postgres@%s/postgres?sslmode=disable'\n", strings.Join(e.hosts, ","))
	if e.home != nil {
		e.Section = "own"
		text = fmt.Sprintf("upstream = '%s'\n[upstreams.own]\ndatabases = ['shop']\n", e.home.URL) + text
	}
	writeFile(e.t, e.config, fmt.Sprintf("databases = [%s]\n", strings.Join(e.aliases, ","))+text)
}

func (e *estate) apply(commands string) {
	e.t.Helper()
	e.configure()
	if got := e.command(e.t, commands); got.Failed() {
		e.t.Fatal(got)
	}
}

func (e *estate) send() {
	for i, c := range e.writers {
		_ = c.Send(harness.Query(fmt.Sprintf("INSERT INTO ledger VALUES (%d)", e.rows+i))) // it may have been ended
	}
}

// collect takes the replies to send. A writer must either have its row on the primary, or be ended.
func (e *estate) collect(allStay bool) {
	e.t.Helper()
	e.writers = slices.DeleteFunc(e.writers, func(c *harness.Client) bool {
		got, row := c.Receive(), fmt.Sprint(e.rows)
		e.rows++
		if stored := slices.Contains(shopOn(e.primary).Rows(e.t, "TABLE ledger"), row); stored == got.Failed() {
			e.t.Fatalf("on the primary: %t; the writer got:\n%s", stored, got)
		} else if got.Failed() && (allStay || !got.Broken() && got.Code() != "57P01") {
			e.t.Fatalf("a writer got:\n%s", got)
		} else if got.Failed() {
			c.Close()
		}
		return got.Failed()
	})
}

func (e *estate) write(allStay bool) {
	e.t.Helper()
	e.writers = append(e.writers, e.proxied.Dial(e.t))
	e.send()
	e.collect(allStay)
}

// awaitPrimary waits until the newest process admits clients to it.
// After a restart, a further host that is silent or takes writes calls for the operator.
func (e *estate) awaitPrimary(restarted bool) {
	harness.Eventually(e.t, "the node to reach the primary", func() bool {
		if restarted && len(e.hosts) > 1 {
			e.UseIfAsked(e.t, e.primary.Addr)
		}
		conn, err := pgconn.Connect(e.t.Context(), e.proxied.URL())
		if err != nil {
			return false
		}
		defer conn.Close(e.t.Context())
		return conn.Exec(e.t.Context(), "TABLE ledger").Close() == nil && e.Ready()
	})
}

// estateSteps report whether they must keep every client.
var estateSteps = map[string]func(e *estate) bool{
	"upgrade with a further alias": func(e *estate) bool {
		e.aliases = append(e.aliases, fmt.Sprintf("'alias%d=template1'", e.rows))
		e.apply("UPGRADE")
		return os.Getenv(olderBinaryEnv) == ""
	},
	"upgrade beside a promoted copy": func(e *estate) bool {
		copied := e.newStandby()
		e.apply("RELOAD")
		harness.Must(e.t, copied.Promote(e.t.Context()))
		if os.Getenv(olderBinaryEnv) == "" {
			e.Use(e.t, e.primary.Addr)
		}
		e.apply("UPGRADE")
		e.write(true)
		harness.Must(e.t, copied.Crash())
		return true
	},
	"restart in a pause": func(e *estate) bool {
		e.apply("UPGRADE")
		console := e.console.Dial(e.t)
		defer console.Close()
		console.MustQuery(e.t, "PAUSE")
		e.send()
		harness.Must(e.t, e.primary.Restart(e.t.Context()))
		wantRows(e.t, shopOn(e.primary).Rows(e.t, fmt.Sprint("SELECT n FROM ledger WHERE n >= ", e.rows)))
		console.MustQuery(e.t, "RESUME")
		e.awaitPrimary(true)
		e.collect(true)
		return true
	},
	"move by a reload": func(e *estate) bool {
		e.newCluster()
		e.apply("PAUSE; RELOAD; RESUME")
		e.awaitPrimary(false)
		return false
	},
	"move by an upgrade": func(e *estate) bool {
		e.home = cmp.Or(e.home, e.primary)
		e.newCluster()
		e.apply("PAUSE")
		e.send()
		e.apply("UPGRADE")
		held := e.proxied.Dial(e.t)
		harness.Must(e.t, held.Send(harness.Query("INSERT INTO ledger SELECT -1 FROM generate_series(1, 1)")))
		harness.Eventually(e.t, "a new client to be held", func() bool {
			wantRows(e.t, shopOn(e.primary).Rows(e.t, "TABLE ledger"))
			return e.t.Failed() || slices.Contains(e.show(e.t, "CLIENTS", "pid", "state"), fmt.Sprint(held.PID, "|waiting"))
		})
		e.apply("RESUME")
		e.collect(false)
		held.Close()
		return false
	},
	"failover to a standby that an upgrade has listed": func(e *estate) bool {
		old, standby := e.primary, e.newStandby()
		e.apply("UPGRADE")
		e.write(true)
		harness.Must(e.t, old.Shutdown())
		harness.Must(e.t, standby.Promote(e.t.Context()))
		e.primary = standby
		e.awaitPrimary(false)
		harness.Must(e.t, old.Restart(e.t.Context()))
		return false
	},
	"death of the newest process": func(e *estate) bool {
		const fallback = "an older process takes new clients again"
		e.apply("UPGRADE")
		before := strings.Count(e.Log(e.t), fallback)
		harness.Must(e.t, syscall.Kill(e.newest(e.t), syscall.SIGKILL))
		harness.Eventually(e.t, "a fallback or the node's end", func() bool { return e.Exited() || strings.Count(e.Log(e.t), fallback) > before })
		if !e.Exited() {
			return true
		}
		e.Start(e.t)
		e.awaitPrimary(true)
		return false
	},
}

func TestEveryProcessWritesWhereNewClientsDo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			e, names := newEstate(t), slices.Sorted(maps.Keys(estateSteps))
			for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(names)) {
				t.Log(names[i])
				e.write(estateSteps[names[i]](e))
			}
		})
	}
}

func TestUpgradeEndsOnlyTheClientsWhoseDatabaseHasMoved(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	other := e.proxied
	other.Database = "postgres"
	stays, open := other.Dial(t), e.proxied.Dial(t)
	open.MustQuery(t, "BEGIN; INSERT INTO ledger VALUES (-1)")
	e.home = e.primary
	e.newCluster()
	e.apply("UPGRADE")
	if got := open.Query("COMMIT"); !got.Failed() {
		t.Errorf("a commit on the old copy got:\n%s", got)
	}
	e.write(false)
	stays.MustQuery(t, "CREATE TABLE still_here ()")
	e.apply("PAUSE own; RESUME own")
}

func TestIdleClientOfAnOlderProcessFollowsASwitchover(t *testing.T) {
	t.Parallel()
	e := newEstate(t)
	old, standby := e.primary, e.newStandby()
	e.apply("UPGRADE")
	console := e.console.Dial(t)
	console.MustQuery(t, "PAUSE")
	e.send()
	harness.Must(t, old.Shutdown())
	harness.Must(t, standby.Promote(t.Context()))
	e.primary = standby
	console.MustQuery(t, "RESUME")
	e.collect(true)
}

func TestProcessesShareARolesConnectionLimit(t *testing.T) {
	t.Parallel()
	const limit = 6
	s := siteOn(t, harness.StartPostgres(t, quietServer))
	s.direct.Exec(t, fmt.Sprint("CREATE ROLE app LOGIN CONNECTION LIMIT ", limit))
	app := s.proxied.As("app", "")
	var clients []*harness.Client
	for range limit {
		clients = append(clients, app.Dial(t))
	}
	for _, sql := range []string{"BEGIN; SELECT now()", "COMMIT"} {
		for _, c := range clients {
			c.MustQuery(t, sql)
		}
	}
	s.upgrade(t)
	app.Exec(t, "SELECT now()")
}
