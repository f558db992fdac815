package sessions

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// TestDDLFromElsewhereOnAWarmBackend plays its scripts once more without a crowd, whose own statements could
// make the proxy notice the DDL.
func TestDDLFromElsewhereOnAWarmBackend(t *testing.T) {
	t.Parallel()
	for _, sc := range readScripts(t, "testdata/elsewhere.txt") {
		for _, protocol := range sc.protocols() {
			t.Run(sc.title+"/"+protocol, func(t *testing.T) {
				t.Parallel()
				harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
					play(t, quietStage(t, sc.server(t, install)), sc.lines, protocol == "extended")
				})
			})
		}
	}
}
