//go:build packaging

package packaging

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The module comes from a tagged copy of the tree, and its dependencies from the module cache. The tests have no network.
func TestGoInstallGivesAVersionedBinary(t *testing.T) {
	const module, tag = "github.com/pgcarpool/pgcarpool", "v0.99.0"
	dir := t.TempDir()
	origin := filepath.Join(dir, "origin.git")
	cache := strings.TrimSpace(harness.Run(t, ".", "go", "env", "GOMODCACHE"))
	gitConfig := "[user]\nname = test\nemail = test@example.com\n[url \"file://" + origin + "\"]\ninsteadOf = https://" + module + "\n"
	harness.Must(t, os.WriteFile(filepath.Join(dir, "gitconfig"), []byte(gitConfig), 0o600))
	in := func(where string, command ...string) string {
		return harness.Run(t, where, "env", append([]string{
			"GIT_CONFIG_GLOBAL=" + dir + "/gitconfig", "GOPROXY=file://" + cache + "/cache/download", "GONOPROXY=" + module, "GOSUMDB=off",
			"GOMODCACHE=" + dir + "/modules", "GOFLAGS=-modcacherw -trimpath", "GOBIN=" + dir, "CGO_ENABLED=0",
		}, command...)...)
	}
	in(".", "git", "init", "--bare", origin)
	for _, step := range [][]string{{"add", "."}, {"commit", "-m", "release"}, {"tag", tag}} {
		in("../..", append([]string{"git", "--git-dir", origin, "--work-tree", "."}, step...)...)
	}

	in(dir, "go", "install", module+"/cmd/pgcarpool@latest")
	in(dir, "git", "clone", origin, "clone")
	in(dir+"/clone", "go", "build", "./cmd/pgcarpool")
	for _, binary := range []string{"./pgcarpool", "clone/pgcarpool"} {
		if got := harness.Run(t, dir, binary, "--version"); got != "pgcarpool "+tag+"\n" {
			t.Errorf("%s --version printed %q", binary, got)
		}
	}
	db := harness.Newest(t).NewDatabase(t, "CREATE TABLE t (a int)")
	harness.Run(t, dir, "./pgcarpool", "explain", "--upstream", db.URL(), "INSERT INTO t VALUES ($1)")
}
