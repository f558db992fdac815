package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"pgcarpool/test/harness"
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

func small(t *testing.T) string {
	return "--clients 32 --proxies 2 --direct 4 --warm-up 200ms --duration 1s --step 300ms --binary " + harness.Binary(t)
}

func TestASuitePrintsALineForEachScenario(t *testing.T) {
	carpoolbench(t, `^clean: .* batch=.* direct=.* bulk=.* clean
stalls --rate 500: .* clean
idle --rate 500 --idle 20: .* crowd=20/20,.* clean
storm --rate 500 --storm 20: .* crowd=20/20,.* clean
headline --search 10s: \d.* saturated=.* clean
$`, "suite", "--with="+small(t), "clean", "stalls --rate 500", "idle --rate 500 --idle 20", "storm --rate 500 --storm 20", "headline --search 10s")
}

func TestASweepPrintsACurveForEachTarget(t *testing.T) {
	carpoolbench(t, `^direct 100:.*\npgcarpool 100:.*\n$`, strings.Fields("sweep --rates 100,200 "+small(t))...)
}
