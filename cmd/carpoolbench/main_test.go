package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const runMain = "CARPOOLBENCH_TEST_RUN_MAIN"

// TestMain lets the test binary stand in for carpoolbench, which starts itself and pins itself.
func TestMain(m *testing.M) {
	if os.Getenv(runMain) != "" {
		main()
		return
	}
	harness.Main(m)
}

func carpoolbench(t *testing.T, want string, args ...string) {
	t.Helper()
	var log strings.Builder
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), runMain+"=1"), &log
	out, err := cmd.Output()
	if err != nil || !regexp.MustCompile(want).Match(out) {
		t.Errorf("got %v and %q, want %s\n%s", err, out, want, &log)
	}
}

// small gives the flags of a short run. Each run pins its database to the same two processors, so the tests take turns.
func small(t *testing.T) string {
	return "--cores 2 --workflows 1000 --clients 32 --proxies 2 --direct 4 --writers 2 --warm-up 200ms --duration 1s --step 300ms --binary " + harness.Binary(t)
}

func TestASuitePrintsALineForEachScenario(t *testing.T) {
	carpoolbench(t, `^clean: .* batch=.* direct=.* bulk=.* clean
stalls --rate 500: .* clean
idle --rate 500 --idle 20: .* crowd=20/20,.* clean
storm --rate 500 --storm 20: .* crowd=20/20,.* clean
headline --search 10s: \d.* saturated=.* clean
$`, "suite", "--with="+small(t), "clean", "stalls --rate 500", "idle --rate 500 --idle 20", "storm --rate 500 --storm 20", "headline --search 10s")
}

func TestARunPrintsATable(t *testing.T) {
	profile := filepath.Join(t.TempDir(), "cpu")
	carpoolbench(t, `\ndirect\(4\) +\d.*\nbulk\(2\) +\d.*\nsaturated +\d.*\nfixed +\d.*\naudit clean: .*\ntimes .*\n$`,
		strings.Fields("run --rate 500 --saturate --cpu-profile "+profile+" "+small(t))...)
	if info, err := os.Stat(profile); err != nil || info.Size() == 0 {
		t.Errorf("no profile: %v", err)
	}
}

func TestSeedsPrintALineEachAndTheirMeans(t *testing.T) {
	carpoolbench(t, `\n1 +\d.* clean .*\n2 +\d.* clean .*\n(.*: geometric mean of 2 .*, worst .*\n){3}$`, strings.Fields("seeds 1 2 "+small(t)+" --step 2s")...)
}

func TestALoadIsSetBesideItsEquivalents(t *testing.T) {
	carpoolbench(t, `^index: \S+ p99=\S+ unmerged=(\d\S+|-) plain=(\d\S+|-) direct=(\d\S+|-) clean\n$`, "suite", "--ratios", "--with="+small(t), "index")
}

func TestASweepPrintsACurveForEachTarget(t *testing.T) {
	carpoolbench(t, `^direct 100:.*\npgcarpool 100:.*\n$`, strings.Fields("sweep --rates 100,200 "+small(t))...)
}

func TestWorkersAreSetBesideDirectConnections(t *testing.T) {
	carpoolbench(t, `\n7 +\d+ +\d+ +\S+ \(\S+\) +clean\nx direct: geometric mean of 1 .*\n$`, "workers", "7", "--binary", harness.Binary(t),
		"--cores=2", "--proxies=2", "--clients=32", "--direct=4", "--tasks=100", "--rounds=1", "--warm-up=200ms", "--duration=1s")
}

func TestPgbenchPrintsALineForEachLoad(t *testing.T) {
	carpoolbench(t, `\nselect +\d.*\nsimple +\d.*\ninsert +\d.*\ntpcb +\d.*\ncall +\d.*\nx direct: geometric mean of 5 .*\n$`, "pgbench", "--binary", harness.Binary(t),
		"--cores=2", "--clients=16", "--backends=8", "--scale=1", "--rounds=1", "--warm-up=1", "--seconds=2")
}
