package sessions

import (
	"slices"
	"testing"
	"time"

	"pgcarpool/test/harness"
)

// A row may use up its time before it reaches the server, and then gets the proxy's own error. Any other must be
// the server's, with its context, and a row must come to get that.
func TestTimeoutOfABlockedRowIsTheServers(t *testing.T) {
	const insert = "INSERT INTO t (id, k) VALUES (51, 1)"
	early := harness.Transcript{
		`ErrorResponse Severity="ERROR" SeverityUnlocalized="ERROR" Code="57014" Message="canceling statement due to statement timeout"`,
		"ReadyForQuery I",
	}
	for name, step := range map[string]harness.Step{"simple": harness.Query(insert), "extended": harness.Extended(insert)} {
		t.Run(name, func(t *testing.T) {
			eachBusyStage(t, func(t *testing.T, s *stage) {
				c, blocker := s.connect(t, asIs), s.connect(t, asIs)
				c.direct.MustQuery(t, "SET statement_timeout = '2s'")
				c.proxied.MustQuery(t, "SET statement_timeout = '2s'")
				for _, b := range []*harness.Client{blocker.direct, blocker.proxied} {
					b.MustQuery(t, "BEGIN; INSERT INTO t (id, k) VALUES (50, 1)")
				}
				var got harness.Transcript
				harness.Eventually(t, "a row to reach the server in time", func() bool {
					sent := time.Now()
					if got = c.proxied.Do(step); time.Since(sent) < 2*time.Second {
						t.Fatalf("answered before its time:\n%s", got)
					}
					return len(got) < len(early) || !slices.Equal(got[len(got)-len(early):], early)
				})
				s.same(t, insert, c.direct.Do(step), got)
				blocker.proxied.MustQuery(t, "ROLLBACK")
				expectValues(t, blocker.proxied, "TABLE t")
			})
		})
	}
}
