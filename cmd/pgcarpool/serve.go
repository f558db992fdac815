package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/front/memory"
	"github.com/pgcarpool/pgcarpool/internal/operate/config"
	"github.com/pgcarpool/pgcarpool/internal/operate/upgrade"
)

// errLogged ends a node that has logged why. Printing more could block on an unread log.
var errLogged = errors.New("see the log")

type serveCommand struct {
	config.Config
}

func (cmd *serveCommand) Run(args arguments) error {
	// Signals that come during the start wait here.
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGUSR2)
	// A closed log pipe must not kill a node that has batches in flight.
	signal.Ignore(syscall.SIGPIPE)

	n, err := startNode(&cmd.Config, func(text []byte) (*config.Config, error) {
		var cli commandLine
		cli.Serve.UseText(text)
		_, err := newParser(&cli).Parse(args)
		return &cli.Serve.Config, err
	}, os.Stderr)
	if err != nil {
		return err
	}
	process := n.process // n is garbage while this waits for the node's other processes
	defer n.logQueue.Close()
	go obey(signals, process)
	memory.ReturnAfterPeaks(process.Over(), n.memoryNeed)
	err = drain(n)
	n.close()
	if errors.Join(err, process.Wait(debug.FreeOSMemory)) != nil {
		return errLogged
	}
	return nil
}

// obey applies each signal to all of the node's processes.
func obey(signals <-chan os.Signal, p *upgrade.Process) {
	var stops int
	for received := range signals {
		switch received { // each outcome is logged where it arises
		case syscall.SIGHUP:
			go func() {
				_, _ = upgrade.Ask[any](context.Background(), p, upgrade.Question{Topic: reloadTopic, Steers: true}, nil)
			}()
		case syscall.SIGUSR2:
			go func() { _ = p.Upgrade() }()
		default:
			stops++
			go p.Stop(stops)
		}
	}
}

// sayFarewell spares the other processes from suspecting orphans of this one, if it has none.
func sayFarewell(n *node) {
	if !slices.ContainsFunc(n.upstreams, func(u *upstream) bool { return !u.pool.LeavesNoOrphans() }) {
		farewell := upgrade.Question{Topic: upgrade.FarewellTopic, Others: true, Within: time.Second}
		_, _ = upgrade.Ask[any](context.Background(), n.process, farewell, os.Getpid()) // one that has not heard only suspects
	}
}

// drain lets this process's clients finish, unless a second signal comes first. It fails only if the whole node is stopping.
func drain(n *node) error {
	ctx, cut := context.WithCancelCause(context.Background())
	defer cut(nil)
	go func() {
		select {
		case <-n.process.Cut():
			cut(errors.New("a second signal came"))
		case <-ctx.Done():
		}
	}()
	if !n.process.Stopping() {
		if err := n.server.DrainNow(ctx); err != nil {
			n.log.Error("the drain was cut short", "error", err)
		}
		n.sideBySide(func(_ int, u *upstream) { u.pool.Abandon() })
		sayFarewell(n)
		n.admin.Finish()
		n.log.Info("an older process has no clients left", "pid", os.Getpid(), "version", release())
		return nil
	}
	n.log.Info("draining; a second signal cuts this short")
	if err := n.server.Drain(ctx); err != nil {
		n.log.Error("the drain was cut short", "error", err)
		return err
	}
	n.log.Info("drained")
	return nil
}
