//go:build packaging

package packaging

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func TestEachAlertFiresOnItsTroubleAlone(t *testing.T) {
	run(t, ".", "promtool", "test", "rules", "alerts_test.yml")
}

func TestArchiveRunsTheMainJob(t *testing.T) {
	dist, platform := t.TempDir(), runtime.GOOS+"-"+runtime.GOARCH
	name := "pgcarpool-v9.9.9-" + platform
	run(t, "../..", "make", "dist", "DIST="+dist, "VERSION=v9.9.9", "PLATFORMS="+platform)
	run(t, dist, "sha256sum", "--check", "SHA256SUMS")
	run(t, dist, "tar", "xzf", name+".tar.gz")
	installed := filepath.Join(dist, name)

	if got := run(t, installed, "./pgcarpool", "--version"); got != "pgcarpool v9.9.9\n" {
		t.Errorf("--version printed %q", got)
	}
	run(t, installed, "ls", "LICENSE", "README.md", "docs/operation.md", "packaging/pgcarpool.toml", "packaging/pgcarpool.service")
	if _, err := os.Stat(filepath.Join(installed, "journal")); err == nil {
		t.Error("the archive has the journal")
	}
	checkLinks(t, installed)
	report := run(t, installed, "./carpoolbench", "run", "--clients=200", "--bad=0.01", "--warm-up=0s", "--duration=2s", "--no-ceiling")
	if !strings.Contains(report, "clean") {
		t.Errorf("the audit is not reported as clean:\n%s", report)
	}
}
