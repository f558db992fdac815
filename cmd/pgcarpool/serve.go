package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/pgcarpool/pgcarpool/internal/operate/config"
)

// errLogged ends a node that has logged why. Printing more could block on an unread log.
var errLogged = errors.New("see the log")

type serveCommand struct {
	config.Config
}

func (cmd *serveCommand) Run(args arguments) error {
	// Signals that come during the start wait here.
	stops, reloads := make(chan os.Signal, 2), make(chan os.Signal, 1)
	signal.Notify(stops, syscall.SIGTERM, syscall.SIGINT)
	signal.Notify(reloads, syscall.SIGHUP)
	// A closed log pipe must not kill a node that has batches in flight.
	signal.Ignore(syscall.SIGPIPE)

	n, err := startNode(&cmd.Config, func() (*config.Config, error) {
		var cli commandLine
		_, err := newParser(&cli).Parse(args)
		return &cli.Serve.Config, err
	}, os.Stderr)
	if err != nil {
		return err
	}
	defer n.close()

	for {
		select {
		case <-reloads:
			_ = n.reloads.Run(func() { _, _ = n.reload() }) // both log their outcome
		case <-stops:
			return drain(n, stops)
		}
	}
}

// drain lets the node's clients finish, unless a second signal comes first.
func drain(n *node, stops <-chan os.Signal) error {
	n.log.Info("draining; a second signal cuts this short")
	ctx, cut := context.WithCancelCause(context.Background())
	defer cut(nil)
	go func() {
		select {
		case <-stops:
			cut(errors.New("a second signal came"))
		case <-ctx.Done():
		}
	}()
	if err := n.server.Drain(ctx); err != nil {
		n.log.Error("the drain was cut short", "error", err)
		return errLogged
	}
	n.log.Info("drained")
	return nil
}
