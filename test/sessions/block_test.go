package sessions

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A node that looked ahead to the end of the block from each statement in it would not answer for hours.
func TestLongDOBlockIsAnswered(t *testing.T) {
	eachQuietStage(t, nil, func(t *testing.T, s *stage) {
		expectEnding(t, s.proxied.Dial(t).Do(harness.Query("DO $$"+strings.Repeat("then set a ", 400_000)+"$$")), "42601", "I")
	})
}
