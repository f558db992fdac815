package sessions

import (
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestQuietScripts plays without a crowd the scripts that depend on which backend serves them.
func TestQuietScripts(t *testing.T) {
	t.Parallel()
	for _, sc := range slices.Concat(readScripts(t, "testdata/quiet.txt"), readScripts(t, "testdata/plans.txt")) {
		t.Run(sc.title, func(t *testing.T) {
			t.Parallel()
			harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
				play(t, quietStage(t, sc.server(t, install)), sc.lines, true)
			})
		})
	}
}
