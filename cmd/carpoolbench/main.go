// Command carpoolbench measures pgcarpool and audits its promises.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
)

type commands struct {
	Demo    demoCmd    `cmd:"" help:"Start a database and three proxies, and compare direct with proxied inserts."`
	Run     runCmd     `cmd:"" help:"Run one scenario, given by flags."`
	Seeds   seedsCmd   `cmd:"" help:"Run whole workloads drawn from seeds, each beside its own ceilings."`
	Workers workersCmd `cmd:"" help:"Run a whole application of workers, beside direct connections."`
	Apps    appsCmd    `cmd:"" help:"Run reads by key, an API, an ORM and a gateway, beside PgBouncer."`
	Tenancy tenancyCmd `cmd:"" help:"Run loads of many nodes, zones, tenants or roles, each beside a rival."`
	Pgbench pgbenchCmd `cmd:"" help:"Run five pgbench loads through a proxy, beside PgBouncer."`
	Advice  adviceCmd  `cmd:"" help:"Hold the estimate of pgcarpool advise against measured runs, or fit its prices."`
	Show    showCmd    `cmd:"" help:"Print a workload's schema and statements."`
	Suite   suiteCmd   `cmd:"" help:"Run named scenarios, and print a line for each."`
	Sweep   sweepCmd   `cmd:"" help:"Measure p99 at rising rates."`
	Plot    plotCmd    `cmd:"" help:"Draw a sweep's output as SVG."`
	Fleet   fleetCmd   `cmd:"" help:"Run one load from many machines."`
	Faults  faultsCmd  `cmd:"" help:"Check the promises while nodes, links and the database fail."`
	Crowd   crowdCmd   `cmd:"" hidden:""`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // the first signal cleans up, and a second ends the program
	if err := run(ctx, os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "carpoolbench:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	parser := kong.Must(&commands{}, kong.Name("carpoolbench"), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Description("Measures pgcarpool and audits its promises."), kong.HelpOptions{Compact: true, NoExpandSubcommands: true})
	command, err := parser.Parse(args)
	if err != nil {
		return err
	}
	return command.Run()
}

var errBrokenPromises = errors.New("the audit found broken promises")

// verdict turns a failed audit into the program's error.
func verdict(report *audit.Report) error {
	if report.Clean() {
		return nil
	}
	return errBrokenPromises
}
