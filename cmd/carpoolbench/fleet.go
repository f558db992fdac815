package main

import (
	"context"
	"fmt"

	"pgcarpool/internal/bench/fleet"
)

type fleetCmd struct {
	Load   fleetLoadCmd   `cmd:"" help:"Run this machine's share of the clients."`
	Report fleetReportCmd `cmd:"" help:"Make the tables, watch the run, and audit all machines' records."`
}

type fleetLoadCmd struct {
	Plan    fleet.Plan `embed:""`
	Machine int        `required:"" help:"This machine's number, from 0."`
}

func (c *fleetLoadCmd) Run(ctx context.Context) error { return fleet.Load(ctx, c.Plan, c.Machine) }

type fleetReportCmd struct {
	Plan     fleet.Plan     `embed:""`
	Observer fleet.Observer `embed:"" group:"Report"`
}

func (c *fleetReportCmd) Run(ctx context.Context) error {
	m, err := fleet.Report(ctx, c.Plan, c.Observer)
	if err != nil {
		return err
	}
	fmt.Print(m)
	return verdict(m.Audit)
}
