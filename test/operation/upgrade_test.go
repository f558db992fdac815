package operation

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// command runs on a console connection of its own, which would otherwise keep its process.
func (s site) command(t *testing.T, sql string) harness.Transcript {
	t.Helper()
	console := s.console.Dial(t)
	defer console.Close()
	return console.Query(sql)
}

func (s site) upgrade(t *testing.T) {
	t.Helper()
	if got := s.command(t, "UPGRADE"); got.Failed() {
		t.Fatal(got)
	}
}

func (s site) awaitProcesses(t *testing.T, n int) {
	t.Helper()
	harness.Eventually(t, fmt.Sprint(n, " processes"), func() bool { return len(s.show(t, "VERSION")) == n })
}

func (s site) newest(t *testing.T) (pid int) {
	t.Helper()
	_, err := fmt.Sscan(strings.Split(s.command(t, "SHOW VERSION").Rows()[0], "|")[1], &pid)
	harness.Must(t, err)
	return pid
}

func TestUpgradesUnderLoadFailNothing(t *testing.T) {
	t.Parallel()
	cert, key := selfSigned(t)
	s := newSocketSite(t, "--tls-cert", tempFile(t, cert), "--tls-key", tempFile(t, key))
	targets := []harness.Target{s.proxied, s.second.With("sslmode", "require"), s.local}
	var acknowledged atomic.Int64
	var done atomic.Bool
	var running sync.WaitGroup
	stop := func() { done.Store(true); running.Wait() }
	defer stop()
	insert := func(c *harness.Client) {
		if got := c.Query(insertEvent); got.Failed() {
			t.Error(got)
			done.Store(true)
		}
		acknowledged.Add(1)
	}
	repeat := func(step func()) {
		running.Go(func() {
			for !done.Load() {
				step()
			}
		})
	}
	for _, target := range targets {
		repeat(func() {
			c := target.Dial(t)
			defer c.Close()
			insert(c)
		})
	}
	for range 4 {
		for _, target := range targets {
			c := target.Dial(t)
			repeat(func() { insert(c) })
		}
		s.upgrade(t)
		before := acknowledged.Load()
		harness.Eventually(t, "more rows", func() bool { return acknowledged.Load() > before+100 || done.Load() })
	}
	stop()
	wantRows(t, s.direct.Rows(t, "SELECT count(*) FROM events"), fmt.Sprint(acknowledged.Load()))
	s.awaitProcesses(t, 5)
	s.terminate(t)
	s.wantExit(t, 0)
	if left, _ := os.ReadDir(s.dir); len(left) > 0 {
		t.Errorf("the node has left %v", left)
	}
}

func TestClientsKeepTheirStateAndKeysThroughUpgrades(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	pinned, open, listener := s.proxied.Dial(t), s.proxied.Dial(t), s.proxied.Dial(t)
	pinned.MustQuery(t, "SET work_mem = '7MB'; PREPARE p AS SELECT 5; CREATE TEMP TABLE mine AS SELECT 6")
	open.MustQuery(t, "BEGIN; "+insertEvent)
	listener.MustQuery(t, "LISTEN news")
	s.Signal(t, syscall.SIGUSR2)
	s.AwaitLog(t, "msg=upgraded")
	sleeper := s.proxied.Dial(t)
	harness.Must(t, sleeper.Send(harness.Query("SELECT pg_sleep(600)")))
	s.awaitSleep(t)
	s.upgrade(t)

	harness.Must(t, sleeper.Cancel(s.Addr))
	wantCode(t, sleeper.Receive(), "57014")
	wantRows(t, pinned.MustQuery(t, "SHOW work_mem; EXECUTE p; TABLE mine"), "7MB", "5", "6")
	wantRows(t, open.MustQuery(t, "COMMIT; SELECT count(*) FROM events"), "1")
	s.proxied.Exec(t, "NOTIFY news, 'hello'")
	wantMentions(t, listener.Next(), "hello")
	if got := s.Metrics(t).Sum("pgcarpool_backends_pinned", fmt.Sprintf(`process="%d"`, s.PID())); got != 1 {
		t.Errorf("the metrics show %v pins in the first process", got)
	}
	wantRows(t, s.show(t, "PINS", "pid", "process"), fmt.Sprint(pinned.PID, "|", s.PID()))
	wantCode(t, s.command(t, fmt.Sprint("KILL ", pinned.PID)), "")

	open.Close()
	listener.Close()
	s.awaitProcesses(t, 2)
	wantCode(t, s.command(t, "FINISH UPGRADE"), "")
	wantMentions(t, sleeper.Next(), "57P01")
	s.awaitProcesses(t, 1)

	// The first process has no clients now, and still stands for the node.
	s.hangUp(t, "reloaded")
	s.upgrade(t)
	s.proxied.Exec(t, insertEvent)
	s.terminate(t)
	s.wantExit(t, 0)
}

