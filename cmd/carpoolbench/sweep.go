package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/plot"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
)

type sweepCmd struct {
	Options scenario.Options `embed:""`
	Rates   []float64        `default:"5e3,10e3,15e3,20e3,25e3,30e3,40e3,70e3,100e3,130e3,160e3,190e3,220e3,250e3,280e3,320e3,360e3,400e3" help:"Rates to offer. Each target stops at the first that overloads it."`
	SVG     string           `name:"svg" type:"path" help:"Also draw the result in this file."`
}

func (c *sweepCmd) Run(ctx context.Context) (err error) {
	if len(c.Rates) == 0 || slices.Min(c.Rates) <= 0 || !slices.IsSorted(c.Rates) {
		return errors.New("--rates must be positive and rising")
	}
	bench, err := scenario.Open(ctx, c.Options, os.Stderr)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, bench.Close()) }()
	curves, err := bench.Sweep(ctx, c.Rates)
	if err != nil {
		return err
	}
	for _, curve := range curves {
		fmt.Println(curve)
	}
	if c.SVG != "" {
		err = os.WriteFile(c.SVG, plot.SVG(curves), 0o644)
	}
	return errors.Join(err, verdict(&bench.Audit))
}
