package access

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// dynasty is a node whose hosts are relays, behind which servers are copied, promoted, crashed and restored.
type dynasty struct {
	t       *testing.T
	proxy   *harness.Proxy
	console *harness.Client
	primary *localpg.Server
	hosts   []*faultlink.Relay         // the primary's first, and then those that no server has had
	clients map[*harness.Client]string // with the last row that each was told to be stored
	rows    int
}

var quietServer = localpg.Options{Settings: map[string]string{"fsync": "off", "autovacuum": "off"}}

func superuserAt(addr string) harness.Target {
	return harness.Target{Addr: addr, Database: localpg.Superuser, User: localpg.Superuser}
}

func newDynasty(t *testing.T) *dynasty {
	s := newSite(t, quietServer)
	d := &dynasty{t: t, primary: s.Server, clients: map[*harness.Client]string{}}
	var addrs []string
	for range 5 {
		link, err := faultlink.Start(harness.FreeAddr(t))
		harness.Must(t, err)
		t.Cleanup(link.Close)
		d.hosts, addrs = append(d.hosts, link), append(addrs, link.Addr())
	}
	d.hosts[0].SetTarget(s.Addr)
	d.proxy = harness.StartProxyOn(t, addrs[0], hostsURL(addrs...))
	d.console = s.console(d.proxy).Dial(t)
	return d
}

// write checks that each client which has stayed finds its last row, and that the next one goes to the primary.
func (d *dynasty) write() {
	d.t.Helper()
	fresh := superuserAt(d.proxy.Addr).Dial(d.t)
	d.clients[fresh] = ""
	for c, last := range d.clients {
		d.rows++
		row := fmt.Sprint(d.rows)
		switch got := c.Query("BEGIN READ WRITE; SELECT n FROM t; INSERT INTO t (n) VALUES (" + row + "); COMMIT"); {
		case got.Failed() && c != fresh:
			delete(d.clients, c)
		case last != "" && !slices.Contains(got.Rows(), last):
			d.t.Fatal("a client has outlived its row ", last)
		case !slices.Contains(superuserAt(d.primary.Addr).Rows(d.t, "SELECT n FROM t"), row):
			d.t.Fatalf("the primary lacks a row whose client got:\n%s", got)
		default:
			d.clients[c] = row
		}
	}
}

func (d *dynasty) newStandby() *localpg.Server {
	standby, err := d.primary.Standby(d.t.Context(), quietServer)
	harness.Must(d.t, err)
	d.t.Cleanup(func() { harness.Must(d.t, standby.Stop()) })
	return standby
}

// newCopy returns a stopped server that will start as a primary on the same timeline.
func (d *dynasty) newCopy() *localpg.Server {
	copied := d.newStandby()
	harness.Must(d.t, copied.Shutdown())
	harness.Must(d.t, os.Remove(filepath.Join(copied.DataDir(), "standby.signal")))
	return copied
}

// succeed runs change, which makes next the primary behind the given host. Some hosts are always silent, so the node must ask for its operator.
func (d *dynasty) succeed(next *localpg.Server, host int, change func()) {
	d.follow(next, host, func() {
		change()
		d.hosts[host].SetTarget(next.Addr)
		d.proxy.Use(d.t, d.hosts[host].Addr())
	})
}

// follow is succeed for a node that needs nobody.
func (d *dynasty) follow(next *localpg.Server, host int, change func()) {
	before := generation(d.t, d.proxy)
	change()
	d.primary, d.hosts = next, d.hosts[host:]
	harness.Eventually(d.t, "the node to find the primary", func() bool {
		return generation(d.t, d.proxy) > before && try(superuserAt(d.proxy.Addr)) == "ok"
	})
}

// restart keeps the primary down until the node has looked at all hosts.
func (d *dynasty) restart() {
	d.succeed(d.primary, 0, func() {
		before := generation(d.t, d.proxy)
		harness.Must(d.t, d.primary.Shutdown())
		tried := dials(d.t, d.proxy, "unreachable")
		harness.Eventually(d.t, "a search", func() bool {
			return dials(d.t, d.proxy, "unreachable") > tried+1 || generation(d.t, d.proxy) > before
		})
		harness.Must(d.t, d.primary.Restart(d.t.Context()))
	})
}