func TestPauseAndSwitchesSpanAnUpgrade(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	old, oldConsole := s.proxied.Dial(t), s.console.Dial(t)
	oldConsole.MustQuery(t, "DISABLE MERGING events; PAUSE")
	s.upgrade(t)
	young := s.proxied.Dial(t)
	wantRows(t, s.show(t, "DISABLED", "table"), "events")
	for _, console := range []*harness.Client{oldConsole, s.console.Dial(t)} {
		for _, c := range []*harness.Client{old, young} {
			harness.Must(t, c.Send(harness.Query(insertEvent)))
		}
		harness.Eventually(t, "both to wait", func() bool { return slices.Equal(s.show(t, "CLIENTS", "state"), []string{"waiting", "waiting"}) })
		wantRows(t, slices.Compact(s.show(t, "POOLS", "paused")), "true")
		wantRows(t, s.direct.Rows(t, "TABLE events"))
		console.MustQuery(t, "RESUME")
		wantCode(t, old.Receive(), "")
		wantCode(t, young.Receive(), "")

		old.MustQuery(t, "BEGIN; DELETE FROM events")
		harness.Must(t, console.Send(harness.Query("PAUSE")))
		harness.Eventually(t, "the pause", func() bool { return !slices.Contains(s.show(t, "POOLS", "paused"), "false") })
		harness.Must(t, console.Cancel(s.Addr))
		wantCode(t, console.Receive(), "57014") // so it was still waiting
		old.MustQuery(t, "COMMIT")
		console.MustQuery(t, "PAUSE")
	}
}

func TestFailedUpgradeCostsNothing(t *testing.T) {
	t.Parallel()
	pg, config := harness.Newest(t), tempFile(t, "")
	proxy := harness.NewProxy(t, pg.URL, "--config", config)
	proxy.Path = filepath.Join(t.TempDir(), "pgcarpool")
	install := func(binary string) {
		_ = os.Remove(proxy.Path) // at first there is none
		harness.Must(t, os.Symlink(binary, proxy.Path))
	}
	install(harness.Binary(t))
	proxy.Start(t)
	proxy.AwaitReady(t)
	s := siteOf(t, pg, proxy)
	c := s.proxied.Dial(t)
	for _, attempt := range []struct{ binary, config, mention string }{
		{"/absent", "", "no such file"},
		{"/bin/false", "", "exit status 1"},
		{harness.Binary(t), "max-clents = 1", "exit status 1"},
		{harness.Binary(t), "hba-file = 'absent'", "hba-file"},
		{harness.Binary(t), "max-backends = 7", "max-backends"},
	} {
		install(attempt.binary)
		writeFile(t, config, attempt.config)
		wantMentions(t, s.command(t, "UPGRADE").String(), "55000", attempt.mention)
		c.MustQuery(t, insertEvent)
		s.proxied.Exec(t, insertEvent)
	}

	writeFile(t, config, "")
	s.upgrade(t)
	harness.Must(t, syscall.Kill(s.newest(t), syscall.SIGKILL))
	s.AwaitLog(t, "an older process takes new clients again")
	c.MustQuery(t, insertEvent)
	s.proxied.Exec(t, insertEvent)

	s.upgrade(t)
	last := s.newest(t)
	c.Close()
	s.awaitProcesses(t, 1)
	harness.Must(t, syscall.Kill(last, syscall.SIGKILL))
	s.wantExit(t, 1)
}

func TestSignalsReachEveryProcessOnce(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	begin := func() *harness.Client {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "BEGIN; "+insertEvent)
		return c
	}
	old := begin()
	s.upgrade(t)
	young := begin()
	harness.Must(t, syscall.Kill(-s.PID(), syscall.SIGTERM)) // as systemd does
	harness.Eventually(t, "both to drain", func() bool { return strings.Count(s.Log(t), "draining;") == 2 })
	old.MustQuery(t, "COMMIT")
	young.MustQuery(t, "COMMIT")
	s.wantExit(t, 0)

	s.Start(t)
	s.AwaitReady(t)
	s.upgrade(t)
	young = begin()
	s.Kill()
	wantMentions(t, young.Next(), "reset")
}

