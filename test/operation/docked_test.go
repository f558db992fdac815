package operation

import (
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A client that only inserts, among many others, is served by other goroutines than its own. These tests
// check that all else still reaches it.

type dockedCrowd struct {
	site
	clients []*harness.Client
}

// dock returns clients that are docked. Each has sent the given statements first.
func dock(t *testing.T, s site, first ...string) dockedCrowd {
	c := dockedCrowd{site: s, clients: make([]*harness.Client, 20)}
	for i := range c.clients {
		c.clients[i] = s.proxied.Dial(t)
		for _, sql := range append(first, insertEvent) {
			c.clients[i].MustQuery(t, sql)
		}
	}
	harness.Eventually(t, "the clients to be docked", func() bool {
		c.park(t)
		s.console.Exec(t, "RESUME")
		for _, client := range c.clients {
			wantCode(t, client.Receive(), "")
		}
		return int(s.Metrics(t).Sum("pgcarpool_docked_connections")) == len(c.clients)
	})
	s.direct.Exec(t, "DELETE FROM events")
	return c
}

// park pauses the node, and has a row of each client wait.
func (c dockedCrowd) park(t *testing.T) {
	c.console.Exec(t, "PAUSE")
	c.sendHeld(t)
}

func (c dockedCrowd) sendHeld(t *testing.T) {
	c.send(t, harness.Query(insertEvent))
	harness.Eventually(t, "the rows to park", func() bool { return c.Metrics(t).Parked() == len(c.clients) })
}

func (c dockedCrowd) send(t *testing.T, step harness.Step) {
	for _, client := range c.clients {
		harness.Must(t, client.Send(step))
	}
}

func (c dockedCrowd) wantStored(t *testing.T, n int) {
	t.Helper()
	wantRows(t, c.direct.Rows(t, "SELECT count(*) FROM events"), strconv.Itoa(n))
}

func TestDockedClientCanCancelOrLeave(t *testing.T) {
	t.Parallel()
	c := dock(t, newSite(t))
	c.park(t)
	harness.Must(t, c.clients[0].Cancel(c.Addr))
	wantCode(t, c.clients[0].Receive(), "57014")
	c.clients[1].Close()
	harness.Eventually(t, "both rows to be withdrawn", func() bool { return c.Metrics(t).Parked() == len(c.clients)-2 })

	c.console.Exec(t, "RESUME")
	for _, client := range c.clients[2:] {
		wantCode(t, client.Receive(), "")
	}
	c.wantStored(t, len(c.clients)-2)
	c.clients[0].MustQuery(t, insertEvent)
}

// Time spent parked counts towards park-timeout, and not towards the client's own.
func TestDockedClientsTimeOut(t *testing.T) {
	t.Parallel()
	c := dock(t, newSite(t, "--park-timeout", "5s"), "SET statement_timeout = '3s'")
	c.park(t)
	for _, client := range c.clients {
		wantCode(t, client.Receive(), "53000")
	}
	c.console.Exec(t, "RESUME")
	c.clients[0].MustQuery(t, insertEvent)
	c.wantStored(t, 1)
}

func TestDrainAnswersDockedClientsAndEndsThem(t *testing.T) {
	t.Parallel()
	for _, busy := range []bool{false, true} {
		c := dock(t, newSite(t, harness.OutwaitLocks...))
		locker := c.direct.Dial(t)
		if busy { // a pause would not do, since a drain refuses what that holds
			locker.MustQuery(t, "BEGIN; LOCK events IN SHARE MODE")
			c.sendHeld(t)
		}
		c.terminate(t)
		if busy {
			locker.MustQuery(t, "COMMIT")
			for _, client := range c.clients {
				wantCode(t, client.Receive(), "")
			}
			c.wantStored(t, len(c.clients))
		}
		for _, client := range c.clients {
			if last := client.Next(); !strings.Contains(last, "57P01") {
				t.Errorf("a client's last message is %s", last)
			}
		}
		c.wantExit(t, 0)
	}
}

func TestDeathOfANodeResetsDockedClients(t *testing.T) {
	t.Parallel()
	c := dock(t, newSite(t))
	c.park(t)
	c.Signal(t, syscall.SIGKILL)
	for _, client := range c.clients {
		wantMentions(t, client.Receive().String(), "reset")
	}
}

func TestDockedClientsPipelineRunsInOrder(t *testing.T) {
	t.Parallel()
	for name, other := range map[string]harness.Step{
		"a query":       harness.Query("SELECT count(*) FROM events WHERE id = lastval()"),
		"a bad row":     harness.Extended("INSERT INTO events (n) VALUES ($1) RETURNING id", "x"),
		"a transaction": harness.Query("BEGIN; " + insertEvent + "; ROLLBACK"),
		"a prepare":     {harness.Parse("s", insertEvent), harness.DescribeStatement("s"), harness.Sync()},
		"a long text":   harness.Query(insertEvent + strings.Repeat(" ", 300_000)),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := dock(t, newSite(t))
			insert := harness.Query(insertEvent)
			direct := c.direct.Dial(t)
			direct.Do(insert)
			want := direct.Do(other)
			c.send(t, slices.Concat(insert, other, insert))
			for _, client := range c.clients {
				got := client.Receive()
				if rows := got.Rows(); got.Code() != want.Code() || len(rows) != len(want.Rows())+2 {
					t.Errorf("got:\n%s\nwant two inserts around:\n%s", got, want)
				} else if first, last := number(t, rows[0]), number(t, rows[len(rows)-1]); first >= last {
					t.Errorf("the first insert got ID %d, and the last %d", first, last)
				} else if name == "a query" {
					wantRows(t, rows[1:2], "1")
				}
			}
		})
	}
}

func number(t *testing.T, text string) int {
	n, err := strconv.Atoi(text)
	harness.Must(t, err)
	return n
}
