package backend_test

import (
	"os"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestManualNamesEveryNeededRight(t *testing.T) {
	page, err := os.ReadFile("../../../docs/security.md")
	harness.Must(t, err)
	for name := range strings.SplitSeq(backend.NeededTables+", "+backend.NeededFunctions, ", ") {
		if !strings.Contains(string(page), "`"+name+"`") {
			t.Errorf("docs/security.md does not name %s", name)
		}
	}
}