var dynastySteps = map[string]func(*testing.T, *dynasty){
	"promotion of a standby that lacks the last rows": func(t *testing.T, d *dynasty) {
		old, standby := d.primary, d.newStandby()
		harness.Must(t, standby.Shutdown())
		d.write()
		d.succeed(standby, 1, func() {
			harness.Must(t, old.Crash())
			harness.Must(t, standby.Restart(t.Context()))
			harness.Must(t, standby.Promote(t.Context()))
		})
		harness.Must(t, old.Restart(t.Context()))
	},
	"takeover with no promotion, and return of an old primary that gets ahead": func(t *testing.T, d *dynasty) {
		old, copied := d.primary, d.newCopy()
		d.succeed(copied, 1, func() {
			harness.Must(t, old.Crash())
			harness.Must(t, copied.Restart(t.Context()))
		})
		d.write()
		harness.Must(t, copied.Shutdown())
		harness.Must(t, old.Restart(t.Context()))
		harness.Must(t, old.Exec(t.Context(), "DO 'BEGIN FOR i IN 1..100 LOOP INSERT INTO t (n) VALUES (0); COMMIT; END LOOP; END'"))
		harness.Must(t, old.Restart(t.Context()))
		d.restart()
	},
	"restart beside a writable copy": func(t *testing.T, d *dynasty) {
		copied := d.newCopy()
		harness.Must(t, copied.Restart(t.Context()))
		d.hosts[1].SetTarget(copied.Addr)
		harness.Eventually(t, "the node to stop", func() bool { return strings.Contains(d.proxy.Objection(), "both take writes") })
		d.restart()
		d.write()
		harness.Must(t, copied.Crash())
	},
	"restart in a pause beside another cluster": func(t *testing.T, d *dynasty) {
		stranger := newSite(t, quietServer)
		d.hosts[1].SetTarget(stranger.Addr)
		d.console.MustQuery(t, "PAUSE")
		d.restart()
		d.console.MustQuery(t, "RESUME")
		d.write()
		harness.Must(t, stranger.Crash())
	},
	"restore that was looked at first": func(t *testing.T, d *dynasty) {
		old, backup := d.primary, d.newCopy()
		d.write()
		harness.AwaitCheck(t, superuserAt(old.Addr))
		d.succeed(backup, 0, func() {
			harness.Must(t, old.Crash())
			harness.Must(t, backup.Restart(t.Context()))
			harness.Must(t, backup.Exec(t.Context(), "SELECT pg_switch_wal()"))
			harness.Must(t, backup.Shutdown())
			harness.Must(t, backup.Restart(t.Context()))
		})
	},
	"switchover behind a fence": func(t *testing.T, d *dynasty) {
		old, standby, pinned := d.primary, d.newStandby(), superuserAt(d.proxy.Addr).Dial(t)
		pinned.MustQuery(t, "SELECT pg_advisory_lock(1)")
		d.hosts[1].SetTarget(standby.Addr)
		harness.AwaitCheck(t, superuserAt(old.Addr)) // meanwhile the standby catches up
		d.follow(standby, 1, func() {
			d.console.MustQuery(t, "PAUSE")
			harness.Must(t, pinned.Send(harness.Query("BEGIN READ WRITE; INSERT INTO t (n) VALUES (0); COMMIT")))
			harness.Must(t, standby.Promote(t.Context()))
			superuserAt(old.Addr).Exec(t, "ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
			harness.Eventually(t, "the fence", func() bool { return superuserAt(old.Addr).Value(t, "SHOW default_transaction_read_only") == "on" })
			d.console.MustQuery(t, "RESUME")
		})
		expect(t, "a write on the fenced primary failed", pinned.Receive().Failed(), true)
	},
}

func TestNoRowGoesAstrayAndNoClientOutlivesItsRows(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			d, names := newDynasty(t), slices.Sorted(maps.Keys(dynastySteps))
			d.write()
			for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(names)) {
				t.Log(names[i])
				dynastySteps[names[i]](t, d)
				d.write()
			}
		})
	}
}

