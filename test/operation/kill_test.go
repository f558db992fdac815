package operation

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestOperatorFindsAndEndsTheClientThatBlocks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ take, then, wait string }{
		"idle in a transaction": {take: "BEGIN; LOCK events", wait: "SELECT count(*) FROM events"},
		"running a statement":   {take: "BEGIN; LOCK events", then: "SELECT pg_sleep(600)", wait: "SELECT count(*) FROM events"},
		"pinned":                {take: "SELECT pg_advisory_lock(1)", wait: "SELECT pg_advisory_xact_lock(1)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			idle, blocker, blocked := s.proxied.Dial(t), s.proxied.With("application_name", "blocker").Dial(t), s.proxied.Dial(t)
			blocker.MustQuery(t, c.take)
			if c.then != "" {
				harness.Must(t, blocker.Send(harness.Query(c.then)))
				s.awaitSleep(t)
			}
			harness.Must(t, blocked.Send(harness.Query(c.wait)))
			var blocking []string
			harness.Eventually(t, "the statement to be blocked", func() bool {
				blocking = s.direct.Rows(t, "SELECT DISTINCT unnest(pg_blocking_pids(pid)) FROM pg_stat_activity WHERE datname = current_database()")
				return len(blocking) == 1
			})

			pid := fmt.Sprint(blocker.PID)
			wantMentions(t, strings.Join(s.show(t, "CLIENTS", "backend_pid", "pid"), "\n"), blocking[0]+"|"+pid, fmt.Sprint("<nil>|", idle.PID))
			wantMentions(t, strings.Join(s.show(t, "SERVERS", "pid", "client_pid"), "\n"), blocking[0]+"|"+pid)
			console := s.console.Dial(t)
			wantCode(t, console.Query("KILL "+blocking[0]), "42704")
			console.MustQuery(t, "KILL "+pid)

			wantCode(t, blocked.Receive(), "")
			if replies := append(blocker.Receive(), blocker.Query("SELECT 1")...); !replies.Broken() {
				t.Errorf("the killed client got:\n%s", replies)
			}
			idle.MustQuery(t, insertEvent)
		})
	}
}

func TestNodeWithNoBackendToGiveIsNotReadyButLetsItsOperatorIn(t *testing.T) {
	t.Parallel()
	s := newSite(t, "--max-backends=6", "--backend-wait=4s")
	var hogs []*harness.Client
	for range 8 {
		hogs = append(hogs, s.proxied.Dial(t))
	}
	asker := s.proxied.Dial(t)
	for _, hog := range hogs {
		harness.Must(t, hog.Send(harness.Query("BEGIN; SELECT 1")))
	}
	var asking sync.WaitGroup
	var freed atomic.Bool
	asking.Go(func() {
		for !freed.Load() && !asker.Query("SELECT 2").Broken() { // unlike a ping, this waits for a backend
		}
	})
	defer asking.Wait()
	defer freed.Store(true)
	harness.Eventually(t, "/readyz to fail", func() bool { return !s.Ready() })

	console := s.console.Dial(t)
	for _, hog := range hogs {
		console.MustQuery(t, fmt.Sprint("KILL ", hog.PID))
	}
	s.AwaitReady(t)
	s.proxied.Exec(t, "SELECT 1")
}

// The table has no key on n, so a row that is stored twice shows.
func TestKillUnderLoadGivesNoFalseOutcome(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	var (
		inserting       sync.WaitGroup
		sent            atomic.Int64
		clients         [200]*harness.Client
		stored, refused [len(clients)][]string
	)
	for i := range clients {
		clients[i] = s.proxied.Dial(t)
		inserting.Go(func() {
			for {
				n := fmt.Sprint(sent.Add(1))
				reply := clients[i].Do(harness.Extended("INSERT INTO events (n) VALUES ($1) RETURNING n", n))
				if !reply.Failed() {
					stored[i] = append(stored[i], reply.Rows()...)
					continue
				}
				if code := reply.Code(); code != "" && code != "08007" {
					refused[i] = append(refused[i], n)
				}
				return
			}
		})
	}
	console := s.console.Dial(t)
	for _, c := range clients {
		mark := sent.Load()
		harness.Eventually(t, "more inserts", func() bool { return sent.Load() > mark+20 })
		console.MustQuery(t, fmt.Sprint("KILL ", c.PID))
	}
	inserting.Wait()
	harness.Eventually(t, "the last flush", func() bool { return s.Metrics(t).Parked() == 0 })

	copies := map[string]int{}
	for _, n := range s.direct.Rows(t, "SELECT n FROM events") {
		if copies[n]++; copies[n] > 1 {
			t.Errorf("row %s is stored twice", n)
		}
	}
	for want, rows := range [][]string{slices.Concat(refused[:]...), slices.Concat(stored[:]...)} {
		for _, n := range rows {
			if copies[n] != want {
				t.Errorf("row %s is stored %d times, but its client was told %d", n, copies[n], want)
			}
		}
	}
}

func TestNothingSentAfterAKillRuns(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	console := s.console.Dial(t)
	insert := harness.Extended(insertEvent)
	for _, request := range slices.Repeat([]struct{ before, half, after harness.Step }{
		{before: harness.Query("BEGIN; " + insertEvent), after: harness.Query("COMMIT")},
		{before: harness.Query("SELECT 1"), after: insert},
		{before: harness.Query("SELECT 1"), half: insert[:1], after: insert[1:]},
	}, 100) {
		client := s.proxied.Dial(t)
		wantCode(t, client.Do(request.before), "")
		harness.Must(t, client.Send(request.half))
		console.MustQuery(t, fmt.Sprint("KILL ", client.PID))
		if replies := client.Do(request.after); !replies.Failed() {
			t.Fatalf("a killed client got:\n%v", replies)
		}
		client.Close()
	}
	wantRows(t, s.direct.Rows(t, "SELECT count(*) FROM events"), "0")
}
