package sessions

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A row may use up its time before it reaches the lock or between two turns, and then its error lacks the context or the
// server's routine. It may differ in nothing else, and a row must come to get the server's whole error.
func TestTimeoutOfABlockedRowIsTheServers(t *testing.T) {
	const insert = "INSERT INTO t (id, k) VALUES (51, 1)"
	context, routine := regexp.MustCompile(` Where="(\\"|[^"])*"`), regexp.MustCompile(` Routine="\w+"`)
	for name, step := range map[string]harness.Step{"simple": harness.Query(insert), "extended": harness.Extended(insert)} {
		t.Run(name, func(t *testing.T) {
			eachBusyStage(t, func(t *testing.T, s *stage) {
				c, blocker := s.connect(t, asIs), s.connect(t, asIs)
				c.direct.MustQuery(t, "SET statement_timeout = '2s'")
				c.proxied.MustQuery(t, "SET statement_timeout = '2s'")
				for _, b := range []*harness.Client{blocker.direct, blocker.proxied} {
					b.MustQuery(t, "BEGIN; INSERT INTO t (id, k) VALUES (50, 1)")
				}
				var whole string
				harness.Eventually(t, "a direct row to reach the lock in time", func() bool {
					whole = s.comparable(c.direct.Do(step)).String()
					return context.MatchString(whole)
				})
				own := routine.ReplaceAllString(whole, "")
				lesser := []string{own, context.ReplaceAllString(own, ""), context.ReplaceAllString(whole, "")}
				harness.Eventually(t, "a row to time out on the server", func() bool {
					sent := time.Now()
					got := s.comparable(c.proxied.Do(step)).String()
					if time.Since(sent) < 2*time.Second {
						t.Fatalf("answered before its time:\n%s", got)
					}
					last := func(replies string) string { return replies[max(0, strings.Index(replies, "ErrorResponse")):] }
					if got != whole && !slices.ContainsFunc(lesser, func(want string) bool { return last(got) == last(want) }) {
						t.Fatalf("direct:\n%s\nproxied:\n%s", whole, got)
					}
					return got == whole
				})
				blocker.proxied.MustQuery(t, "ROLLBACK")
				expectValues(t, blocker.proxied, "TABLE t")
			})
		})
	}
}
