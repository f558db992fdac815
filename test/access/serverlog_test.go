package access

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"pgcarpool/internal/testkit/localpg"
	"pgcarpool/test/harness"
)

var (
	loggedError = regexp.MustCompile(`ERROR:.*(\n.*(CONTEXT|STATEMENT):.{0,200})*`)
	// A flush gives up on a backend that stalls, or on a lock that a stalled one holds, as to extend the table.
	loggedTimeout = regexp.MustCompile(`^ERROR: +canceling statement due to (lock|statement) timeout`)
)

func TestOrdinaryWorkAndAnalyzeLogNoErrorOnTheServer(t *testing.T) {
	t.Parallel()
	const analyses = 10
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		s := newSite(t, localpg.Options{Install: install, Settings: map[string]string{"autovacuum": "off", "fsync": "off"}})
		proxy := harness.StartProxy(t, s.URL, "--max-backends", "24")
		loggedErrors := func() []string {
			log, err := os.ReadFile(s.LogPath())
			harness.Must(t, err)
			return loggedError.FindAllString(string(log), -1)
		}

		// A lone client's flush meets no other's lock, and times out only if it takes as long as its statement_timeout.
		lone, longest := s.app.Via(proxy.Addr).Dial(t), time.Duration(0)
		for range analyses {
			s.exec(t, "ANALYZE t")
			sent := time.Now()
			expect(t, "a client's error", lone.Do(harness.Extended(insert)).Code(), "")
			longest = max(longest, time.Since(sent))
		}
		if logged := loggedErrors(); logged != nil && longest < 800*time.Millisecond {
			t.Error("the server logged", logged)
		}

		working := startCrowd(t, dialMany(t, s.app.Via(proxy.Addr), 32), func(_ int, c *harness.Client) bool {
			replies := c.Do(harness.Extended(insert), harness.Query("SELECT max(id) FROM t"),
				harness.Query("BEGIN"), harness.Extended(insert), harness.Query("COMMIT"))
			expect(t, "a client's error", replies.Code(), "")
			return !replies.Failed()
		})
		working.advance(t, 50)
		for range analyses {
			s.exec(t, "ANALYZE t")
			working.advance(t, 5)
		}
		working.stop()

		var timeouts []string
		for _, e := range loggedErrors() {
			if loggedTimeout.MatchString(e) {
				timeouts = append(timeouts, e)
			} else {
				t.Error("the server logged", e)
			}
		}
		if len(timeouts) >= analyses {
			t.Errorf("the server logged a timeout for each ANALYZE:\n%s", strings.Join(timeouts, "\n"))
		}
	})
}
