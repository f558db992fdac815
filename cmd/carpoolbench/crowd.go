package main

import (
	"context"
	"os"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/crowd"
)

// crowdCmd is the child process that holds connections for --idle and --storm.
type crowdCmd struct{}

func (crowdCmd) Run(ctx context.Context) error { return crowd.Serve(ctx, os.Stdin, os.Stdout) }
