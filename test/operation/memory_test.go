package operation

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const (
	createDocuments = `CREATE TABLE documents (id serial PRIMARY KEY, body text COMPRESSION lz4);
		CREATE TABLE reviewed (LIKE documents INCLUDING ALL);
		CREATE TRIGGER review BEFORE INSERT ON reviewed FOR EACH ROW EXECUTE FUNCTION keep()`
	insertDocument = "INSERT INTO documents (body) VALUES ($1) RETURNING id"
	memoryWaiting  = "pgcarpool_message_memory_waiting"
)

// encode returns a step's bytes, so that many clients can send one copy.
func encode(t *testing.T, step harness.Step) (encoded []byte) {
	for _, message := range step {
		var err error
		encoded, err = message.Encode(encoded)
		harness.Must(t, err)
	}
	return encoded
}

func (s site) peakMemory(t *testing.T) uint64 {
	process, err := procfs.NewProc(s.PID())
	harness.Must(t, err)
	status, err := process.NewStatus()
	harness.Must(t, err)
	return status.VmHWM
}

// Each crowd sends twice the node's memory while its table is locked. GOMEMLIMIT stands in for a cgroup's limit,
// of which a node would take nine tenths.
func TestLargeInsertsStayWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const limit = 512 << 20
	bound := func(table string) func(string) harness.Step {
		return func(body string) harness.Step {
			return harness.Extended("INSERT INTO "+table+" (body) VALUES ($1) RETURNING id", body)
		}
	}
	literal := func(body string) harness.Step {
		return harness.Query("INSERT INTO documents (body) VALUES ('" + body + "') RETURNING id")
	}
	for name, c := range map[string]struct {
		clients, size int
		request       func(body string) harness.Step
		inTransaction bool
	}{
		"1 MB":                  {1000, 1e6, bound("documents"), false},
		"1 MB literals":         {1000, 1e6, literal, false},
		"1 MB passed through":   {1000, 1e6, bound("reviewed"), false},
		"30 MB":                 {34, 30e6, bound("documents"), false},
		"30 MB literals":        {34, 30e6, literal, false},
		"30 MB in transactions": {34, 30e6, bound("documents"), true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pg := harness.Newest(t)
			proxy := harness.NewProxy(t, pg.URL, "--max-backends=24")
			proxy.Env = []string{fmt.Sprint("GOMEMLIMIT=", limit/10*9)}
			proxy.Start(t)
			proxy.AwaitReady(t)
			s := siteOf(t, pg, proxy)
			s.direct.Exec(t, createDocuments)
			request := encode(t, c.request(strings.Repeat("x", c.size)))
			// All log in first, so that their logins do not count towards the first rows' park-timeout.
			crowd := make([]*harness.Client, c.clients)
			for i := range crowd {
				crowd[i] = s.proxied.Dial(t)
			}
			locker := s.direct.Dial(t)
			locker.MustQuery(t, "BEGIN; LOCK documents, reviewed IN SHARE MODE")

			var clients sync.WaitGroup
			var sent atomic.Int64
			ids := make([][]string, c.clients)
			for i, client := range crowd {
				clients.Go(func() {
					if c.inTransaction {
						client.Query("BEGIN; SELECT")
						defer client.Query("COMMIT")
					}
					_, _ = client.Conn.Write(request) // a failure shows in the replies
					sent.Add(1)
					ids[i] = readRequest(t, client)
				})
			}
			harness.Eventually(t, "the node to take all that it will", func() bool {
				m := s.Metrics(t)
				return int(sent.Load())+int(m.Sum(memoryWaiting)) >= c.clients || c.inTransaction && m.Sum("pgcarpool_backend_waiters") > 0
			})
			locker.MustQuery(t, "COMMIT")
			clients.Wait()

			told := slices.Sorted(slices.Values(slices.Concat(ids...)))
			stored := s.direct.Rows(t, fmt.Sprint("SELECT id FROM (TABLE documents UNION ALL TABLE reviewed) d WHERE octet_length(body) = ", c.size))
			if slices.Sort(stored); len(told) != c.clients || !slices.Equal(told, stored) {
				t.Errorf("%d clients were told of %d rows, and %d are stored", c.clients, len(told), len(stored))
			}
			peak := s.peakMemory(t)
			t.Logf("peak memory: %d MiB", peak>>20)
			if peak > limit {
				t.Errorf("that is more than %d", limit>>20)
			}
		})
	}
}

// readRequest returns the rows of a request that was written past the client.
func readRequest(t *testing.T, client *harness.Client) []string {
	var replies harness.Transcript
	for !replies.Broken() && (len(replies) == 0 || !strings.HasPrefix(replies[len(replies)-1], "ReadyForQuery")) {
		replies = append(replies, client.Next())
	}
	if replies.Failed() {
		t.Errorf("a large request got:\n%s", replies)
	}
	return replies.Rows()
}

func TestStalledLargeMessageHoldsUpOnlyLargeOnesAndNotForEver(t *testing.T) {
	t.Parallel()
	s := newSite(t, "--message-memory-mb=4")
	s.direct.Exec(t, createDocuments)
	large := harness.Extended(insertDocument, strings.Repeat("x", 5e6))
	encoded := encode(t, large)
	announced, stalled, waiter := s.proxied.Dial(t), s.proxied.Dial(t), s.proxied.Dial(t)
	_, err := announced.Conn.Write(encoded[:1000])
	harness.Must(t, err)
	_, err = stalled.Conn.Write(encoded[:1e6])
	harness.Must(t, err)
	harness.Eventually(t, "the memory to be taken", func() bool { return s.Metrics(t).Sum("pgcarpool_message_memory_bytes") > 0 })

	var waiting sync.WaitGroup
	waiting.Go(func() { wantCode(t, waiter.Do(large), "") })
	harness.Eventually(t, "a message to wait", func() bool { return s.Metrics(t).Sum(memoryWaiting) == 1 })
	for _, size := range []int{10, 100_000} {
		wantCode(t, s.proxied.Dial(t).Do(harness.Extended(insertDocument, strings.Repeat("x", size))), "")
	}
	waiting.Wait()
	wantMentions(t, stalled.Next(), "ConnectionBroken")

	_, err = announced.Conn.Write(encoded[1000:]) // it held nothing, so it was left alone
	harness.Must(t, err)
	readRequest(t, announced)
	wantRows(t, s.direct.Rows(t, "SELECT count(*) FROM documents"), "4")
	harness.Eventually(t, "the memory to be free", func() bool { return s.Metrics(t).Sum("pgcarpool_message_memory_bytes") == 0 })
}

func TestLockHolderDoesNotWaitForTheMemoryOfThoseWhoWaitForIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, "--message-memory-mb=4")
	s.direct.Exec(t, createDocuments)
	large := func() harness.Step { return harness.Extended(insertDocument, strings.Repeat("x", 2e6)) }
	holder := s.proxied.Dial(t)
	holder.MustQuery(t, "BEGIN; LOCK documents IN SHARE MODE")
	var blocked sync.WaitGroup
	for range 4 {
		client := s.proxied.Dial(t)
		blocked.Go(func() { wantCode(t, client.Do(large()), "") })
	}
	harness.Eventually(t, "the memory to run out or all to wait for the lock", func() bool {
		return s.Metrics(t).Sum(memoryWaiting) > 0 ||
			s.direct.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'") == "4"
	})
	wantCode(t, holder.Do(large(), harness.Query("COMMIT")), "")
	blocked.Wait()
	wantRows(t, s.direct.Rows(t, "SELECT count(*) FROM documents"), "5")
}
