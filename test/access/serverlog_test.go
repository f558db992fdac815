package access

import (
	"os"
	"strings"
	"testing"

	"pgcarpool/internal/testkit/localpg"
	"pgcarpool/test/harness"
)

func TestOrdinaryWorkAndAnalyzeLogNoErrorOnTheServer(t *testing.T) {
	t.Parallel()
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := newSite(t, localpg.Options{Install: install, Settings: map[string]string{"autovacuum": "off", "fsync": "off"}})
		logged := func(text string) int {
			log, err := os.ReadFile(s.LogPath())
			harness.Must(t, err)
			return strings.Count(string(log), text)
		}
		proxy := harness.StartProxy(t, s.URL, "--max-backends", "24")
		working := startCrowd(t, dialMany(t, s.app.Via(proxy.Addr), 32), func(_ int, c *harness.Client) bool {
			replies := c.Do(harness.Extended(insert), harness.Query("SELECT max(id) FROM t"),
				harness.Query("BEGIN"), harness.Extended(insert), harness.Query("COMMIT"))
			expect(t, "a client's error", replies.Code(), "")
			return !replies.Failed()
		})
		working.advance(t, 50)
		expect(t, "errors without an ANALYZE", logged("ERROR:"), 0)

		for range 10 {
			s.exec(t, "ANALYZE t")
			working.advance(t, 5)
		}
		working.stop()
		expect(t, "errors", logged("ERROR:"), 0)
	})
}
