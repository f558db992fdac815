package access

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// takeovers each make a stopped standby a primary.
var takeovers = map[string]func(*testing.T, *localpg.Server){
	"promotion": func(t *testing.T, next *localpg.Server) {
		harness.Must(t, next.Restart(t.Context()))
		harness.Must(t, next.Promote(t.Context()))
	},
	"same timeline": func(t *testing.T, next *localpg.Server) {
		harness.Must(t, os.Remove(filepath.Join(next.DataDir(), "standby.signal")))
		harness.Must(t, next.Restart(t.Context()))
	},
}

func TestRestartLeadsToAnOldPrimaryOnlyOnPurpose(t *testing.T) {
	t.Parallel()
	for name, takeOver := range takeovers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old := newSite(t, quietServer)
			next := (&dynasty{t: t, primary: old.Server}).newStandby()
			proxy := harness.StartProxy(t, hostsURL(old.Addr, next.Addr))
			uses := func(what, want string) {
				t.Helper()
				proxy.AwaitReady(t)
				expect(t, what, superuserAt(proxy.Addr).Value(t, where), want)
			}
			restart := func() {
				proxy.Kill()
				proxy.Start(t)
			}
			harness.Must(t, old.Shutdown())
			harness.Must(t, next.Shutdown())
			proxy.Kill()
			takeOver(t, next)
			proxy.Start(t)
			uses("after a failover that the node has missed", next.Addr)

			harness.Must(t, old.Restart(t.Context()))
			restart()
			uses("with both writable", next.Addr)

			harness.Must(t, next.Shutdown())
			restart()
			proxy.AwaitLog(t, "before its restart")
			expect(t, "ready on the old primary", proxy.Ready(), false)

			harness.Eventually(t, "the console", func() bool { return try(old.console(proxy)) == "ok" })
			console := old.console(proxy).Dial(t)
			console.MustQuery(t, "PAUSE")
			harness.Eventually(t, "the move", func() bool { return generation(t, proxy) == 1 })
			console.MustQuery(t, "RESUME")
			uses("after a pause", old.Addr)
			restart()
			uses("after a further restart", old.Addr)
		})
	}
}
