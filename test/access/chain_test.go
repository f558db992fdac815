package access

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The pool gives out no second backend, so the commit is made sure of on its own.
func TestChainedCommitSucceedsOnAPrimaryThatIsMadeReadOnly(t *testing.T) {
	s := oneSite(t)
	proxy := harness.StartProxy(t, hostsURL(s.Addr, startStandby(t, s).Addr))
	c, gate := s.app.Via(proxy.Addr).Dial(t), s.admin.Dial(t)
	gate.MustQuery(t, "BEGIN; LOCK t")
	harness.Must(t, c.Send(harness.Query("BEGIN; "+insert+"; COMMIT AND CHAIN")))
	harness.Eventually(t, "the insert to wait", func() bool { return s.admin.Value(t, "SELECT count(*) FROM pg_locks WHERE NOT granted") == "1" })
	s.admin.Exec(t, "ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
	awaitUnready(t, proxy)
	gate.MustQuery(t, "COMMIT")
	expect(t, "the query's error", c.Receive().Code(), "")
	expect(t, "rows", s.admin.Value(t, "SELECT count(*) FROM t"), "1")
}
