package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Each step changes the zone, and then does something that ends a direct statement's plan, or does not.
func TestLiteralIsReadAnewOnceItsPlanHasEnded(t *testing.T) {
	t.Parallel()
	sc := readScripts(t, "testdata/kept/outdated.txt")[0]
	harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
		play(t, quietStage(t, sc.server(t, install)), sc.lines, false)
	})
}
