package access

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestRestartMovesNoNodeToAnUnrelatedCluster(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		other := newSite(t, localpg.Options{Install: s.Install})
		harness.Must(t, other.Shutdown())
		proxy := harness.StartProxyOn(t, s.Addr, hostsURL(s.Addr, other.Addr), "--park-timeout=10m", "--backend-wait=10m")
		harness.Must(t, other.Restart(t.Context()))
		c := s.app.Via(proxy.Addr).Dial(t)
		const draw = "INSERT INTO t (n) VALUES (1) RETURNING id"
		expect(t, "the first ID", value(c, draw), "1")

		harness.Must(t, s.Shutdown())
		awaitSearches(t, proxy)
		harness.Must(t, c.Send(harness.Query(draw)))
		awaitSearches(t, proxy)
		expect(t, "the log says how to move", strings.Contains(proxy.Log(t), "PAUSE the node"), true)
		harness.Must(t, s.Restart(t.Context()))
		expect(t, "the next ID", fmt.Sprint(c.Receive().Rows()), "[2]")
		expect(t, "rows on the other cluster", other.admin.Value(t, "SELECT count(*) FROM t"), "0")
	})
}

// awaitSearches waits until the node has looked for a primary in vain, from start to end, and fails if it has found a new one.
func awaitSearches(t *testing.T, proxy *harness.Proxy) {
	t.Helper()
	tried, before := dials(t, proxy, "unreachable"), generation(t, proxy)
	harness.Eventually(t, "the node to look for a primary", func() bool {
		return dials(t, proxy, "unreachable") > tried+2 || generation(t, proxy) > before
	})
	expect(t, "generation", generation(t, proxy), before)
}

func TestNodeStartsOnNeitherOfTwoUnrelatedClusters(t *testing.T) {
	s, other := oneSite(t), newSite(t, localpg.Options{})
	const cause = "both take writes, and are of different clusters"
	url := hostsURL(s.Addr, other.Addr)
	if out, err := exec.Command(harness.Binary(t), "check", "--upstream", url).CombinedOutput(); err == nil || !strings.Contains(string(out), cause) {
		t.Errorf("check: %v\n%s", err, out)
	}
	proxy := harness.NewProxy(t, url)
	proxy.Start(t)
	proxy.AwaitLog(t, cause)
	harness.Must(t, s.Shutdown())
	harness.Eventually(t, "a login to be refused", func() bool { return strings.HasPrefix(try(other.app.Via(proxy.Addr)), "57P03") })
	awaitSearches(t, proxy)
	expect(t, "generation", generation(t, proxy), 0)
}
