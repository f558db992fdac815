package localpg

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const pollInterval = 10 * time.Millisecond

// Process is a child that runs in the background: a server, or a proxy beside one.
type Process struct {
	*os.Process
	Exited <-chan struct{} // closed once it has ended
}

// Spawn starts a command, and reaps it when it ends.
func Spawn(cmd *exec.Cmd) (*Process, error) {
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	exited := make(chan struct{})
	go func() {
		_ = cmd.Wait() // its log says why it ended
		close(exited)
	}()
	return &Process{Process: cmd.Process, Exited: exited}, nil
}

// Await repeats a check until it succeeds, the process ends or the context does.
func (p *Process) Await(ctx context.Context, check func(context.Context) error) error {
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-p.Exited:
			return errors.New("it ended while starting")
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		case <-time.After(pollInterval):
		}
	}
}

// End sends a signal and waits for the process to end. A nil process has ended.
func (p *Process) End(signal os.Signal) error {
	if p == nil {
		return nil
	}
	if err := p.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("signal process %d: %w", p.Pid, err)
	}
	<-p.Exited
	return nil
}

// quitStragglers ends the children that keep a postmaster from ending. Before version 18 it does not signal one that
// it has started only to refuse a client, and that waits for a silent client until authentication_timeout.
func (p *Process) quitStragglers() {
	for {
		select {
		case <-p.Exited:
			return
		case <-time.After(time.Second):
		}
		p.signalChildren(syscall.SIGQUIT)
	}
}

func (p *Process) signalChildren(signal syscall.Signal) {
	all, _ := procfs.AllProcs() // without /proc, there are none
	for _, process := range all {
		if stat, err := process.Stat(); err == nil && stat.PPID == p.Pid {
			_ = syscall.Kill(stat.PID, signal) // fails only if it has ended
		}
	}
}
