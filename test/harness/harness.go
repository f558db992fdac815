// Package harness runs black-box tests: the real binary in front of real
// PostgreSQL servers, with PostgreSQL itself as the oracle.
//
//	func TestMain(m *testing.M) { harness.Main(m) }
//
//	func TestSomething(t *testing.T) {
//		harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
//			proxy := harness.StartProxy(t, pg.URL)
//			direct, twin := pg.NewTwins(t, "CREATE TABLE t (id serial)")
//			harness.Compare(t, direct.Dial(t), twin.Via(proxy.Addr).Dial(t),
//				harness.Query("INSERT INTO t DEFAULT VALUES RETURNING id"))
//		})
//	}
//
// What a test starts ends with that test. Functions that take a testing.TB
// fail it with Fatal, so they belong on the test's own goroutine. The go tool
// cannot see that these tests depend on the binary: run them with -count=1.
package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"
)

// Patience bounds every wait. It is long because only a failing test uses it up.
const Patience = 60 * time.Second

// BinaryEnv names the variable that gives a prebuilt binary to test, such as
// one built with the race detector.
const BinaryEnv = "PGCARPOOL_TEST_BINARY"

// teardown holds what Main must undo after the last test.
var teardown struct {
	sync.Mutex
	steps []func() error
}

func atExit(step func() error) {
	teardown.Lock()
	defer teardown.Unlock()
	teardown.steps = append(teardown.steps, step)
}

// Main runs a package's tests, then removes the binary and the shared servers.
// Every package that uses the harness calls it from TestMain.
func Main(m *testing.M) {
	debug.SetGCPercent(400) // a test's own heap is small, and nearly all garbage
	os.Exit(tearDown(m.Run()))
}

// UnitMain is Main for a package that runs the proxy's code in the test's own
// process. It also fails if a goroutine is left.
func UnitMain(m *testing.M) {
	goleak.VerifyTestMain(tornDown{m})
}

type tornDown struct{ m *testing.M }

func (t tornDown) Run() int { return tearDown(t.m.Run()) }

func tearDown(code int) int {
	httpClient.CloseIdleConnections()
	for _, step := range teardown.steps {
		if err := step(); err != nil {
			fmt.Fprintln(os.Stderr, "harness:", err)
			code = 1
		}
	}
	return code
}

var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(BinaryEnv); path != "" {
		return path, nil
	}
	dir, err := os.MkdirTemp("", "pgcarpool-bin-")
	if err != nil {
		return "", err
	}
	atExit(func() error { return os.RemoveAll(dir) })
	path := filepath.Join(dir, "pgcarpool")
	if out, err := exec.Command("go", "build", "-o", path, "github.com/pgcarpool/pgcarpool/cmd/pgcarpool").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build pgcarpool: %w\n%s", err, out)
	}
	return path, nil
})

// Binary returns the path of pgcarpool, which it builds on first use.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	Must(t, err)
	return path
}

// Must fails the test on an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Eventually waits until done reports true, and fails the test after Patience.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	deadline := time.Now().Add(Patience)
	for pause := time.Millisecond; !done(); pause = min(2*pause, 20*time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
		time.Sleep(pause)
	}
}
