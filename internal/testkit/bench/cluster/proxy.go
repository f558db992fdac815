package cluster

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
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

	options  ProxyOptions
	process  *localpg.Process
	lifeline *os.File // its standard output, which ends with the last of its processes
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
	cmd := o.CPUs.Command(append(argv, o.Flags...)...)
	cmd.Env = append(os.Environ(), o.Env...)
	cmd.Stderr = o.Log
	lifeline, held, err := os.Pipe()
	if err != nil {
		return err
	}
	defer held.Close()
	cmd.Stdout, p.lifeline = held, lifeline
	process, err := localpg.Spawn(cmd)
	if err != nil {
		return fmt.Errorf("start the proxy: %w", err)
	}
	p.process = process
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := process.Await(ctx, p.checkReady); err != nil {
		return fmt.Errorf("wait for the proxy: %w", err)
	}
	return nil
}

func (p *Proxy) checkReady(ctx context.Context) error {
	return probe.Ready(ctx, p.HTTP)
}

// PID returns the current process's ID.
func (p *Proxy) PID() int { return p.process.Pid }

// Exited is closed once the current process has ended.
func (p *Proxy) Exited() <-chan struct{} { return p.process.Exited }

// Signal sends a signal to the process, and to those that upgrades have added.
func (p *Proxy) Signal(signal syscall.Signal) error {
	if err := p.process.Signal(syscall.Signal(0)); err != nil { // its ID may be another's by now
		return err
	}
	return syscall.Kill(-p.PID(), signal)
}

// Upgrade returns once a new process takes the proxy's connections.
func (p *Proxy) Upgrade(ctx context.Context) error { return p.Console(ctx, "UPGRADE") }

// Console sends a command as the user in upstream.
func (p *Proxy) Console(ctx context.Context, command string) error {
	config, err := pgconn.ParseConfig(p.options.Upstream)
	if err != nil {
		return err
	}
	address := netip.MustParseAddrPort(p.Addr)
	config.Host, config.Port, config.Database, config.Fallbacks = address.Addr().String(), address.Port(), "pgcarpool", nil
	console, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer console.Close(ctx)
	return console.Exec(ctx, command).Close()
}

// Stop asks the process to drain, and waits for its end.
func (p *Proxy) Stop() { p.end(syscall.SIGTERM) }

// Kill ends the process at once.
func (p *Proxy) Kill() { p.end(syscall.SIGKILL) }

func (p *Proxy) end(signal os.Signal) {
	_ = p.process.End(signal)              // our own child takes any signal
	_, _ = io.Copy(io.Discard, p.lifeline) // it fails if it has ended before
	p.lifeline.Close()
}
