package access

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// No wait for a backend ends in these tests, so each answer shows that a place was found beside the crowd.
var patient = []string{"--backend-wait", "1h"}

func awaitWaiting(t *testing.T, s site, event string, least int) {
	t.Helper()
	harness.Eventually(t, "the crowd to wait", func() bool {
		return s.admin.Value(t, fmt.Sprintf("SELECT count(*) >= %d FROM pg_stat_activity WHERE wait_event = '%s'", least, event)) == "t"
	})
}

// A migration locks three tables, which are read in many ways. Each of those is unlike the rest, and must not keep a place all the same.
func TestReadersOfLockedTablesLeaveOtherTablesAndRolesAPlace(t *testing.T) {
	s := oneSite(t, "CREATE TABLE a (v int); CREATE TABLE b (v int); CREATE TABLE c (v int); GRANT SELECT ON a, b, c TO app")
	proxy := harness.StartProxy(t, s.URL, append(patient, "--max-backends", "24")...)
	app, migration, random := s.app.Via(proxy.Addr), s.admin.Dial(t), rand.New(rand.NewPCG(1, 2))
	crowd, bystander := dialMany(t, app, 40), app.Dial(t)
	migration.MustQuery(t, "BEGIN; LOCK a, b, c")
	for _, c := range crowd {
		sql := fmt.Sprintf("SELECT count(v) AS n%d FROM %c", random.IntN(8), 'a'+random.IntN(3))
		harness.Must(t, c.Send([]harness.Step{harness.Query(sql), harness.Extended(sql)}[random.IntN(2)]))
	}
	awaitWaiting(t, s, "relation", 17)
	for i := range 3 {
		for _, sql := range []string{"BEGIN", insert, "COMMIT"} {
			bystander.MustQuery(t, sql)
		}
		expect(t, "a read of another table", value(bystander, "SELECT count(*) FROM t WHERE author <> '(none)'"), fmt.Sprint(i+1))
	}
	s.admin.Via(proxy.Addr).Dial(t).MustQuery(t, "BEGIN; LOCK t; COMMIT")
	migration.MustQuery(t, "COMMIT")
	for _, c := range crowd {
		expect(t, "a blocked read", fmt.Sprint(c.Receive().Rows()), "[0]")
	}
}

// The client that reads sends just what the others have, so only their backends can serve it.
func TestClientsThatStopReadingGiveTheirBackendsUpAndLoseNothing(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, append(patient, "--max-backends", "4")...)
	app := s.app.Via(proxy.Addr)
	crowd, widths := dialMany(t, app, 5), []int{32, 3200, 96_000, 3_200_000}
	const total = 12_800_000 // more than the sockets to a client hold
	send := func(c *harness.Client, width int) {
		harness.Must(t, c.Send(harness.Query(fmt.Sprintf("SELECT i, repeat(md5(i::text), %d) FROM generate_series(1, %d) i", width/32, min(total/width, 200_000)))))
	}
	for i, c := range crowd {
		send(c, widths[i%len(widths)])
	}
	direct, reader := s.app.Dial(t), app.Dial(t)
	send(reader, total)
	expect(t, "rows of the client that reads", len(reader.Receive().Rows()), 1)
	for i, c := range crowd {
		send(direct, widths[i%len(widths)])
		expect(t, "a late reader has all its replies", c.Receive().String() == direct.Receive().String(), true)
		expect(t, "its next", value(c, "SELECT count(*) FROM t"), "0")
	}
}

func TestClientThatNeverReadsItsBacklogIsDisconnected(t *testing.T) {
	s := oneSite(t, wide)
	proxy := harness.StartProxy(t, s.URL, append(patient, "--max-backends", "4", "--client-stall-timeout", "5s")...)
	proxied := s.admin.Via(proxy.Addr)
	stalled, others := proxied.Dial(t), dialMany(t, proxied, 2)
	harness.Must(t, stalled.Send(harness.Query("TABLE wide")))
	stalled.Next() // so it has a backend
	for _, c := range others {
		c.MustQuery(t, "BEGIN; TABLE t")
	}
	proxy.AwaitLog(t, "does not read")
	expect(t, "the client is cut off", stalled.Receive().Broken(), true)
}

// The server's idle_in_transaction_session_timeout would count from the statement's end.
func TestSlowReaderInABlockIsNotMadeIdle(t *testing.T) {
	s := oneSite(t, wide)
	proxied := s.admin.Via(harness.StartProxy(t, s.URL, "--max-backends", "4").Addr)
	reader, holder, waiter := proxied.Dial(t), proxied.Dial(t), proxied.With("statement_timeout", "2s").Dial(t)
	reader.MustQuery(t, "BEGIN")
	harness.Must(t, reader.Send(harness.Query("TABLE wide")))
	harness.Eventually(t, "the server to be held back", func() bool { return heldBack(t, s) })
	holder.MustQuery(t, "BEGIN; TABLE t")
	expect(t, "a client that waits for a backend", waiter.Query("TABLE t").Code(), "57014")
	expect(t, "statements under way", s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query = 'TABLE wide'"), "1")
}

func TestFullServerCostsANodeNoBackendForATemporarySchema(t *testing.T) {
	t.Parallel()
	s := newSite(t, localpg.Options{Settings: map[string]string{"max_connections": "20"}})
	proxy := harness.StartProxy(t, s.URL, append(patient, "--max-backends", "16")...)
	app := s.app.Via(proxy.Addr)
	reporter, other, waiters := app.Dial(t), app.Dial(t), dialMany(t, app, 6)
	const lock = "BEGIN; SELECT pg_advisory_xact_lock(1)"
	other.MustQuery(t, lock)
	for {
		conn, err := connect(s.app.URL())
		if err != nil {
			break
		}
		defer conn.Conn().Close()
	}
	s.admin.Dial(t) // in a reserved place, so that the node could take back none that it gives up
	for _, c := range waiters {
		harness.Must(t, c.Send(harness.Query(lock+"; COMMIT")))
	}
	harness.Eventually(t, "the server to refuse the node", func() bool { return dials(t, proxy, "full") > 0 })
	other.MustQuery(t, "COMMIT")
	for _, c := range waiters {
		expect(t, "a waiter has failed", c.Receive().Failed(), false)
	}
	for range 10 {
		reporter.MustQuery(t, "BEGIN; CREATE TEMP TABLE totals (n int) ON COMMIT DROP; COMMIT")
		other.MustQuery(t, "BEGIN; TABLE t; COMMIT")
	}
}
