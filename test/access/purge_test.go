package access

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func (s site) terminate(t *testing.T, pid string) {
	t.Helper()
	expect(t, "terminated", s.admin.Value(t, "SELECT pg_terminate_backend("+pid+", 60000)"), "t")
}

// loginAfterChange waits until the node knows the password "second".
func loginAfterChange(t *testing.T, app harness.Target) *harness.Client {
	t.Helper()
	harness.Eventually(t, "the new password to work", func() bool { return try(app.As("app", "second")) == "ok" })
	return app.As("app", "second").Dial(t)
}

const appBackends = "SELECT pid FROM pg_stat_activity WHERE usename = 'app'"

// cutApp ends the backends of app, but for the given ones, in a way that is no termination.
func (s site) cutApp(t *testing.T, link *faultlink.Relay, proxy *harness.Proxy, spared ...string) {
	t.Helper()
	harness.Eventually(t, "the role's backends to go", func() bool {
		pids := s.admin.Rows(t, appBackends)
		for _, l := range link.Links() {
			if pid := fmt.Sprint(l.PID()); slices.Contains(pids, pid) && !slices.Contains(spared, pid) {
				l.Cut()
			}
		}
		known := slices.DeleteFunc(s.console(proxy).Rows(t, "SHOW SERVERS"), func(row string) bool { return !strings.Contains(row, "|app|") })
		return len(pids) == len(spared) && len(known) == len(spared)
	})
}

// awaitSweep waits until a node has closed the backends that it has no use for now.
func (s site) awaitSweep(t *testing.T, node harness.Target) {
	t.Helper()
	s.exec(t, "CREATE ROLE later LOGIN PASSWORD 'pw'")
	expectLogin(t, "a later role", node.As("later", "pw"), "ok")
	harness.Eventually(t, "its backend to go", func() bool {
		return len(s.admin.Rows(t, "SELECT pid FROM pg_stat_activity WHERE usename = 'later'")) == 0
	})
}

func eachChecker(t *testing.T, test func(*testing.T, site)) {
	t.Parallel()
	for name, rules := range map[string][]string{"passwords": passwordRules, "trust": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newSite(t, localpg.Options{HBA: rules}))
		})
	}
}

func TestPurgeThatFindsNoBackendEndsTheIntruder(t *testing.T) {
	eachChecker(t, func(t *testing.T, s site) {
		link, upstream := startRelay(t, s)
		proxy := harness.StartProxy(t, upstream, quickCache()...)
		app := s.app.Via(proxy.Addr)
		intruder := app.Dial(t)
		s.exec(t, "ALTER ROLE app PASSWORD 'second'")
		owner := loginAfterChange(t, app)
		s.cutApp(t, link, proxy)
		s.exec(t, killApp)
		expect(t, "the intruder is cut off", intruder.Do(slices.Repeat(harness.Query(insert), 5)).Broken(), true)
		expect(t, "the owner", value(owner, insert), "app")
		expect(t, "rows", s.admin.Value(t, "SELECT count(*) FROM t"), "1")
	})
}

func TestRoleKeepsABackendForItsClientsWithAnOlderPassword(t *testing.T) {
	eachChecker(t, func(t *testing.T, s site) {
		proxy := harness.StartProxy(t, s.URL, quickCache()...)
		app := s.app.Via(proxy.Addr)
		old := app.Dial(t)
		s.exec(t, "ALTER ROLE app PASSWORD 'second'")
		pinned := loginAfterChange(t, app)
		pid := pinned.MustQuery(t, "SELECT pg_backend_pid() FROM pg_advisory_lock(1)")[0]
		s.awaitSweep(t, app)
		pinned.Close()
		harness.Eventually(t, "its backend to go", func() bool { return !slices.Contains(s.admin.Rows(t, appBackends), pid) })
		expect(t, "the client with the old password", value(old, insert), "app")
	})
}

