package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestNodeReturnsToNoClusterThatItHasLeft(t *testing.T) {
	t.Parallel()
	first, second, third := newSite(t, localpg.Options{}), newSite(t, localpg.Options{}), newSite(t, localpg.Options{})
	link, upstream := startRelay(t, first)
	proxy := harness.StartProxy(t, upstream, "--park-timeout=10m", "--backend-wait=10m", "--admin-users=postgres")
	console := first.console(proxy).Dial(t)
	for i, next := range []site{second, third} {
		console.MustQuery(t, "PAUSE")
		link.SetTarget(next.Addr)
		link.CutAll()
		proxy.AwaitLog(t, fmt.Sprint("generation=", i+2))
		console = next.console(proxy).Dial(t)
		console.MustQuery(t, "RESUME")
		proxy.AwaitReady(t)
	}
	c := third.app.Via(proxy.Addr).Dial(t)
	console.MustQuery(t, "PAUSE")
	for _, old := range []site{first, second} {
		tried := dials(t, proxy, "unreachable")
		link.SetTarget(old.Addr)
		link.CutAll()
		harness.Eventually(t, "the node to look for a primary", func() bool {
			return dials(t, proxy, "unreachable") > tried+2 || generation(t, proxy) > 3
		})
		expect(t, "generation", generation(t, proxy), 3)
	}
	harness.Must(t, c.Send(harness.Query(insert)))
	link.SetTarget(third.Addr)
	console.MustQuery(t, "RESUME")
	expect(t, "an insert during the outage", fmt.Sprint(c.Receive().Rows()), "[app]")
	expect(t, "rows on the newest cluster", third.admin.Value(t, "SELECT count(*) FROM t"), "1")
	expect(t, "the log names the cause", strings.Contains(proxy.Log(t), "has left its cluster"), true)
}
