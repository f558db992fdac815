package sessions

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const manyClients = 4000

// eachClient runs f for all clients at once, and fails the test with the first error.
func eachClient(t *testing.T, clients []*harness.Client, f func(i int, c *harness.Client) error) {
	t.Helper()
	var wg sync.WaitGroup
	var once sync.Once
	for i, c := range clients {
		wg.Go(func() {
			if err := f(i, c); err != nil {
				once.Do(func() { t.Errorf("client %d: %v", i, err) })
			}
		})
	}
	if wg.Wait(); t.Failed() {
		t.FailNow()
	}
}

// expectRows runs a step, and demands exactly these rows.
func expectRows(c *harness.Client, step harness.Step, rows ...string) error {
	if replies := c.Do(step); replies.Failed() || !slices.Equal(replies.Rows(), rows) {
		return fmt.Errorf("%v: want rows %q, got:\n%v", step, rows, replies)
	}
	return nil
}

// insertTogether has every client call a function and insert, several times, and demands that the rows were merged.
func insertTogether(t *testing.T, s *stage, clients []*harness.Client) {
	const rounds, insert = 3, "INSERT INTO t (k) VALUES ($1) RETURNING k"
	if c := s.proxied.Dial(t); !s.proxy.Merges(t, func() { expectEnding(t, c.Do(harness.Extended(insert, nil)), "", "I") }) {
		t.Fatal("the form's first row was not merged")
	}
	before := s.proxy.Metrics(t)
	for round := range rounds {
		eachClient(t, clients, func(i int, c *harness.Client) error {
			return expectRows(c, harness.Extended("SELECT stateless($1)", i), fmt.Sprint(i+1))
		})
		eachClient(t, clients, func(i int, c *harness.Client) error {
			k := round*len(clients) + i
			return expectRows(c, harness.Extended(insert, k), fmt.Sprint(k))
		})
		eachClient(t, clients, func(i int, c *harness.Client) error {
			return expectRows(c, harness.Query("SELECT k FROM t WHERE id = (SELECT lastval())"), fmt.Sprint(round*len(clients)+i))
		})
	}
	grown, rows := s.proxy.Metrics(t).Since(before), rounds*len(clients)
	t.Logf("%d rows: %d merged, in %d flushes", rows, grown.Inserts("merged"), grown.Flushes("committed"))
	// A flush that waits long for a lock has its rows replayed, which a busy machine can bring about.
	if grown.Inserts("passed") > 0 || grown.Inserts("merged") < rows*9/10 || grown.Flushes("committed") > rows/2 {
		t.Errorf("%d rows passed through, or too few were merged", grown.Inserts("passed"))
	}
	if pins, backends := s.gauge(t, "pgcarpool_backends_pinned"), s.gauge(t, "pgcarpool_backends"); pins > 0 || backends > 64 {
		t.Errorf("%d of %d backends are pinned", pins, backends)
	}
}

func TestThousandsOfListenersKeepMerging(t *testing.T) {
	s := quietStage(t, harness.Newest(t), "--max-backends", "64")
	clients := make([]*harness.Client, manyClients)
	for i := range clients {
		clients[i] = s.proxied.Dial(t)
	}
	eachClient(t, clients, func(i int, c *harness.Client) error {
		return expectRows(c, harness.Query(fmt.Sprintf("LISTEN news; LISTEN own_%d", i)))
	})
	insertTogether(t, s, clients)

	s.behind.Exec(t, fmt.Sprintf("SELECT pg_notify('own_' || i, i::text) FROM generate_series(0, %d) i; NOTIFY news, 'all'", manyClients-1))
	eachClient(t, clients, func(i int, c *harness.Client) error {
		got := []string{c.Next(), c.Next()}
		if !strings.HasSuffix(got[0], fmt.Sprintf(`Payload="%d"`, i)) || !strings.HasSuffix(got[1], `Payload="all"`) {
			return fmt.Errorf("got %q", got)
		}
		return nil
	})
}

func TestThousandsOfApplicationNamesKeepMerging(t *testing.T) {
	s := quietStage(t, harness.Newest(t), "--max-backends", "64")
	clients := make([]*harness.Client, manyClients)
	for i := range clients {
		clients[i] = s.proxied.With("application_name", fmt.Sprint("worker ", i)).Dial(t)
	}
	eachClient(t, clients[:manyClients/2], func(i int, c *harness.Client) error {
		return expectRows(c, harness.Extended(fmt.Sprintf("SET application_name = 'renamed %d'", i)))
	})
	insertTogether(t, s, clients)
	eachClient(t, clients, func(i int, c *harness.Client) error {
		name := fmt.Sprint("worker ", i)
		if i < manyClients/2 {
			name = fmt.Sprint("renamed ", i)
		}
		return expectRows(c, harness.Query("SELECT application_name FROM pg_stat_activity WHERE pid = pg_backend_pid()"), name)
	})
}
