package main

import (
	"context"
	"fmt"
	"os"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
)

type runCmd struct {
	Options scenario.Options `embed:""`
}

func (c *runCmd) Run(ctx context.Context) error {
	result, err := scenario.Run(ctx, c.Options, os.Stderr)
	if err != nil {
		return err
	}
	fmt.Print(result.Table())
	return verdict(result.Audit)
}
