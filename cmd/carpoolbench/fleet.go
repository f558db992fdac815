package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/fleet"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

type fleetCmd struct {
	Database fleetDatabaseCmd `cmd:"" help:"Run a throwaway database with the benchmark's settings, until interrupted."`
	Prefill  fleetPrefillCmd  `cmd:"" help:"Make large tables, for runs with --reuse."`
	Load     fleetLoadCmd     `cmd:"" help:"Run this machine's share of the clients."`
	Hop      fleetHopCmd      `cmd:"" help:"On a proxy's machine, help to time the two hops by themselves."`
	Report   fleetReportCmd   `cmd:"" help:"Make the tables, watch the run, and audit all machines' records."`
}

type fleetDatabaseCmd struct {
	Listen    string            `required:"" help:"The address to listen on."`
	Port      int               `default:"5432" help:"The port to listen on."`
	Password  string            `required:"" env:"PGPASSWORD" help:"The password of the superuser, postgres."`
	TLS       bool              `name:"tls" help:"Offer TLS, with a new certificate."`
	PGSetting map[string]string `name:"pg-setting" help:"A setting for postgresql.conf; may be repeated." placeholder:"NAME=VALUE"`
	Longest   time.Duration     `default:"30s" help:"The longest load for which WAL segments are made beforehand."`
}

func (c *fleetDatabaseCmd) Run(ctx context.Context) error {
	options := localpg.Options{Listen: c.Listen, Port: c.Port, Settings: c.PGSetting}
	server, _, err := cluster.StartSecured(ctx, nil, options, cluster.Security{TLS: c.TLS, Password: c.Password})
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
	Database string        `required:"" help:"URL of the database." placeholder:"URL"`
	Spec     workload.Spec `embed:""`
	Rows     int           `arg:"" help:"How many rows."`
}

func (c *fleetPrefillCmd) Run(ctx context.Context) error {
	c.Spec.Prefill = c.Rows
	w, err := workload.New(c.Spec)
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

type fleetHopCmd struct {
	Plan fleet.Plan `embed:""`
	Node int        `required:"" help:"Which of the --echo addresses is this machine's, from 0."`
}

func (c *fleetHopCmd) Run(ctx context.Context) error { return fleet.Hop(ctx, c.Plan, c.Node) }

type fleetReportCmd struct {
	Plan     fleet.Plan     `embed:""`
	Observer fleet.Observer `embed:"" group:"Report"`
}

func (c *fleetReportCmd) Run(ctx context.Context) error {
	m, err := fleet.Report(ctx, c.Plan, c.Observer)
	if m == nil {
		return err
	}
	fmt.Print(m)
	return errors.Join(err, verdict(m.Audit))
}
