package operation

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func (s site) terminate(t *testing.T) {
	t.Helper()
	s.Signal(t, syscall.SIGTERM)
	harness.Eventually(t, "the drain to begin", func() bool { return !s.Ready() })
}

func (s site) wantExit(t *testing.T, want int) {
	t.Helper()
	if got := s.Wait(t); got != want {
		t.Errorf("exit status %d, want %d", got, want)
	}
}

// The table has no key on n, so a row stored twice or stored unacknowledged shows.
func TestDrainUnderLoadStoresExactlyWhatItAcknowledged(t *testing.T) {
	t.Parallel()
	const clients, rowsBeforeDrain = 300, 20_000
	s := newSite(t)
	var (
		inserting    sync.WaitGroup
		sent         atomic.Int64
		acknowledged [clients][]string
	)
	for i := range clients {
		client := s.proxied.Dial(t)
		inserting.Go(func() {
			for {
				reply := client.Do(harness.Extended("INSERT INTO events (n) VALUES ($1) RETURNING id, n", sent.Add(1)))
				if reply.Failed() {
					if reply.Code() != "57P01" {
						t.Errorf("a client was not told of the shutdown:\n%s", reply)
					}
					return
				}
				acknowledged[i] = append(acknowledged[i], reply.Rows()...)
			}
		})
	}
	harness.Eventually(t, "the load to run", func() bool { return sent.Load() > rowsBeforeDrain })
	s.console.Exec(t, "RELOAD", "SHOW SHAPES", "SHOW CLIENTS", "PAUSE", "RESUME", "DISABLE MERGING", "ENABLE MERGING")
	s.Signal(t, syscall.SIGTERM)
	inserting.Wait()
	s.wantExit(t, 0)

	told, stored := slices.Concat(acknowledged[:]...), s.direct.Rows(t, "SELECT id, n FROM events")
	slices.Sort(told)
	slices.Sort(stored)
	if !slices.Equal(told, stored) {
		t.Errorf("the %d rows acknowledged are not the %d stored", len(told), len(stored))
	}
}

func TestDrainLetsATransactionFinish(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	idle, busy := s.proxied.Dial(t), s.proxied.Dial(t)
	s.console.Dial(t) // must not hold the drain up
	busy.MustQuery(t, "BEGIN; "+insertEvent)

	s.terminate(t)
	wantMentions(t, idle.Next(), "57P01")
	busy.MustQuery(t, insertEvent)
	busy.MustQuery(t, "COMMIT")
	s.wantExit(t, 0)
	wantRows(t, s.direct.Rows(t, "SELECT count(*) FROM events"), "2")
}

func TestDrainCutShortLeavesASentRowUncertain(t *testing.T) {
	t.Parallel()
	for timeout, signals := range map[string]int{"1h": 2, "1ms": 1} {
		t.Run(fmt.Sprint(signals, " signals"), func(t *testing.T) {
			pg := harness.Newest(t)
			relay, err := faultlink.Start(pg.Addr)
			harness.Must(t, err)
			defer relay.Close()
			// The row waits in turns, and between them it is not sent. So the node never hears that a turn has ended.
			var carriers sync.Map
			var held atomic.Bool
			relay.SetRule(func(m faultlink.Message) faultlink.Action {
				if m.Dir == faultlink.ToServer && bytes.Contains(m.Body, []byte("VALUES (2, 1)")) {
					carriers.Store(m.Link, true)
				} else if _, carries := carriers.Load(m.Link); carries && m.Is(faultlink.ToClient, 'E') {
					held.Store(true)
					return faultlink.Action{Send: faultlink.Nothing, Then: faultlink.Freeze}
				}
				return faultlink.Action{}
			})
			s := siteOf(t, pg, harness.StartProxy(t, pg.Admin().Via(relay.Addr()).URL(), "--drain-timeout", timeout))
			client := s.proxied.Dial(t)
			client.MustQuery(t, "INSERT INTO events OVERRIDING SYSTEM VALUE VALUES (1, 1)")
			s.direct.Dial(t).MustQuery(t, "BEGIN; INSERT INTO events OVERRIDING SYSTEM VALUE VALUES (2, 1)")
			harness.Must(t, client.Send(harness.Query("INSERT INTO events OVERRIDING SYSTEM VALUE VALUES (2, 1)")))
			harness.Eventually(t, "the row to wait alone for the lock", func() bool {
				return held.Load() || s.direct.Value(t, `SELECT count(*) FROM pg_stat_activity
					WHERE datname = current_database() AND wait_event_type = 'Lock' AND query LIKE '%VALUES (2, 1)'`) == "1"
			})

			s.terminate(t)
			if signals == 2 {
				s.Signal(t, syscall.SIGINT)
			}
			wantCode(t, client.Receive(), "08007")
			s.wantExit(t, 1)
			wantMentions(t, s.Log(t), "still busy")
		})
	}
}

