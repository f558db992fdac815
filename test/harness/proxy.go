package harness

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// Proxy is a pgcarpool process.
type Proxy struct {
	Addr   string   // where clients connect
	HTTP   string   // host:port of /readyz and /metrics
	Path   string   // of the binary; by default the one under test
	Args   []string // the command line, which may be changed before Start
	Env    []string // added to the environment by Start
	Stderr *os.File // if set, Start sends the log here, and Log is empty

	Section string // the upstream that Objection is about, if the node has several

	DefaultLimits bool // Start gives it the users' limits, not patientLimits

	logPath string
	cmd     *exec.Cmd
	process *localpg.Process
}

var (
	httpClient   = &http.Client{Timeout: Patience, Transport: &http.Transport{DisableCompression: true}}
	crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE|.*(msg=|"msg":)"(http: )?panic )`)
)

// StartProxy runs "pgcarpool serve" on free ports and waits until it is ready.
func StartProxy(t testing.TB, upstream string, args ...string) *Proxy {
	t.Helper()
	p := NewProxy(t, upstream, args...)
	p.Start(t)
	p.AwaitReady(t)
	return p
}

// NewProxy picks a proxy's addresses without starting it. After the test the
// process is killed; a panic in its log fails the test, and a failed test shows the log.
func NewProxy(t testing.TB, upstream string, args ...string) *Proxy {
	t.Helper()
	takeSlot(t)
	p := &Proxy{Addr: FreeAddr(t), HTTP: FreeAddr(t), logPath: filepath.Join(t.TempDir(), "pgcarpool.log")}
	p.Args = append([]string{"serve", "--upstream", upstream, "--listen", p.Addr, "--http", p.HTTP}, args...)
	t.Cleanup(func() {
		if p.cmd == nil {
			return
		}
		p.Kill()
		const shown = 8 << 10
		log := p.Log(t)
		if at := crashPattern.FindStringIndex(log); at != nil {
			t.Errorf("the proxy crashed:\n%.*s", shown, log[at[0]:])
		} else if t.Failed() {
			t.Logf("the end of the proxy's log:\n%s", log[max(0, len(log)-shown):])
		}
	})
	return p
}

// FreeAddr returns a loopback address on which nothing listens.
func FreeAddr(t testing.TB) string {
	t.Helper()
	port, err := localpg.FreePort()
	Must(t, err)
	return fmt.Sprint("127.0.0.1:", port)
}

// Start starts the process, for the first time or again after it has ended.
func (p *Proxy) Start(t testing.TB) {
	t.Helper()
	log, err := os.OpenFile(p.logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	Must(t, err)
	cmd := exec.Command(cmp.Or(p.Path, Binary(t)), p.Args...)
	if cmd.Env = slices.Concat(os.Environ(), []string{"XDG_STATE_HOME=" + filepath.Dir(p.logPath)}, p.Env); !p.DefaultLimits && !UsersLimits {
		cmd.Env = slices.Concat(patientLimits, cmd.Env)
		if p.cmd == nil {
			cmd.Env = slices.Insert(cmd.Env, 0, noPredecessor)
		}
	}
	cmd.Stdout, cmd.Stderr = log, log
	if p.Stderr != nil {
		cmd.Stderr = p.Stderr
	}
	cmd.SysProcAttr = localpg.ChildAttr(syscall.SIGKILL)
	process, err := localpg.Spawn(cmd)
	Must(t, err)
	p.cmd, p.process = cmd, process
	Must(t, log.Close())
}

// Ready reports whether /readyz answers 200.
func (p *Proxy) Ready() bool {
	response, err := httpClient.Get("http://" + p.HTTP + "/readyz")
	if err != nil {
		return false
	}
	_ = response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// AwaitReady waits until the proxy is ready.
func (p *Proxy) AwaitReady(t testing.TB) {
	t.Helper()
	Eventually(t, "the proxy to be ready", func() bool {
		if p.Exited() {
			t.Fatalf("the proxy ended: %v", p.cmd.ProcessState)
		}
		return p.Ready()
	})
}

// PID returns the process ID.
func (p *Proxy) PID() int { return p.cmd.Process.Pid }

// Signal sends the process a signal.
func (p *Proxy) Signal(t testing.TB, signal os.Signal) {
	t.Helper()
	Must(t, p.cmd.Process.Signal(signal))
}

// Kill ends the process at once and waits for it.
func (p *Proxy) Kill() {
	_ = p.process.End(syscall.SIGKILL) // our own child takes any signal
}

// Exited reports whether the process has ended.
func (p *Proxy) Exited() bool {
	select {
	case <-p.process.Exited:
		return true
	default:
		return false
	}
}

// Wait waits for the process to end and returns its exit code, or -1 for a signal.
func (p *Proxy) Wait(t testing.TB) int {
	t.Helper()
	Eventually(t, "the proxy to end", p.Exited)
	return p.cmd.ProcessState.ExitCode()
}

// AwaitLog waits until the proxy has printed text.
func (p *Proxy) AwaitLog(t testing.TB, text string) {
	t.Helper()
	Eventually(t, "the log to say "+text, func() bool { return strings.Contains(p.Log(t), text) })
}

// Log returns all that the proxy has printed. A line may come a moment after
// the reply that went with it.
func (p *Proxy) Log(t testing.TB) string {
	t.Helper()
	log, err := os.ReadFile(p.logPath)
	Must(t, err)
	return string(log)
}
