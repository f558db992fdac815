package sessions

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const (
	canceled  = "57014"
	longSleep = "SELECT pg_sleep(1000)"
)

// interrupt sends step on c, waits until db runs a statement that holds text, and cancels it through addr.
func interrupt(t *testing.T, c *harness.Client, step harness.Step, db harness.Target, text, addr string) harness.Transcript {
	t.Helper()
	harness.Must(t, c.Send(step))
	awaitRunning(t, db, text, 1)
	harness.Must(t, c.Cancel(addr))
	return c.Receive()
}

func TestCancelEndsTheRunningStatement(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		c := s.connect(t, asIs)
		for _, step := range []harness.Step{
			harness.Query(longSleep),
			harness.Extended(longSleep),
			harness.Query("SET work_mem = '5MB'; INSERT INTO t (k) VALUES (1); " + longSleep),
			harness.Query("BEGIN; " + longSleep),
		} {
			want := interrupt(t, c.direct, step, s.direct, "pg_sleep", s.direct.Addr)
			s.same(t, step, want, interrupt(t, c.proxied, step, s.behind, "pg_sleep", s.proxy.Addr))
			after := harness.Query("ROLLBACK; SELECT count(*), current_setting('work_mem') FROM t")
			s.same(t, after, c.direct.Do(after), c.proxied.Do(after))
			s.crowd.shuffle(t)
		}
	})
}

func TestCancelThroughAnotherNode(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		s := busyStage(t, pg, "--node-id", "1")
		other := harness.StartProxy(t, pg.URL, "--node-id", "2", "--peers", "1="+s.proxy.Addr)
		neighbour := s.behind.Via(other.Addr).Dial(t)
		harness.Must(t, neighbour.Send(harness.Query("SELECT pg_advisory_xact_lock(1), pg_sleep(1000) AS neighbour")))
		awaitRunning(t, s.behind, "neighbour", 1)

		c, step := s.connect(t, asIs), harness.Query(longSleep+" AS mine")
		want := interrupt(t, c.direct, step, s.direct, "AS mine", s.direct.Addr)
		s.same(t, step, want, interrupt(t, c.proxied, step, s.behind, "AS mine", other.Addr))
		awaitRunning(t, s.behind, "neighbour", 1)
	})
}

func TestCancelNeedsTheSecret(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		holder, c := s.behind.Dial(t), s.proxied.Dial(t)
		holder.MustQuery(t, "SELECT pg_advisory_lock(1)")
		c.Secret[0]++
		harness.Must(t, c.Send(harness.Query("SELECT pg_advisory_xact_lock(1)")))
		awaitRunning(t, s.behind, "xact_lock", 1)
		harness.Must(t, c.Cancel(s.proxy.Addr))
		holder.Close()
		if replies := c.Receive(); replies.Failed() {
			t.Fatal(replies)
		}
	})
}

func TestCancelOfAnIdleClientDoesNothing(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		for i := range 20 {
			for _, sql := range []string{"SELECT count(*) FROM t", fmt.Sprintf("INSERT INTO t (k) VALUES (%d)", i), "BEGIN", "COMMIT"} {
				c.MustQuery(t, sql)
				harness.Must(t, c.Cancel(s.proxy.Addr))
			}
		}
	})
}

// A cancel request that races with the end of its statement must not hit the backend's next user, and a row is
// stored exactly if its client was told so. The crowd reports any cancel that strays.
func TestCancelsAtRandomMomentsStayWithTheirClient(t *testing.T) {
	eachBusyStage(t, func(t *testing.T, s *stage) {
		const clients, statements = 4, 300
		var wg sync.WaitGroup
		var interrupted atomic.Int64
		stored := make([][]string, clients)
		for i := range clients {
			c := s.proxied.Dial(t)
			var done atomic.Bool
			wg.Go(func() {
				for !done.Load() {
					if err := c.Cancel(s.proxy.Addr); err != nil {
						t.Error(err)
						return
					}
				}
			})
			wg.Go(func() {
				defer done.Store(true)
				for n := range statements {
					tag := fmt.Sprint(i, "-", n)
					step := harness.Extended("INSERT INTO keyless VALUES ($1)", tag)
					if n%3 == 0 {
						step = harness.Query("SELECT pg_sleep(0.001)")
					}
					switch replies := c.Do(step); {
					case replies.Code() == canceled:
						interrupted.Add(1)
					case replies.Failed():
						t.Errorf("%v:\n%v", step, replies)
						return
					case n%3 != 0:
						stored[i] = append(stored[i], tag)
					}
				}
			})
		}
		wg.Wait()
		if interrupted.Load() == 0 {
			t.Error("no statement was cancelled")
		}
		want, got := slices.Sorted(slices.Values(slices.Concat(stored...))), s.behind.Rows(t, `SELECT v FROM keyless ORDER BY v COLLATE "C"`)
		if !slices.Equal(got, want) {
			t.Errorf("%d rows were acknowledged and %d are stored", len(want), len(got))
		}
	})
}

// cancelUntilAnswered repeats a cancel, because a client cannot tell when the proxy has read its statement.
func cancelUntilAnswered(t *testing.T, c *harness.Client, addr string) harness.Transcript {
	t.Helper()
	answer := make(chan harness.Transcript, 1)
	go func() { answer <- c.Receive() }()
	harness.Eventually(t, "an answer to the cancel", func() bool { return c.Cancel(addr) == nil && len(answer) > 0 })
	return <-answer
}

func TestCancelOfABlockedRowLeavesItsBatchMates(t *testing.T) {
	for name, block := range map[string]string{
		"table lock": "BEGIN; LOCK t",
		"held key":   "BEGIN; INSERT INTO t (k) SELECT generate_series(1, 9)",
	} {
		t.Run(name, func(t *testing.T) {
			eachBusyStage(t, func(t *testing.T, s *stage) {
				insert := func(k int) harness.Step { return harness.Extended("INSERT INTO t (k) VALUES ($1) RETURNING k", k) }
				s.proxied.Dial(t).Do(insert(0))
				blocker := s.behind.Dial(t)
				blocker.MustQuery(t, block)
				var clients []*harness.Client
				for k := 1; k <= 6; k++ {
					clients = append(clients, s.proxied.Dial(t))
					harness.Must(t, clients[k-1].Send(insert(k)))
				}
				for _, c := range clients[:3] {
					if replies := cancelUntilAnswered(t, c, s.proxy.Addr); replies.Code() != canceled {
						t.Fatalf("a cancelled client got:\n%v", replies)
					}
				}
				blocker.MustQuery(t, "ROLLBACK")
				for _, c := range clients[3:] {
					if replies := c.Receive(); replies.Failed() {
						t.Fatalf("a batch mate got:\n%v", replies)
					}
				}
				if got := clients[0].MustQuery(t, "SELECT k FROM t ORDER BY k"); !slices.Equal(got, []string{"0", "4", "5", "6"}) {
					t.Fatalf("the table holds %q", got)
				}
			})
		})
	}
}

func TestCancelInAnIdleTransactionSparesItsNextStatement(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		c := s.proxied.Dial(t)
		c.MustQuery(t, "BEGIN; SELECT 2")
		harness.Must(t, c.Cancel(s.proxy.Addr))
		expectValues(t, c, "SELECT count(*) FROM private", "0") // a name that must first be looked up
	})
}