func TestProcessesShareTheNodesLimits(t *testing.T) {
	t.Parallel()
	for _, limit := range []struct {
		flag, counted string
		most          int
	}{{"--max-backends", "true", 16}, {"--max-database-backends", "wait_event = 'PgSleep'", 4}} {
		t.Run(limit.flag, func(t *testing.T) {
			const each = 15
			s := siteOn(t, harness.StartPostgres(t, localpg.Options{}), limit.flag, fmt.Sprint(limit.most), "--max-clients", fmt.Sprint(3*each))
			watcher := s.direct.Dial(t)
			var done atomic.Bool
			var running sync.WaitGroup
			defer running.Wait()
			defer done.Store(true)
			var served [3]atomic.Int64
			for i := range served {
				if i > 0 {
					s.upgrade(t)
				}
				for range each {
					c := s.proxied.Dial(t)
					running.Go(func() {
						for ; !done.Load(); served[i].Add(1) {
							wantCode(t, c.Query("SELECT pg_sleep(0.02)"), "")
						}
					})
				}
				for j := range i + 1 {
					before := served[j].Load()
					harness.Eventually(t, "each process to serve", func() bool {
						n, _ := strconv.Atoi(watcher.MustQuery(t, `SELECT count(*) FROM pg_stat_activity
							WHERE backend_type = 'client backend' AND pid <> pg_backend_pid() AND `+limit.counted)[0])
						if n > limit.most {
							t.Fatalf("%d processes have %d backends", i+1, n)
						}
						return served[j].Load() > before+30
					})
				}
			}
			wantRefusal(t, s.proxied, "53300")
		})
	}
}

func TestUpgradeLeadsNoNodeBackToAnOldPrimary(t *testing.T) {
	t.Parallel()
	old := harness.StartPostgres(t, localpg.Options{})
	promoted, err := old.Standby(t.Context(), localpg.Options{})
	harness.Must(t, err)
	t.Cleanup(func() { harness.Must(t, promoted.Stop()) })
	proxy := harness.StartProxy(t, strings.Replace(old.URL, old.Addr, old.Addr+","+promoted.Addr, 1))
	harness.Must(t, old.Shutdown())
	harness.Must(t, promoted.Promote(t.Context()))
	proxy.AwaitLog(t, "timeline=2")
	harness.Must(t, promoted.Shutdown())
	harness.Must(t, old.Restart(t.Context()))
	harness.Eventually(t, "the outage", func() bool { return !proxy.Ready() })

	proxy.Signal(t, syscall.SIGUSR2)
	proxy.AwaitLog(t, `msg="cannot reach a writable database" process=`)
	if proxy.Ready() {
		t.Error("the new process has taken the old primary")
	}
}

func TestReloadReachesAProcessThatIsStarting(t *testing.T) {
	t.Parallel()
	pg, config := harness.Newest(t), tempFile(t, "")
	link, err := faultlink.Start(pg.Addr)
	harness.Must(t, err)
	t.Cleanup(link.Close)
	s := siteOf(t, pg, harness.StartProxy(t, pg.Admin().Via(link.Addr()).URL(), "--config", config, "--connect-timeout", "1m"))
	console := s.console.Dial(t)
	link.SetTarget(harness.FreeAddr(t))
	s.Signal(t, syscall.SIGUSR2)
	s.AwaitLog(t, `msg="cannot reach a writable database" process=`)
	wantRows(t, console.MustQuery(t, "SHOW VERSION")[1:]) // it does not take over meanwhile

	writeFile(t, config, "no-merge = ['events']")
	console.MustQuery(t, "RELOAD")
	link.SetTarget(pg.Addr)
	s.AwaitLog(t, "msg=upgraded")
	wantRows(t, console.MustQuery(t, "SHOW DISABLED"), "events")
}

func TestUpgradeAsksForNoRestartForWhatItHasApplied(t *testing.T) {
	t.Parallel()
	config := tempFile(t, "")
	s := newSite(t, "--config", config)
	old := s.proxied.Dial(t)
	writeFile(t, config, "login-cache = '9s'")
	s.upgrade(t)
	s.AwaitLog(t, "msg=reloaded")
	old.Close()
	s.AwaitLog(t, "an older process has no clients left")
	if log := s.Log(t); strings.Contains(log, "need a restart") || strings.Contains(log, "pause-timeout") {
		t.Errorf("a false warning in:\n%s", log)
	}
	writeFile(t, config, "login-cache = '8s'")
	s.hangUp(t, "need a restart")
}
