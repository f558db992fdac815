//go:build linux

package harness

import (
	"log"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// isolatedEnv is set for the copy of the tests that has its own network.
const isolatedEnv = "PGCARPOOL_TEST_ISOLATED"

// IsolatedMain is Main in a network namespace, so that fixed ports, links and firewall rules never touch the machine's. It needs root.
func IsolatedMain(m *testing.M) {
	if os.Getenv(isolatedEnv) != "" {
		if out, err := exec.Command("ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
			log.Fatalf("bring loopback up: %v: %s", err, out)
		}
		Main(m)
		return
	}
	tests := exec.Command(os.Args[0], os.Args[1:]...)
	tests.Env = append(os.Environ(), isolatedEnv+"=1")
	tests.Stdout, tests.Stderr = os.Stdout, os.Stderr
	tests.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err := tests.Run(); err != nil {
		log.Fatalf("run the tests in a network namespace, which needs root: %v", err)
	}
}

// Run runs a program in a folder, or with "" in the test's, and returns its output.
func Run(t testing.TB, dir, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
	return string(out)
}
