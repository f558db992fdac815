package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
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
