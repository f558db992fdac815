package sessions

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// rawFiles have the scripts about what a node leaves to an own backend, and otherwise does itself.
var rawFiles = []string{"chains.txt", "channels.txt", "lending.txt", "protocol.txt", "startup.txt", "statements.txt"}

// Under own-backend a script gets the server's replies, without the differences that sharing is allowed.
func TestScriptsAreExactOnOwnBackends(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.txt")
	harness.Must(t, err)
	for _, path := range paths {
		for i, sc := range readScripts(t, path) {
			if !slices.Contains(rawFiles, filepath.Base(path)) && !slices.ContainsFunc(sc.lines, func(l line) bool { return l.instead != "" }) {
				continue
			}
			extended := i%2 == 1 && len(sc.protocols()) == 2
			lines := slices.DeleteFunc(sc.lines, func(l line) bool { return strings.HasPrefix(l.text, "pins ") })
			for i := range lines {
				lines[i].instead, lines[i].merges = "", false
			}
			t.Run(strings.TrimSuffix(filepath.Base(path), ".txt")+"/"+sc.title, func(t *testing.T) {
				t.Parallel()
				harness.EachInstall(t, func(t *testing.T, install localpg.Install) {
					play(t, quietStage(t, sc.server(t, install), "--own-backend=*", "--max-backends=24"), lines, extended)
				})
			})
		}
	}
}
