package access

import (
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// cancelHeld sends a request to a paused node, and cancels it once it waits there.
func (s site) cancelHeld(t *testing.T, proxy *harness.Proxy, c *harness.Client, request harness.Step) {
	t.Helper()
	harness.Must(t, c.Send(request))
	s.awaitHeld(t, proxy)
	harness.Must(t, c.Cancel(proxy.Addr))
	expect(t, "the held request", c.Receive().Code(), "57014")
}

var protocols = map[string]func(string) harness.Step{
	"simple": harness.Query, "extended": func(sql string) harness.Step { return harness.Extended(sql) },
}

func TestBeginThatIsCancelledInAPauseCostsNoLock(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		proxy := harness.StartProxy(t, s.URL, "--backend-wait", "10m")
		c, console := s.app.Via(proxy.Addr).Dial(t), s.console(proxy).Dial(t)
		for name, request := range protocols {
			c.MustQuery(t, "SELECT pg_advisory_lock(1)")
			console.MustQuery(t, "PAUSE")
			c.Do(request("BEGIN"))
			console.MustQuery(t, "PAUSE") // which does not wait for the empty transaction
			s.cancelHeld(t, proxy, c, request(insert))
			console.MustQuery(t, "PAUSE") // which does not wait for the failed transaction
			s.cancelHeld(t, proxy, c, harness.Query("ROLLBACK; "+insert))
			c.MustQuery(t, "ROLLBACK")
			s.cancelHeld(t, proxy, c, harness.Query("BEGIN; "+insert))
			console.MustQuery(t, "RESUME")
			expect(t, name+": an insert behind the BEGIN", c.Query(insert).Code(), "25P02")
			c.MustQuery(t, "ROLLBACK")
			expect(t, name+": it has kept its lock", value(c, "SELECT pg_advisory_unlock(1)"), "t")
			expect(t, name+": rows", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
		}
	})
}

func TestPauseHoldsAClientBetweenChainedTransactions(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		proxy := harness.StartProxy(t, s.URL, "--backend-wait", "10m")
		c, console := s.app.Via(proxy.Addr).Dial(t), s.console(proxy).Dial(t)
		for _, chain := range []harness.Step{
			harness.Query("COMMIT AND CHAIN"), harness.Extended("ROLLBACK AND CHAIN"), harness.Query("COMMIT; BEGIN"), harness.Query("SELECT 2; END AND CHAIN"),
		} {
			pause := func() {
				c.MustQuery(t, "BEGIN; TABLE t")
				harness.Must(t, c.Send(chain))
				expect(t, "the chain failed", c.Receive().Failed(), false)
				console.MustQuery(t, "PAUSE")
			}
			pause()
			s.cancelHeld(t, proxy, c, harness.Extended(insert))
			console.MustQuery(t, "RESUME")
			expect(t, "after a cancel", c.Query(insert).Code(), "25P02")
			c.MustQuery(t, "ROLLBACK")

			pause()
			harness.Must(t, c.Send(harness.Query(insert+"; COMMIT")))
			s.awaitHeld(t, proxy)
			expect(t, "rows during the pause", s.admin.Value(t, "SELECT count(*) FROM t"), "0")
			console.MustQuery(t, "RESUME")
			expect(t, "the held transaction failed", c.Receive().Failed(), false)
			expect(t, "rows after the pause", s.admin.Value(t, "SELECT count(*) FROM t"), "1")
			s.exec(t, "TRUNCATE t")
		}
	})
}

func TestPauseWaitsForWorkInAChainedTransaction(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, "--pause-timeout", "100ms")
	for _, requests := range [][]string{{"BEGIN; COMMIT AND CHAIN", insert}, {"BEGIN; COMMIT AND CHAIN; " + insert}, {"BEGIN; COMMIT; " + insert + "; BEGIN"}} {
		c := s.app.Via(proxy.Addr).Dial(t)
		for _, sql := range requests {
			c.MustQuery(t, sql)
		}
		s.console(proxy).Exec(t, "PAUSE", "RESUME")
		expect(t, "it has been ended", c.Query("COMMIT").Failed(), true)
	}
}

func TestDrainEndsAClientBetweenChainedTransactions(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, "--drain-timeout", "10m")
	c := s.app.Via(proxy.Addr).Dial(t)
	c.MustQuery(t, "BEGIN; "+insert)
	proxy.Signal(t, syscall.SIGTERM)
	proxy.AwaitLog(t, "draining")
	var last harness.Transcript
	harness.Eventually(t, "the drain to reach the client", func() bool {
		c.MustQuery(t, "COMMIT AND CHAIN")
		last = c.Query(insert)
		return last.Failed()
	})
	expect(t, "its next transaction", last.Code(), "57P01")
	proxy.AwaitLog(t, "drained")
}

// These are psycopg's requests for two nested blocks whose first statement fails.
func TestPinnedClientLeavesItsNestedBlocksInAPause(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, s.URL, "--backend-wait", "10m")
	c, console := s.app.Via(proxy.Addr).Dial(t), s.console(proxy).Dial(t)
	c.MustQuery(t, "SELECT pg_advisory_lock(1); PREPARE p AS SELECT 1")
	console.MustQuery(t, "PAUSE")
	c.MustQuery(t, "BEGIN")
	c.MustQuery(t, `SAVEPOINT "s"`)
	s.cancelHeld(t, proxy, c, harness.Query(insert))
	harness.Eventually(t, "the server's timer to run for the failed block", func() bool {
		return s.admin.Value(t, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND state = 'idle in transaction'") == "1"
	})
	console.MustQuery(t, "PAUSE") // which does not wait for that
	for _, sql := range []string{`ROLLBACK TO "s"`, `RELEASE "s"`, "DEALLOCATE ALL", "ROLLBACK"} {
		c.MustQuery(t, sql)
	}
	console.MustQuery(t, "RESUME")
	expect(t, "the statement", c.Query("EXECUTE p").Code(), "26000")
	expect(t, "it has kept its lock", value(c, "SELECT pg_advisory_unlock(1)"), "t")
}