func TestPinnedLeaverEndsNoOtherClientAfterAChangeOfPassword(t *testing.T) {
	eachChecker(t, func(t *testing.T, s site) {
		app := s.app.Via(harness.StartProxy(t, s.URL).Addr)
		leaver, other := app.Dial(t), app.Dial(t)
		leaver.MustQuery(t, "SELECT current_user")
		s.awaitSweep(t, app)
		s.exec(t, "ALTER ROLE app PASSWORD 'second'")
		pid := leaver.MustQuery(t, "SELECT pg_backend_pid() FROM pg_advisory_lock(1)")[0]
		leaver.Close()
		harness.Eventually(t, "its backend to go", func() bool { return !slices.Contains(s.admin.Rows(t, appBackends), pid) })
		expect(t, "the other client", value(other, "SELECT current_user"), "app")
	})
}

func TestOneTerminatedBackendEndsNoOtherClient(t *testing.T) {
	eachChecker(t, func(t *testing.T, s site) {
		app := s.app.Via(harness.StartProxy(t, s.URL, quickCache()...).Addr)
		busy, idle := app.Dial(t), app.Dial(t)
		busy.MustQuery(t, "BEGIN; "+insert)
		s.exec(t, "ALTER ROLE app PASSWORD 'second'")
		stuck := loginAfterChange(t, app)
		s.terminate(t, stuck.MustQuery(t, "BEGIN; SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")[0])
		expect(t, "the terminated client failed", stuck.Query("SELECT 1").Failed(), true)

		s.awaitSweep(t, app)
		expect(t, "an idle client", value(idle, insert), "app")
		busy.MustQuery(t, "COMMIT")
		expect(t, "rows", s.admin.Value(t, "SELECT count(*) FROM t"), "2")
	})
}

func TestBackendWhoseEndGoesUnseenHidesNoPurge(t *testing.T) {
	s := oneSite(t)
	link, upstream := startRelay(t, s)
	app := s.app.Via(harness.StartProxy(t, upstream, quickCache()...).Addr)
	holder, intruder := app.Dial(t), app.Dial(t)
	pid := holder.MustQuery(t, "BEGIN; SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")[0]
	s.exec(t, "ALTER ROLE app PASSWORD 'second'")
	fresh := loginAfterChange(t, app)
	fresh.MustQuery(t, insert)
	links := link.Links()
	links[slices.IndexFunc(links, func(l *faultlink.Link) bool { return fmt.Sprint(l.PID()) == pid })].Freeze()
	s.exec(t, killApp)
	harness.Eventually(t, "the intruder to be cut off", func() bool { return intruder.Query("SELECT current_user").Broken() })
	expect(t, "the client with the new password", value(fresh, "SELECT current_user"), "app")
}

// A frozen link stands for a client that reads nothing. Without other backends, the node hears of no termination at all.
func TestNothingOfAnIntruderRunsAfterAPurgeThatIsPartlyUnseen(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		alone bool
		rules []string
	}{"with idle backends": {false, passwordRules}, "alone": {true, passwordRules}, "trusted": {false, nil}, "trusted and alone": {true, nil}} {
		for kind, sql := range map[string]string{"merged": insert, "passed": "BEGIN; " + insert + "; COMMIT"} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				s := newSite(t, localpg.Options{HBA: c.rules})
				link, upstream := startRelay(t, s)
				proxy := harness.StartProxy(t, upstream, quickCache()...)
				app := s.app.Via(proxy.Addr)
				holder, intruder := app.Dial(t), app.Dial(t)
				pid := holder.MustQuery(t, "BEGIN; SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")[0]
				s.exec(t, "ALTER ROLE app PASSWORD 'second'")
				fresh := loginAfterChange(t, app)
				if c.alone {
					s.cutApp(t, link, proxy, pid)
				} else {
					intruder.MustQuery(t, sql)
					s.exec(t, "DELETE FROM t")
				}
				links := link.Links()
				links[slices.IndexFunc(links, func(l *faultlink.Link) bool { return fmt.Sprint(l.PID()) == pid })].Freeze()
				purged := s.admin.Value(t, "SELECT array_agg(pid) FROM ("+appBackends+") app")
				s.exec(t, "SELECT pg_terminate_backend(pid) FROM unnest('"+purged+"'::int[]) pid")
				harness.Eventually(t, "the purge to be over", func() bool { // the node may already have opened another backend
					return s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE pid = ANY ('"+purged+"')") == "0"
				})

				expect(t, "the intruder is cut off", intruder.Do(slices.Repeat(harness.Query(sql), 5)).Broken(), true)
				fresh.MustQuery(t, sql)
				expect(t, "rows", s.admin.Value(t, "SELECT count(*) FROM t"), "1")
			})
		}
	}
}

