package access

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestLoginsWorkWhileTransactionsExceedAShrunkenBudget(t *testing.T) {
	s := oneSite(t, "CREATE ROLE report LOGIN PASSWORD 'pw'")
	file := writeFile(t, "node.toml", "max-backends = 24")
	proxy := harness.StartProxy(t, s.URL, "--config", file)
	app := s.app.Via(proxy.Addr)
	for _, c := range dialMany(t, app, 12) {
		c.MustQuery(t, "BEGIN; SELECT 2")
	}
	writeFile(t, file, "max-backends = 8")
	s.console(proxy).Exec(t, "RELOAD")
	harness.Eventually(t, "the idle backends to be closed", func() bool {
		return s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()") == "13"
	})
	for range 3 {
		for _, target := range []harness.Target{app.As("report", "pw"), app, s.console(proxy)} {
			expectLogin(t, target.User, target, "ok")
		}
		s.exec(t, "ALTER ROLE ALL SET app.round = '"+rand.Text()+"'") // so that each needs a trial again
	}
}

func TestIdleBackendsMakeWayUnderAConnectionLimit(t *testing.T) {
	t.Parallel()
	for limited, other := range map[string][2]string{"ROLE app": {"app", "billing"}, "DATABASE shop": {"clerk", "shop"}} {
		t.Run(limited, func(t *testing.T) {
			s := oneSite(t, "CREATE DATABASE shop", "CREATE DATABASE billing", "CREATE ROLE clerk LOGIN PASSWORD 'first'", "ALTER "+limited+" CONNECTION LIMIT 4")
			app := s.app.Via(harness.StartProxy(t, s.URL).Addr)
			burst := dialMany(t, inDatabase(app, "shop"), 4)
			for _, sql := range []string{"BEGIN; SELECT now()", "COMMIT"} {
				for _, c := range burst {
					c.MustQuery(t, sql)
				}
			}
			c := inDatabase(app.As(other[0], "first"), other[1]).Dial(t)
			expect(t, "another login", value(c, "SELECT current_user, current_database()"), other[0]+"|"+other[1])
		})
	}
}

func TestLockedDatabaseHoldsUpOnlyItsOwnClients(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE DATABASE tenant")
		proxy := harness.StartProxy(t, s.URL, "--backend-wait", "10m", "--max-backends", "24")
		c := inDatabase(s.app.Via(proxy.Addr), "tenant").Dial(t)
		s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = 'tenant'")
		locker := s.admin.Dial(t)
		locker.MustQuery(t, "BEGIN; ALTER DATABASE tenant RENAME TO locked") // a new backend there waits for this

		harness.Must(t, c.Send(harness.Query("SELECT current_database()")))
		harness.Eventually(t, "two dials to time out", func() bool { return dials(t, proxy, "unreachable") >= 2 })
		expect(t, "an outage was declared", strings.Contains(proxy.Log(t), "cannot reach a writable database"), false)
		expect(t, "another database", value(s.app.Via(proxy.Addr).Dial(t), insert), "app")
		harness.Eventually(t, "the node to count the processes that wait", func() bool {
			counted := strings.Count(strings.Join(s.console(proxy).Rows(t, "SHOW SERVERS"), "\n"), "tenant|")
			return s.admin.Value(t, "SELECT count(*) FROM pg_locks WHERE NOT granted") == fmt.Sprint(counted)
		})
		s.console(proxy).Exec(t, "PAUSE", "RESUME") // which does not wait for them
		locker.MustQuery(t, "ROLLBACK")
		expect(t, "the statement that waited", fmt.Sprint(c.Receive().Rows()), "[tenant]")
	})
}

func TestNodeIsUnreadyIfTheServerTakesNoNewConnection(t *testing.T) {
	s := oneSite(t)
	link, upstream := startRelay(t, s)
	proxy := harness.StartProxy(t, upstream)
	c := s.app.Via(proxy.Addr).Dial(t)
	link.SetTarget(harness.FreeAddr(t))
	s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app'")
	harness.Must(t, c.Send(harness.Query("SELECT current_user")))
	proxy.AwaitLog(t, "cannot reach a writable database")
	link.SetTarget(s.Addr)
	expect(t, "the statement that waited", fmt.Sprint(c.Receive().Rows()), "[app]")
}

func TestRoleWhoseDefaultsChangeDuringEveryDialIsServed(t *testing.T) {
	t.Parallel()
	s := newSite(t, localpg.Options{}, "ALTER ROLE app SET work_mem = 5000")
	link, upstream := startRelay(t, s)
	app := s.app.Via(harness.StartProxy(t, upstream).Addr)
	old := app.Dial(t)
	s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app'")
	changeOnEachInspection(t, s, link)

	expect(t, "an old client's insert", value(old, insert), "app")
	expect(t, "its default", value(old, "SHOW work_mem"), "5000kB")
	s.exec(t, "ALTER ROLE app SET work_mem = 5001")
	c := app.Dial(t)
	first := value(c, "SHOW work_mem")
	expect(t, "a new client has the old default", first == "5000kB", false)
	s.exec(t, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app'")
	expect(t, "its default on another backend", value(c, "SHOW work_mem"), first)
}

// changeOnEachInspection changes a default of the role app between the start of each new backend and its reading of the defaults.
func changeOnEachInspection(t *testing.T, s site, link *faultlink.Relay) {
	var mu sync.Mutex
	size := 6000
	link.SetRule(func(m faultlink.Message) faultlink.Action {
		if m.Is(faultlink.ToServer, wire.MsgQuery) && bytes.Contains(m.Body, []byte("pg_postmaster_start_time")) {
			mu.Lock()
			defer mu.Unlock()
			size++
			if err := s.Exec(t.Context(), fmt.Sprint("ALTER ROLE app SET work_mem = ", size)); err != nil && t.Context().Err() == nil {
				t.Error(err)
			}
		}
		return faultlink.Action{}
	})
}
