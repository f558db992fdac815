package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"pgcarpool/internal/localpg"
)

// ProxyOptions describe a proxy process. Only Upstream is required.
type ProxyOptions struct {
	Binary      string // empty means the pgcarpool beside this program
	Upstream    string
	Listen      string // empty picks a free loopback port, as for HTTP
	HTTP        string
	MaxBackends int // zero leaves the proxy's default
	Flags       []string
	CPUs        CPUs
	Env         []string
	Log         io.Writer // nil discards
}

// Proxy is a pgcarpool process. Its methods must not run concurrently.
type Proxy struct {
	Addr string
	HTTP string

	options ProxyOptions
	process *os.Process
	exited  chan struct{} // closed once process has ended
}

const startTimeout = 30 * time.Second

// StartProxy starts a proxy and returns once it is ready.
func StartProxy(ctx context.Context, o ProxyOptions) (*Proxy, error) {
	if o.Binary == "" {
		self, err := os.Executable()
		if err != nil {
			return nil, err
		}
		o.Binary = filepath.Join(filepath.Dir(self), "pgcarpool")
	}
	if _, err := exec.LookPath(o.Binary); err != nil {
		return nil, fmt.Errorf("find the proxy (run make build, or give --binary): %w", err)
	}
	for _, addr := range []*string{&o.Listen, &o.HTTP} {
		if *addr == "" {
			port, err := localpg.FreePort()
			if err != nil {
				return nil, err
			}
			*addr = "127.0.0.1:" + strconv.Itoa(port)
		}
	}
	p := &Proxy{Addr: o.Listen, HTTP: o.HTTP, options: o}
	if err := p.Restart(ctx); err != nil {
		p.Kill()
		return nil, err
	}
	return p, nil
}

// Restart kills the process if it still runs, starts another at the same
// addresses, and returns once that is ready.
func (p *Proxy) Restart(ctx context.Context) error {
	p.Kill()
	o := &p.options
	argv := []string{o.Binary, "serve", "--listen", o.Listen, "--upstream", o.Upstream, "--http", o.HTTP}
	if o.MaxBackends > 0 {
		argv = append(argv, "--max-backends", strconv.Itoa(o.MaxBackends))
	}
	argv = append(argv, o.Flags...)
	if len(o.CPUs) > 0 {
		argv = append([]string{"taskset", "-c", o.CPUs.String()}, argv...)
	}
	cmd, exited := exec.Command(argv[0], argv[1:]...), make(chan struct{})
	cmd.Env = append(os.Environ(), o.Env...)
	cmd.Stdout, cmd.Stderr = o.Log, o.Log
	cmd.SysProcAttr = localpg.ChildAttr(syscall.SIGKILL)
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start the proxy: %w", err)
	}
	p.process, p.exited = cmd.Process, exited
	go func() {
		_ = cmd.Wait() // its log says why it ended
		close(exited)
	}()
	return p.awaitReady(ctx)
}

func (p *Proxy) awaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.HTTP+"/readyz", nil)
	if err != nil {
		return err
	}
	for {
		if response, err := http.DefaultClient.Do(request); err == nil {
			_ = response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
		}
		select {
		case <-p.exited:
			return errors.New("the proxy ended while starting")
		case <-ctx.Done():
			return fmt.Errorf("wait for the proxy to be ready: %w", ctx.Err())
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// Exited is closed once the current process has ended.
func (p *Proxy) Exited() <-chan struct{} { return p.exited }

// Signal sends the process a signal.
func (p *Proxy) Signal(signal os.Signal) error { return p.process.Signal(signal) }

// Stop asks the process to drain, and waits for its end.
func (p *Proxy) Stop() { p.end(syscall.SIGTERM) }

// Kill ends the process at once.
func (p *Proxy) Kill() { p.end(syscall.SIGKILL) }

func (p *Proxy) end(signal os.Signal) {
	if p.process != nil {
		_ = p.Signal(signal) // fails only if it has already ended
		<-p.exited
	}
}