// The node cannot pass all of the result on, and so does not come to the error behind it.
func TestTimeoutBehindAnUnreadResultEndsNoOtherClient(t *testing.T) {
	s := oneSite(t)
	link, upstream := startRelay(t, s)
	proxy := harness.StartProxy(t, upstream, quickCache()...)
	app := s.app.Via(proxy.Addr)
	bystander, slow := app.Dial(t), app.Dial(t)
	pid := slow.MustQuery(t, "BEGIN; SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")[0]
	s.cutApp(t, link, proxy, pid) // an older backend would show that there was no purge
	s.exec(t, "ALTER ROLE app PASSWORD 'second'")
	other := loginAfterChange(t, app)
	harness.Must(t, slow.Send(harness.Query("SET LOCAL idle_in_transaction_session_timeout = 1; SELECT repeat('x', 1000) FROM generate_series(1, 30000)")))
	for admin := s.admin.Dial(t); admin.MustQuery(t, "SELECT pid FROM pg_stat_activity WHERE pid = "+pid) != nil; {
		for range 50 {
			slow.Next()
		}
	}
	other.MustQuery(t, "SELECT 2")
	expect(t, "the client with the old password", value(bystander, insert), "app")
}

func TestBackendsThatTimeOutEndNoClient(t *testing.T) {
	s := oneSite(t, "ALTER ROLE app SET idle_session_timeout = '2s'")
	app := s.app.Via(harness.StartProxy(t, s.URL, quickCache()...).Addr)
	old := app.With("options", "-c idle_session_timeout=0").Dial(t)
	held := old.MustQuery(t, "BEGIN; SELECT (SELECT pid FROM pg_stat_get_activity(NULL) WHERE pid = pg_backend_pid())")[0]
	s.exec(t, "ALTER ROLE app PASSWORD 'second'")
	harness.Eventually(t, "the new password to work", func() bool { return try(app.As("app", "second")) == "ok" })
	harness.Eventually(t, "the idle backends to go", func() bool {
		return s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND pid <> "+held) == "0"
	})
	harness.Eventually(t, "a later login", func() bool { return try(app.As("app", "second")) == "ok" })
	old.MustQuery(t, "COMMIT")
	expect(t, "the client with the old password", value(old, insert), "app")
}

func TestReadOnlyDefaultFencesClientsOnceTheirBackendsHaveEnded(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		app := s.app.Via(harness.StartProxy(t, s.URL).Addr)
		admin := s.admin.Dial(t)
		for whose, on := range map[string]string{"DATABASE postgres": "on", "ROLE app": "TRUE"} {
			admin.MustQuery(t, "TRUNCATE t")
			clients, bystander := dialMany(t, app, 8), app.Dial(t)
			work(t, asApp)(0, clients[0])
			admin.MustQuery(t, "ALTER "+whose+" SET default_transaction_read_only = "+on)
			expect(t, "a new client", app.Dial(t).Query(insert).Code(), "25006")
			writers := startCrowd(t, clients, work(t, asApp)) // as they could directly
			writers.advance(t, 3)
			writers.stop()

			admin.MustQuery(t, killApp+"; TRUNCATE t")
			for i, c := range clients {
				expect(t, "a write behind the fence", c.Query([]string{insert, "BEGIN; " + insert + "; COMMIT"}[i%2]).Code(), "57P01")
			}
			expect(t, "rows behind the fence", value(admin, "SELECT count(*) FROM t"), "0")
			admin.MustQuery(t, "ALTER "+whose+" RESET default_transaction_read_only")
			expect(t, "once it is lifted", value(bystander, insert), "app")
		}
	})
}

