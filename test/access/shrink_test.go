package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"pgcarpool/internal/testkit/localpg"
	"pgcarpool/test/harness"
)

func TestReloadThatLeavesNoRoomBesideThePinsFails(t *testing.T) {
	eachSite(t, func(t *testing.T, s site) {
		const pins = 6
		file := writeFile(t, "node.toml", "max-backends = 24")
		proxy := harness.StartProxy(t, s.URL, "--config", file)
		app, console := s.app.Via(proxy.Addr), s.console(proxy).Dial(t)
		for key, c := range dialMany(t, app, pins) {
			c.MustQuery(t, fmt.Sprintf("SELECT pg_advisory_lock(%d)", key))
			c.MustQuery(t, ";") // answered once the backend is pinned
		}
		other := app.Dial(t)
		for setting, least := range map[string]int{"max-backends": pins + 3, "max-role-backends": pins + 1, "max-database-backends": pins + 1} {
			writeFile(t, file, fmt.Sprint(setting, " = ", least-1))
			if got := console.Query("RELOAD").String(); !strings.Contains(got, setting+": must be") {
				t.Fatalf("%s of %d: got %s", setting, least-1, got)
			}
			writeFile(t, file, fmt.Sprint(setting, " = ", least))
			console.MustQuery(t, "RELOAD")
			work(t, asApp)(0, other)
		}
	})
}

// The node's share is then what it holds, so it tries no further backend, which would show that the server has room again.
func TestLoginsWorkOnceAFullServerHasAFewPlaces(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		options := sized(30)
		options.Install, options.Settings["superuser_reserved_connections"] = install, "3"
		s := newSite(t, options)
		proxy, admin := harness.StartProxy(t, s.URL), s.admin.Dial(t)
		for i := range 4 {
			admin.MustQuery(t, fmt.Sprintf("CREATE ROLE role%d LOGIN PASSWORD 'pw'", i))
			s.app.As(fmt.Sprint("role", i), "pw").Via(proxy.Addr).Dial(t)
		}
		var direct []*pgconn.PgConn
		harness.Eventually(t, "superusers to take every place, and the node to see it", func() bool {
			for conn, err := connect(s.URL); err == nil; conn, err = connect(s.URL) {
				t.Cleanup(func() { conn.Conn().Close() })
				direct = append(direct, conn)
			}
			return gauge(t, proxy, "backend_budget") <= gauge(t, proxy, "backends")
		})
		app := s.app.Via(proxy.Addr)
		expectLogin(t, "a login on the full server", app, "53300")
		harness.Eventually(t, "the node to give up the place that it has lost", func() bool {
			return gauge(t, proxy, "backend_budget") <= gauge(t, proxy, "backends")
		})
		for _, conn := range direct[:4] {
			conn.Conn().Close()
		}
		harness.Eventually(t, "a login to work", func() bool { return try(app) == "ok" })
	})
}
