package access

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

var loggedError = regexp.MustCompile(`ERROR:.*(\n.*(CONTEXT|STATEMENT):.{0,200})*`)

func TestOrdinaryWorkAndAnalyzeLogNoErrorOnTheServer(t *testing.T) {
	t.Parallel()
	const analyses = 10
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := newSite(t, localpg.Options{Install: install, Settings: map[string]string{"autovacuum": "off", "fsync": "off"}})
		proxy := harness.StartProxy(t, s.URL, append([]string{"--max-backends", "24"}, harness.OutwaitLocks...)...)

		lone := s.app.Via(proxy.Addr).Dial(t)
		for range analyses {
			s.exec(t, "ANALYZE t")
			expect(t, "a client's error", lone.Do(harness.Extended(insert)).Code(), "")
		}

		working := startCrowd(t, dialMany(t, s.app.Via(proxy.Addr), 32), func(_ int, c *harness.Client) bool {
			replies := c.Do(harness.Extended(insert), harness.Query("SELECT max(id) FROM t"),
				harness.Query("BEGIN"), harness.Extended(insert), harness.Query("COMMIT"))
			expect(t, "a client's error", replies.Code(), "")
			return !replies.Failed()
		})
		working.advance(t, 50)
		time.Sleep(2 * time.Second) // the stimulus: a node may trust definitions that have long been the same
		for range analyses {
			s.exec(t, "ANALYZE t")
			working.advance(t, 5)
		}
		working.stop()

		log, err := os.ReadFile(s.LogPath())
		harness.Must(t, err)
		if logged := loggedError.FindAllString(string(log), -1); logged != nil {
			t.Error("the server logged", logged)
		}
	})
}