// A pool logs in again behind the fence, and would get 25006 for good.
func TestLiftedFenceEndsItsClientsOnceTheirBackendsHaveEnded(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "ALTER ROLE app SET default_transaction_read_only = on")
		app := s.app.Via(harness.StartProxy(t, s.URL).Addr)
		c := app.Dial(t)
		expect(t, "behind the fence", c.Query(insert).Code(), "25006")
		c.MustQuery(t, ";") // answered once its backend is back
		s.exec(t, "ALTER ROLE app RESET default_transaction_read_only")
		s.exec(t, killApp)
		harness.Eventually(t, "the session to end", func() bool {
			replies := c.Query(insert)
			return replies.Code() == "57P01" || replies.Broken()
		})
		harness.Eventually(t, "a new client to write", func() bool { return value(app.Dial(t), insert) == "app" })
	})
}

func TestLiftedFenceCostsNoClientABackendIfNoneIsEnded(t *testing.T) {
	const fence, lift = "ALTER ROLE app SET default_transaction_read_only = on", "ALTER ROLE app RESET default_transaction_read_only"
	expectBackendEach := func(t *testing.T, clients []*harness.Client, readOnly string) {
		for _, c := range clients {
			c.MustQuery(t, "BEGIN; TABLE t")
			expect(t, "read-only", value(c, "SHOW transaction_read_only"), readOnly)
		}
	}
	t.Run("readers", func(t *testing.T) {
		s := oneSite(t, fence)
		readers := dialMany(t, s.app.Via(harness.StartProxy(t, s.URL).Addr), 6)
		s.exec(t, lift)
		expectBackendEach(t, readers, "on")
	})
	t.Run("writers", func(t *testing.T) {
		s := oneSite(t)
		app := s.app.Via(harness.StartProxy(t, s.URL).Addr)
		writers := dialMany(t, app, 6)
		writers[0].MustQuery(t, "BEGIN; TABLE t")
		s.exec(t, fence)
		harness.Eventually(t, "the node to meet the fence", func() bool { return app.Dial(t).Query(insert).Code() == "25006" })
		s.exec(t, lift)
		expectBackendEach(t, writers[1:], "off")
	})
}

func TestLoginRefusedByALimitOfZeroCostsNoClientItsBackend(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE ROLE other LOGIN PASSWORD 'pw'")
		s.exec(t, "CREATE DATABASE shop")
		app := inDatabase(s.app, "shop").Via(harness.StartProxy(t, s.URL, quickCache()...).Addr)
		clients := map[string]*harness.Client{"app": app.Dial(t), "other": app.As("other", "pw").Dial(t)}
		for _, whose := range []string{"ROLE app", "DATABASE shop"} {
			s.exec(t, "ALTER "+whose+" CONNECTION LIMIT 0")
			outwaitCache()
			expectLogin(t, "under the limit of "+whose, app, "53300")
			for user, c := range clients {
				expect(t, "a connected client", value(c, "SELECT current_user"), user)
			}
			s.exec(t, "ALTER "+whose+" CONNECTION LIMIT -1")
		}
	})
}

