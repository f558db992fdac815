//go:build packaging

package packaging

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestEachAlertFiresOnItsTroubleAlone(t *testing.T) {
	harness.Run(t, ".", "promtool", "test", "rules", "alerts_test.yml")
}

func TestArchiveAndPackagesRunTheMainJob(t *testing.T) {
	dist, platform := t.TempDir(), runtime.GOOS+"-"+runtime.GOARCH
	name := "pgcarpool-v9.9.9-" + platform
	harness.Run(t, "../..", "make", "dist", "DIST="+dist, "VERSION=v9.9.9", "PLATFORMS="+platform)
	harness.Run(t, dist, "sha256sum", "--check", "SHA256SUMS")
	harness.Run(t, dist, "tar", "xzf", name+".tar.gz")
	installed := filepath.Join(dist, name)

	if got := harness.Run(t, installed, "./pgcarpool", "--version"); got != "pgcarpool v9.9.9\n" {
		t.Errorf("--version printed %q", got)
	}
	harness.Run(t, installed, "ls", "LICENSE", "README.md", "docs/operation.md", "packaging/pgcarpool.toml", "packaging/pgcarpool.service")
	if _, err := os.Stat(filepath.Join(installed, "journal")); err == nil {
		t.Error("the archive has the journal")
	}
	checkLinks(t, installed)
	if report := harness.Run(t, installed, "sh", "-c", mainJob); !strings.Contains(report, "clean") {
		t.Errorf("the audit is not reported as clean:\n%s", report)
	}

	deb, err := filepath.Glob(dist + "/pgcarpool_9.9.9_*.deb")
	if err != nil || len(deb) != 1 {
		t.Fatalf("found the Debian packages %v: %v", deb, err)
	}
	if report := harness.Run(t, installed, "unshare", "--mount", "sh", "-exc", lifeOfAPackage, "sh", t.TempDir(), deb[0]); !strings.Contains(report, "clean") {
		t.Errorf("the audit is not reported as clean:\n%s", report)
	}
	if files := harness.Run(t, dist, "sh", "-c", "rpm --query --list --package pgcarpool-9.9.9-*.rpm"); !strings.Contains(files, "/usr/bin/pgcarpool\n") {
		t.Errorf("the RPM package has:\n%s", files)
	}
}

const mainJob = "./carpoolbench run --clients=200 --bad=0.01 --warm-up=0s --duration=2s --no-ceiling"

// lifeOfAPackage installs $2, upgrades and removes it. What that writes goes to overlays in $1, and not to the machine.
const lifeOfAPackage = `
mount -t tmpfs scratch "$1"
for dir in etc usr var; do
	mkdir "$1/$dir" "$1/$dir.work"
	mount -t overlay -o "lowerdir=/$dir,upperdir=$1/$dir,workdir=$1/$dir.work" overlay /$dir
done
[ ! -d /run/systemd ] || mount -t tmpfs nothing /run/systemd
config=/etc/pgcarpool/pgcarpool.toml
dpkg --install "$2"
test "$(stat -c '%a %U %G' $config)" = "640 root pgcarpool"
runuser -u pgcarpool -- grep -q ^upstream $config
systemd-analyze verify /usr/lib/systemd/system/pgcarpool.service
` + mainJob + ` --binary=/usr/bin/pgcarpool
echo '# edited' >>$config
dpkg --install "$2"
dpkg --remove pgcarpool
grep -q edited $config
test ! -e /usr/bin/pgcarpool
`
