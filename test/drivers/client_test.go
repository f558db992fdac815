//go:build drivers

package drivers

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

// A client is a running client program.
type client struct {
	process *os.Process
	in      io.Writer
	lines   chan string // closed when the program ends
}

// A reply is what the driver told its application about one insert.
type reply struct {
	id      int64
	state   string // empty for a success
	message string
}

func (r reply) failed() bool { return r.state != "" }

// startClient runs a set-up's program until the test ends.
func startClient(t *testing.T, s setup, target harness.Target, env ...string) *client {
	t.Helper()
	args := s.command(t)
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.Env = append(environment(t, target), env...)
	cmd.SysProcAttr = localpg.ChildAttr(syscall.SIGKILL)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	in, err := cmd.StdinPipe()
	harness.Must(t, err)
	out, err := cmd.StdoutPipe()
	harness.Must(t, err)
	harness.Must(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Wait() // the test's context has killed it
		if t.Failed() && stderr.Len() > 0 {
			t.Logf("a client's standard error:\n%s", &stderr)
		}
	})

	c := &client{process: cmd.Process, in: in, lines: make(chan string, 1)}
	go func() {
		defer close(c.lines)
		for scanner := bufio.NewScanner(out); scanner.Scan(); {
			c.lines <- scanner.Text()
		}
	}()
	return c
}

// environment starts from nothing, so that no PG variable of the user's leaks in.
func environment(t *testing.T, target harness.Target) []string {
	host, port, err := net.SplitHostPort(target.Addr)
	harness.Must(t, err)
	return []string{
		"PATH=" + os.Getenv("PATH"),
		"HOME=" + t.TempDir(),
		"LANG=C.UTF-8",
		"NODE_PATH=" + installed(t, "node", "node_modules"),
		"NODE_EXTRA_CA_CERTS=" + target.Params["sslrootcert"],
		"PGHOST=" + host,
		"PGPORT=" + port,
		"PGDATABASE=" + target.Database,
		"PGUSER=" + target.User,
		"PGPASSWORD=" + target.Password,
		"PGSSLMODE=" + target.Params["sslmode"],
		"PGSSLROOTCERT=" + target.Params["sslrootcert"],
	}
}

func (c *client) send(t *testing.T, r row) {
	t.Helper()
	_, err := fmt.Fprintf(c.in, "%s\t%d\t%s\t%s\t%x\t%s\n",
		r.Workflow, r.Seq, r.Kind, r.Payload, r.Blob, strings.Join(r.Tags, "|"))
	harness.Must(t, err)
}

func (c *client) receive(t *testing.T) reply {
	t.Helper()
	var line string
	select {
	case line = <-c.lines:
	case <-time.After(harness.Patience):
		t.Fatal("the driver never answered")
	}
	verdict, rest, _ := strings.Cut(line, " ")
	if verdict == "error" {
		state, message, _ := strings.Cut(rest, " ")
		return reply{state: state, message: message}
	}
	id, err := strconv.ParseInt(rest, 10, 64)
	if verdict != "ok" || err != nil {
		t.Fatalf("the client program ended or printed nonsense: %q", line)
	}
	return reply{id: id}
}

func (c *client) insert(t *testing.T, r row) reply {
	t.Helper()
	c.send(t, r)
	return c.receive(t)
}