func TestKilledBlockCannotCatchItsEnd(t *testing.T) {
	const block = "DO $$BEGIN BEGIN PERFORM pg_sleep(600); EXCEPTION WHEN query_canceled THEN NULL; END; INSERT INTO t DEFAULT VALUES; END$$"
	eachSite(t, func(t *testing.T, s site) {
		s.exec(t, "CREATE ROLE node LOGIN PASSWORD 'pw'")
		for _, own := range []harness.Target{s.admin, s.admin.As("node", "pw")} { // the second may signal nobody
			proxy := harness.StartProxy(t, own.URL())
			console := inDatabase(own.Via(proxy.Addr), "pgcarpool").Dial(t)
			for before, step := range map[string]harness.Step{"": harness.Query(block), "SELECT 1": harness.Extended(block), "BEGIN; SELECT 1": harness.Query(block + "; COMMIT")} {
				c := s.app.Via(proxy.Addr).Dial(t)
				c.MustQuery(t, before)
				harness.Must(t, c.Send(step))
				var pids []string
				harness.Eventually(t, "the block to run", func() bool {
					pids = s.admin.Rows(t, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
					return len(pids) == 1
				})
				console.MustQuery(t, fmt.Sprint("KILL ", c.PID))
				want := "08007" // a block in autocommit may have committed
				if strings.HasPrefix(before, "BEGIN") {
					want = "57P01"
				}
				expect(t, "the killed client's error", c.Receive().Code(), want)
				harness.Eventually(t, "its backend to end", func() bool { return len(s.admin.Rows(t, "SELECT pid FROM pg_stat_activity WHERE pid = "+pids[0])) == 0 })
				expect(t, "rows", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
			}
		}
	})
}

func TestKillEndsAStatementThatNoSecondBackendCanSignal(t *testing.T) {
	const block = "DO $$BEGIN BEGIN PERFORM pg_sleep(600); EXCEPTION WHEN query_canceled THEN NULL; END; INSERT INTO t DEFAULT VALUES; END$$"
	t.Parallel()
	for _, change := range []string{"ALTER ROLE app SET role = owner", "ALTER ROLE app CONNECTION LIMIT 1"} {
		t.Run(change, func(t *testing.T) {
			s := oneSite(t, "CREATE ROLE node LOGIN PASSWORD 'pw'; CREATE ROLE owner ROLE app", change)
			own := s.admin.As("node", "pw")
			proxy := harness.StartProxy(t, own.URL())
			c := s.app.Via(proxy.Addr).Dial(t)
			harness.Must(t, c.Send(harness.Query(block)))
			harness.Eventually(t, "the block to run", func() bool {
				return len(s.admin.Rows(t, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'")) == 1
			})
			inDatabase(own.Via(proxy.Addr), "pgcarpool").Exec(t, fmt.Sprint("KILL ", c.PID))
			expect(t, "the killed client failed", c.Receive().Failed(), true)
			log, err := os.ReadFile(s.LogPath())
			harness.Must(t, err)
			expect(t, "a signal was denied", regexp.MustCompile("ERROR: .*terminate").Match(log), false)
			harness.Eventually(t, "the block to end", func() bool {
				return len(s.admin.Rows(t, "SELECT pid FROM pg_stat_activity WHERE usename = 'app' AND state = 'active'")) == 0
			})
			expect(t, "rows", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
		})
	}
}

func TestOpenConsoleEndsWithItsPassword(t *testing.T) {
	eachChecker(t, func(t *testing.T, s site) {
		proxy := harness.StartProxy(t, s.URL, append(quickCache(), "--admin-users", "app")...)
		console := inDatabase(s.app, "pgcarpool").Via(proxy.Addr)
		intruder := console.Dial(t)
		s.exec(t, killApp)
		intruder.MustQuery(t, "SHOW VERSION")
		s.exec(t, "ALTER ROLE app PASSWORD 'second'")
		s.exec(t, killApp)
		owner := loginAfterChange(t, console)
		harness.Eventually(t, "the intruder to be thrown out", func() bool { return intruder.Query("SHOW VERSION").Code() == "28P01" })
		expect(t, "its connection has ended", intruder.Query("PAUSE").Broken(), true)
		owner.MustQuery(t, "SHOW VERSION")
	})
}