func TestOldPrimaryIsRefusedThoughNoRoleMayReadTheControlFile(t *testing.T) {
	t.Parallel()
	s := newSite(t, quietServer, "CREATE ROLE carpool LOGIN; REVOKE EXECUTE ON FUNCTION pg_control_system(), pg_control_checkpoint() FROM PUBLIC")
	standby := startStandby(t, s)
	harness.Must(t, standby.WriteFile("pg_hba.conf", []byte("local all all trust\nhost all all all trust\n")))
	harness.Must(t, standby.Exec(t.Context(), "SELECT pg_reload_conf()"))
	proxy := harness.StartProxy(t, strings.Replace(hostsURL(s.Addr, standby.Addr), "postgres@", "carpool@", 1))
	harness.Must(t, s.Shutdown())
	harness.Must(t, standby.Promote(t.Context()))
	proxy.AwaitLog(t, "generation=2")
	harness.Must(t, standby.Shutdown())
	harness.Must(t, s.Restart(t.Context()))
	tried := dials(t, proxy, "unreachable")
	harness.Eventually(t, "a search", func() bool { return dials(t, proxy, "unreachable") > tried+1 || generation(t, proxy) > 2 })
	expect(t, "generation", generation(t, proxy), 2)
}

func TestPauseDoesNotPassOverTheCommitOfAKilledNode(t *testing.T) {
	t.Parallel()
	s := newSite(t, localpg.Options{Settings: map[string]string{"synchronous_standby_names": "*", "synchronous_commit": "local"}})
	proxy := harness.StartProxy(t, s.URL, "--pause-timeout", "1s")
	harness.Must(t, s.admin.Via(proxy.Addr).Dial(t).Send(harness.Query(insert)))
	const waiting = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
	harness.Eventually(t, "the commit to wait", func() bool { return len(s.admin.Rows(t, waiting)) == 1 })
	proxy.Kill()
	proxy.Start(t)
	proxy.AwaitReady(t)
	console, pid := s.console(proxy).Dial(t), s.admin.Value(t, waiting)
	if got := console.Query("PAUSE"); got.Code() != "55000" || !strings.Contains(got.String(), pid) {
		t.Fatal(got)
	}
	s.exec(t, "SELECT pg_terminate_backend("+pid+", 60000)")
	harness.Eventually(t, "a pause to succeed", func() bool { return !console.Query("PAUSE").Failed() })
}

func TestReaderOfALostCommitIsEnded(t *testing.T) {
	s := oneSite(t)
	standby := startStandby(t, s)
	proxy := harness.StartProxy(t, hostsURL(s.Addr, standby.Addr))
	c := s.app.Via(proxy.Addr).Dial(t)
	first, second := s.admin.Dial(t), s.admin.Dial(t)
	first.MustQuery(t, "BEGIN; "+insert) // the lost commit is not that of the highest transaction ID
	second.MustQuery(t, insert)
	s.exec(t, "CHECKPOINT")
	awaitStandby(t, s)
	harness.Must(t, standby.Exec(t.Context(), "ALTER SYSTEM SET primary_conninfo = ''"))
	harness.Must(t, standby.Restart(t.Context()))
	first.MustQuery(t, "COMMIT")
	expect(t, "rows", value(c, "SELECT count(*) FROM t"), "2")
	harness.Must(t, s.Crash())
	harness.Must(t, standby.Promote(t.Context()))
	harness.Eventually(t, "the node to move", func() bool { return generation(t, proxy) > 1 || proxy.UseIfAsked(t, standby.Addr) })
	expect(t, "the next insert failed", c.Query(insert).Failed(), true)
	expect(t, "its row", s.admin.Via(standby.Addr).Value(t, "SELECT count(*) FROM t WHERE author = 'app'"), "0")
}

func TestNodeIsUnreadyOnceNoLoginReachesTheDatabase(t *testing.T) {
	s := oneSite(t)
	link, upstream := startRelay(t, s)
	proxy := harness.StartProxy(t, upstream)
	link.SetTarget(harness.FreeAddr(t))
	expectLogin(t, "a client", s.app.Via(proxy.Addr), "57P03")
	awaitUnready(t, proxy)
}
