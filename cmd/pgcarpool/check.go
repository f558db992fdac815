package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/operate/check"
	"github.com/pgcarpool/pgcarpool/internal/operate/config"
)

// commandTimeout bounds the commands that ask the database something and exit.
const commandTimeout = time.Minute

type checkCommand struct {
	config.Config
	Nodes uint `placeholder:"N" help:"How many nodes share the database. The default is the number of peers, or 1."`
}

func (cmd *checkCommand) Run() error {
	nodes := int(cmd.Nodes)
	if nodes == 0 {
		nodes = max(len(cmd.Cancel.Peers), 1)
	}
	var err error
	for _, finding := range check.Run(&cmd.Config, nodes, commandTimeout, errorLog(&cmd.Config)) {
		fmt.Printf("%-8s %-16s %s\n", finding.Verdict, finding.Subject, finding.Text)
		if finding.Verdict == check.Failed {
			err = errors.New("a check failed")
		}
	}
	return err
}

// errorLog is the log of a command whose result is its output.
func errorLog(cfg *config.Config) *slog.Logger {
	log, level := cfg.Log.Open(os.Stderr)
	if level.Level() > slog.LevelDebug {
		level.Set(slog.LevelError)
	}
	return log
}