func TestPauseHidesARestartOfTheDatabase(t *testing.T) {
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		pg := harness.StartPostgres(t, localpg.Options{Install: install})
		s := siteOn(t, pg)
		var (
			inserting    sync.WaitGroup
			acknowledged atomic.Int64
			done         atomic.Bool
		)
		for i := range 40 {
			client, sql := s.proxied.Dial(t), []string{insertEvent, "BEGIN; " + insertEvent + "; COMMIT"}[i%2]
			inserting.Go(func() {
				for !done.Load() {
					if reply := client.Query(sql); reply.Failed() {
						t.Errorf("%s:\n%s", sql, reply)
						return
					}
					acknowledged.Add(1)
				}
			})
		}
		progress := func() {
			goal := acknowledged.Load() + 500
			harness.Eventually(t, "the load to run", func() bool { return acknowledged.Load() > goal || t.Failed() })
		}

		progress()
		s.console.Exec(t, "PAUSE")
		harness.Must(t, pg.Shutdown())
		console := s.console.Dial(t) // with no database to check the login
		harness.Must(t, pg.Restart(t.Context()))
		console.MustQuery(t, "RESUME")
		progress()
		done.Store(true)
		inserting.Wait()
		wantRows(t, s.direct.Rows(t, "SELECT count(*) FROM events"), fmt.Sprint(acknowledged.Load()))
	})
}

// passwordClient returns a client that has logged in with a password, and inserted a row.
func passwordClient(t *testing.T) (*harness.Postgres, site, *harness.Client) {
	pg := harness.StartPostgres(t, localpg.Options{HBA: []string{"host all postgres 127.0.0.1/32 trust", "host all app 127.0.0.1/32 scram-sha-256"}})
	s := siteOn(t, pg)
	s.direct.Exec(t, "CREATE ROLE app LOGIN PASSWORD 'token'; GRANT ALL ON events TO app")
	client := s.proxied.As("app", "token").Dial(t)
	client.MustQuery(t, insertEvent)
	return pg, s, client
}

func TestPauseEndsNoClientWhosePasswordHasExpired(t *testing.T) {
	t.Parallel()
	_, s, client := passwordClient(t)
	s.direct.Exec(t, "ALTER ROLE app VALID UNTIL '2001-01-01'")
	s.console.Exec(t, "PAUSE")
	paused := s.direct.Value(t, "SELECT now()")
	harness.Eventually(t, "the node to close what it can", func() bool {
		return s.direct.Value(t, `SELECT count(*) FILTER (WHERE usename = 'app') <= 1 AND count(*) FILTER (WHERE usename <> 'app') = 0
			FROM pg_stat_activity WHERE backend_type = 'client backend' AND backend_start < '`+paused+"'") == "t"
	})
	s.console.Exec(t, "RESUME")
	client.MustQuery(t, insertEvent)
}

func TestPauseLetsTheDatabaseShutDownSmartly(t *testing.T) {
	t.Parallel()
	pg, s, client := passwordClient(t)
	s.console.Exec(t, "PAUSE")
	harness.Must(t, syscall.Kill(pg.PID(), syscall.SIGTERM))
	harness.Eventually(t, "the database to stop", func() bool {
		_, err := os.Stat(filepath.Join(pg.DataDir(), "postmaster.pid"))
		return errors.Is(err, os.ErrNotExist)
	})
	harness.Must(t, client.Send(harness.Query(insertEvent)))
	harness.Must(t, pg.Shutdown()) // which only waits for the process
	harness.Must(t, pg.Restart(t.Context()))
	s.console.Exec(t, "RESUME")
	wantRows(t, client.Receive().Rows(), "2")
}

func TestDrainRefusesWhatAPauseHolds(t *testing.T) {
	t.Parallel()
	s := newSite(t, "--drain-timeout", "1h", "--backend-wait", "1h", "--park-timeout", "1h")
	merged, passed, pinned := s.proxied.Dial(t), s.proxied.Dial(t), s.proxied.Dial(t)
	merged.MustQuery(t, insertEvent)
	pinned.MustQuery(t, "SELECT pg_advisory_lock(1)")
	s.console.Exec(t, "PAUSE")
	for client, sql := range map[*harness.Client]string{merged: insertEvent, passed: "BEGIN; " + insertEvent + "; COMMIT", pinned: insertEvent} {
		harness.Must(t, client.Send(harness.Query(sql)))
	}
	harness.Eventually(t, "the statements to be held", func() bool { return s.Metrics(t).Sum("pgcarpool_backend_waiters") >= 2 })
	s.Signal(t, syscall.SIGTERM)
	for _, client := range []*harness.Client{merged, passed, pinned} {
		wantCode(t, client.Receive(), "57P01")
	}
	s.wantExit(t, 0)
	wantRows(t, s.direct.Rows(t, "SELECT count(*) FROM events"), "1")
}
