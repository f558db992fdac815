package merging

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// rowMaker returns the messages of the nth row of a load. They count from 1 on a stage, and no number comes twice.
type rowMaker func(n int) harness.Step

// numbered sends sql with the row's number as $1.
func numbered(sql string) rowMaker {
	return func(n int) harness.Step { return harness.Extended(sql, int4(n)) }
}

// int4 is an integer parameter in the binary format, which a COPY needs.
func int4(n int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(n)) }

// crowd is clients that stay connected from one run of rows to the next.
type crowd struct {
	s       *stage
	clients []*harness.Client
}

// exchange is one row, and what its client got.
type exchange struct {
	n, client      int
	sent, answered time.Time
	replies        harness.Transcript
}

func (s *stage) crowd(target harness.Target, size int) *crowd {
	c := &crowd{s: s}
	for range size {
		c.clients = append(c.clients, target.Dial(s.t))
	}
	return c
}

func (c *crowd) exchange(client int, row rowMaker) exchange {
	e := exchange{n: int(c.s.rowsMade.Add(1)), client: client, sent: time.Now()}
	e.replies = c.clients[client].Do(row(e.n))
	e.answered = time.Now()
	return e
}

// send has the clients send so many rows between them, each as soon as its last is answered.
// The result is in the order of the clients, and then of each one's rows.
func (c *crowd) send(rows int, row rowMaker) []exchange {
	var left atomic.Int64
	left.Store(int64(rows))
	return c.sendWhile(func() bool { return left.Add(-1) >= 0 }, row)
}

// sendWhile stops early if a connection breaks or a row is refused for want of room.
func (c *crowd) sendWhile(more func() bool, row rowMaker) []exchange {
	var running sync.WaitGroup
	var stuck atomic.Bool
	made := make([][]exchange, len(c.clients))
	for i := range c.clients {
		running.Go(func() {
			for !stuck.Load() && more() {
				e := c.exchange(i, row)
				made[i] = append(made[i], e)
				if e.replies.Broken() || strings.HasPrefix(e.replies.Code(), "53") {
					stuck.Store(true)
				}
			}
		})
	}
	running.Wait()
	return slices.Concat(made...)
}

// warm sends good rows until one of them merges, so that their form has its plan.
func (c *crowd) warm(row rowMaker) {
	c.s.t.Helper()
	before := c.s.metrics().Inserts("merged")
	harness.Eventually(c.s.t, "a row to merge", func() bool {
		expectCodes(c.s.t, []exchange{c.exchange(0, row)}, nil)
		return c.s.metrics().Inserts("merged") > before
	})
}

// decide sends good rows until their form has a verdict, whichever it is.
func (c *crowd) decide(row rowMaker) {
	c.s.t.Helper()
	before := c.s.metrics()
	harness.Eventually(c.s.t, "a row to merge or pass through", func() bool {
		expectCodes(c.s.t, []exchange{c.exchange(0, row)}, nil)
		counted := c.s.metrics().Since(before)
		return counted.Inserts("merged")+counted.Inserts("passed") > 0
	})
}

// abreast has each client send one row while the node is paused, so that they all wait for the same flush.
func (c *crowd) abreast(row rowMaker) []exchange {
	c.s.t.Helper()
	console := c.s.console().Dial(c.s.t)
	defer console.Close()
	console.MustQuery(c.s.t, "PAUSE")
	var running sync.WaitGroup
	made := make([]exchange, len(c.clients))
	for i := range c.clients {
		running.Go(func() { made[i] = c.exchange(i, row) })
	}
	harness.Eventually(c.s.t, "the rows to wait in the node", func() bool {
		m := c.s.metrics()
		return m.Parked()+int(m.Sum("pgcarpool_backend_waiters")-m.Sum("pgcarpool_backend_waiters", `class="flush"`)) >= len(c.clients)
	})
	console.MustQuery(c.s.t, "RESUME")
	running.Wait()
	return made
}

// expectCodes checks that each row got the SQLSTATE that code gives for its number. With nil, all must succeed.
func expectCodes(t *testing.T, made []exchange, code func(n int) string) {
	t.Helper()
	for _, e := range made {
		want := ""
		if code != nil {
			want = code(e.n)
		}
		if e.replies.Code() != want || e.replies.Broken() {
			t.Fatalf("row %d should get the SQLSTATE %q, but got:\n%v", e.n, want, e.replies)
		}
	}
}

// isBad picks one row in a hundred.
func isBad(n int) bool { return n%100 == 0 }

// badGet is for expectCodes: the rows that isBad picks get this SQLSTATE.
func badGet(code string) func(int) string {
	return func(n int) string {
		if isBad(n) {
			return code
		}
		return ""
	}
}

// ifBad gives a parameter one value in the rows that isBad picks, and another in the rest.
func ifBad(n, bad, good int) []byte {
	if isBad(n) {
		return int4(bad)
	}
	return int4(good)
}

// count is the one number that a query returns.
func (s *stage) count(sql string) int {
	s.t.Helper()
	return s.tables.count(s.t, sql)
}

// expectFewIDs checks that the rows of t have not spread over many more IDs than they need.
func (s *stage) expectFewIDs() {
	s.t.Helper()
	perRow, err := strconv.ParseFloat(s.admin("SELECT (max(id) - min(id) + 1.0) / count(*) FROM t")[0], 64)
	harness.Must(s.t, err)
	if s.t.Logf("a stored row cost %.2f IDs", perRow); perRow > 1.3 {
		s.t.Errorf("a stored row cost %.2f IDs, want at most 1.3", perRow)
	}
}

// eachNamed runs test in parallel for each named case.
func eachNamed[V any](t *testing.T, cases map[string]V, test func(*testing.T, V)) {
	t.Parallel()
	for name, c := range cases {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}
