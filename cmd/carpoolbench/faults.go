package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"pgcarpool/internal/bench/cluster"
	"pgcarpool/internal/bench/fault"
)

type faultsCmd struct {
	Campaign campaignCmd `cmd:"" default:"withargs" help:"Inject faults under load, and check every promise (the default)."`
	NodeLoss nodeLossCmd `cmd:"" help:"Kill one node at a fixed rate, and measure how soon clients recover."`
}

type campaignCmd struct {
	fault.Config `embed:""`
	Verbose      bool `help:"Show the nodes' logs."`
}

func (c *campaignCmd) Run(ctx context.Context) error {
	if c.Verbose {
		c.ProxyLog = os.Stderr
	}
	result, err := fault.Run(ctx, c.Config, os.Stdout)
	if result.Faults() > 0 {
		fmt.Println(result)
	}
	if len(result.Unexplained) > 0 {
		err = errors.Join(err, errors.New("clients saw failures that no fault explains"))
	}
	return errors.Join(err, verdict(result.Audit))
}

type nodeLossCmd struct {
	cluster.Options `embed:""`
	Clients         int     `default:"4000" help:"Client connections."`
	Rate            float64 `default:"70000" help:"Rows a second from all clients together."`
}

func (c *nodeLossCmd) Run(ctx context.Context) (err error) {
	local, err := cluster.Start(ctx, c.Options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Stop()) }()
	fmt.Println(local)
	loss, err := fault.LoseNode(ctx, local, c.Clients, c.Rate)
	if err != nil {
		return err
	}
	fmt.Println(loss)
	return verdict(loss.Audit)
}
