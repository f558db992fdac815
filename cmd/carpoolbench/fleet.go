package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pgcarpool/internal/bench/cluster"
	"pgcarpool/internal/bench/fleet"
	"pgcarpool/internal/bench/workload"
	"pgcarpool/internal/localpg"
)

type fleetCmd struct {
	Database fleetDatabaseCmd `cmd:"" help:"Run a throwaway database with the benchmark's settings, until interrupted."`
	Prefill  fleetPrefillCmd  `cmd:"" help:"Make a large reference table, for runs with --reuse."`
	Load     fleetLoadCmd     `cmd:"" help:"Run this machine's share of the clients."`
	Report   fleetReportCmd   `cmd:"" help:"Make the tables, watch the run, and audit all machines' records."`
}

type fleetDatabaseCmd struct {
	Listen    string            `required:"" help:"The address to listen on."`
	Port      int               `default:"5432" help:"The port to listen on."`
	Password  string            `required:"" env:"PGPASSWORD" help:"The password of the superuser, postgres."`
	PGSetting map[string]string `name:"pg-setting" help:"A setting for postgresql.conf; may be repeated." placeholder:"NAME=VALUE"`
	Longest   time.Duration     `default:"30s" help:"The longest load for which WAL segments are made beforehand."`
}

func (c *fleetDatabaseCmd) Run(ctx context.Context) error {
	options := localpg.Options{Listen: c.Listen, Port: c.Port, Settings: c.PGSetting}
	server, _, err := cluster.StartSecured(ctx, nil, options, cluster.Security{Password: c.Password})
	if err != nil {
		return err
	}
	if err = cluster.PrepareWAL(server, nil, c.Longest); err == nil {
		fmt.Printf("PostgreSQL %s is ready: --postmaster %d\n", server.Install.Version, server.PID())
		<-ctx.Done()
	}
	return errors.Join(err, server.Stop())
}

type fleetPrefillCmd struct {
	Database string `required:"" help:"URL of the database." placeholder:"URL"`
	Schema   string `default:"carpoolbench" help:"Schema for the table, which is dropped first."`
	Rows     int    `arg:"" help:"How many rows."`
}

func (c *fleetPrefillCmd) Run(ctx context.Context) error {
	spec := workload.Defaults()
	spec.Schema, spec.Prefill = c.Schema, c.Rows
	w, err := workload.New(spec)
	if err != nil {
		return err
	}
	return w.Create(ctx, c.Database)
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
