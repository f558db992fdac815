// Package crowd opens more connections than one process may hold, from child
// processes. Each connection inserts one row and then sits idle.
package crowd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// Command is the subcommand under which this program must call Serve.
const Command = "crowd"

// perProcess stays below common limits on open files.
const perProcess = 10_000

// job is what a child reads on its standard input.
type job struct {
	Spec workload.Spec
	Load load.Config
	CPUs cluster.CPUs
}

// Crowd is the child processes.
type Crowd struct{ children []child }

type child struct {
	cmd *exec.Cmd
	in  io.WriteCloser
	out *json.Decoder
}

// Gather returns once each of the workload's clients has connected and had its one reply, or inserted for the config's duration.
// The children run on the given processors.
func Gather(ctx context.Context, spec workload.Spec, config load.Config, cpus cluster.CPUs) (_ *Crowd, err error) {
	c := &Crowd{}
	defer func() {
		if err != nil {
			c.kill()
		}
	}()
	if config.Rate, config.Pipeline = 0, 1; config.Duration == 0 {
		config.Limit = 1
	}
	config.Machines = (spec.Clients + perProcess - 1) / perProcess
	for config.Machine = 0; config.Machine < config.Machines; config.Machine++ {
		if err := c.spawn(ctx, job{spec, config, cpus}); err != nil {
			return nil, err
		}
	}
	for _, child := range c.children {
		var ready bool
		if err := child.out.Decode(&ready); err != nil {
			return nil, fmt.Errorf("a process of the crowd failed: %w", err)
		}
	}
	return c, nil
}

func (c *Crowd) spawn(ctx context.Context, j job) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, self, Command)
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, localpg.ChildAttr(syscall.SIGKILL)
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	c.children = append(c.children, child{cmd, in, json.NewDecoder(out)})
	return json.NewEncoder(in).Encode(j)
}

// Disperse closes the connections and returns their records.
func (c *Crowd) Disperse() (logs []*record.Log, err error) {
	defer c.kill()
	for _, child := range c.children {
		var data []byte
		if err := errors.Join(child.in.Close(), child.out.Decode(&data)); err != nil {
			return nil, fmt.Errorf("collect the crowd's record: %w", err)
		}
		log, err := record.Decode(data)
		if err != nil {
			return nil, err
		}
		logs = append(logs, log)
	}
	return logs, nil
}

func (c *Crowd) kill() {
	for _, child := range c.children {
		// It has said all that was wanted of it.
		_ = child.cmd.Process.Kill()
		_ = child.cmd.Wait()
	}
}

// Serve is a child's work: it holds its connections until its input ends.
func Serve(ctx context.Context, in io.Reader, out io.Writer) error {
	var j job
	if err := json.NewDecoder(in).Decode(&j); err != nil {
		return err
	}
	if err := j.CPUs.Pin(); err != nil {
		return err
	}
	w, err := workload.New(j.Spec)
	if err != nil {
		return err
	}
	run, err := load.Start(ctx, w, j.Load)
	if err != nil {
		return err
	}
	run.Wait()
	replies := json.NewEncoder(out)
	if err := replies.Encode(true); err != nil {
		return err
	}
	_, readErr := io.Copy(io.Discard, in)
	data, err := run.Stop().Encode()
	return errors.Join(readErr, err, replies.Encode(data))
}
