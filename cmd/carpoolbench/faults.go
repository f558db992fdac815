package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/fault"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
)

type faultsCmd struct {
	Campaign  campaignCmd  `cmd:"" default:"withargs" help:"Inject faults under load, and check every promise (the default)."`
	Soak      soakCmd      `cmd:"" help:"The same on one cluster, with a node that lives throughout and must not grow."`
	NodeLoss  nodeLossCmd  `cmd:"" help:"Kill one node at a fixed rate, and measure how soon clients recover."`
	PowerLoss powerLossCmd `cmd:"" help:"Cut the power of the database's disk under load, and audit. Needs root."`
}

type campaignCmd struct {
	fault.Config `embed:""`
	Verbose      bool `help:"Show the nodes' logs."`
}

func (c *campaignCmd) Run(ctx context.Context) error { return c.report(ctx, fault.Run) }

type soakCmd struct {
	Campaign campaignCmd `embed:""`
}

func (c *soakCmd) Run(ctx context.Context) error { return c.Campaign.report(ctx, fault.Soak) }

func (c *campaignCmd) report(ctx context.Context, run func(context.Context, fault.Config, io.Writer) (*fault.Result, error)) error {
	if c.Verbose {
		c.ProxyLog = os.Stderr
	}
	result, err := run(ctx, c.Config, os.Stdout)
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

	Database string   `and:"given" placeholder:"URL" help:"URL of a database to use instead of a local cluster."`
	Proxy    []string `and:"given" placeholder:"HOST:PORT" help:"Proxies in front of that database. Kill the first when told to."`
}

func (c *nodeLossCmd) Run(ctx context.Context) (err error) {
	config := load.Config{URL: c.Database, Addrs: c.Proxy, Rate: c.Rate}
	if c.Database != "" {
		return c.measure(ctx, config, func() { fmt.Println("kill", c.Proxy[0], "now") })
	}
	c.LongestLoad = fault.LossEnd // or commits would stall for each new WAL segment
	local, err := cluster.Start(ctx, c.Options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Stop()) }()
	fmt.Println(local)
	config.URL, config.Addrs = local.URL, local.ProxyAddrs()
	return c.measure(ctx, config, func() { local.Proxies[0].Kill() })
}

func (c *nodeLossCmd) measure(ctx context.Context, config load.Config, kill func()) error {
	loss, err := fault.LoseNode(ctx, config, c.Clients, kill)
	if err != nil {
		return err
	}
	fmt.Println(loss)
	return verdict(loss.Audit)
}

type powerLossCmd struct {
	fault.PowerLoss `embed:""`
}

func (c *powerLossCmd) Run(ctx context.Context) error {
	report, err := c.PowerLoss.Run(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("%d cuts; audit %v\n", c.Cuts, report)
	return verdict(report)
}
