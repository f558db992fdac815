package sessions

import (
	"testing"

	"pgcarpool/test/harness"
)

// TestQuietScripts plays without a crowd the scripts that depend on which backend serves them.
func TestQuietScripts(t *testing.T) {
	t.Parallel()
	for _, sc := range readScripts(t, "testdata/quiet.txt") {
		t.Run(sc.title, func(t *testing.T) {
			t.Parallel()
			harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) { play(t, quietStage(t, pg), sc.lines, true) })
		})
	}
}
