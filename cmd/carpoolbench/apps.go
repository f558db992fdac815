package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/apps"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

type appsCmd struct {
	Kinds      []string          `arg:"" optional:"" enum:"prepared,unnamed,simple,api,orm,gateway" help:"Some of prepared, unnamed and simple (reads by key), api, orm and gateway; by default all."`
	Seeds      []uint64          `default:"1" help:"The seeds of the applications."`
	PgBouncer  string            `name:"pgbouncer" type:"existingfile" help:"The pgbouncer program, 1.21 or newer. Without it, the node is compared with a direct connection for each backend."`
	Binary     string            `type:"path" help:"The proxy to run; by default the pgcarpool beside this program."`
	ProxyFlag  []string          `sep:"none" placeholder:"ARG" help:"A further argument for the proxy; may be repeated."`
	PGSetting  map[string]string `name:"pg-setting" placeholder:"NAME=VALUE" help:"A setting for postgresql.conf; may be repeated."`
	CPUProfile string            `name:"cpu-profile" type:"path" help:"Write the proxy's CPU profile of its last measurement to this file."`
	Processes  int               `default:"4" help:"PgBouncer processes, and the processors that they or the node get."`
	Cores      int               `help:"The database's processors; by default 8. It gets half of this program's at most."`
	Clients    int               `default:"1000" help:"Connections to the node or PgBouncer."`
	Backends   int               `default:"32" help:"The node's --max-backends, and the pools of all PgBouncer processes together."`
	Accounts   int               `default:"100000" help:"Rows of the table that is read by key."`
	Rounds     int               `default:"3" help:"Times that each target is measured, in turn."`
	WarmUp     time.Duration     `default:"2s" help:"Time before each measurement."`
	Duration   time.Duration     `default:"5s" help:"Length of each measurement."`
}

// appTarget is where an application's clients connect.
type appTarget struct {
	name, http string // only the node has an HTTP address
	run        apps.Run
}

func (c *appsCmd) Run(ctx context.Context) (err error) {
	if min(c.Processes, c.Clients, c.Backends, c.Accounts, c.Rounds) < 1 || c.Duration <= 0 || c.WarmUp < 0 {
		return errors.New("--processes, --clients, --backends, --accounts, --rounds and --duration must be positive, and --warm-up not negative")
	}
	if len(c.Kinds) == 0 {
		c.Kinds = apps.Kinds
	}
	if c.CPUProfile != "" {
		c.ProxyFlag = append(c.ProxyFlag, "--pprof")
	}
	local, err := cluster.Start(ctx, cluster.Options{
		Binary: c.Binary, ProxyFlag: c.ProxyFlag, PGSetting: c.PGSetting, Proxies: 1, MaxBackends: c.Backends, Cores: c.Cores, ProxyCores: c.Processes,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Stop()) }()
	fmt.Fprintln(os.Stderr, local)
	db, err := apps.Create(ctx, local.Database.Addr, localpg.Superuser, c.Accounts)
	if err != nil {
		return err
	}
	runAt := func(addr string, clients int, poolers ...int) apps.Run {
		return apps.Run{Addr: addr, Clients: clients, WarmUp: c.WarmUp, Duration: c.Duration, Postmaster: local.Database.PID(), Poolers: poolers}
	}
	proxy := local.Proxies[0]
	node := appTarget{"pgcarpool", proxy.HTTP, runAt(proxy.Addr, c.Clients, proxy.PID())}
	if c.PgBouncer == "" {
		return c.compare(ctx, db, node, appTarget{"direct", "", runAt(local.Direct, c.Backends)})
	}
	other, err := local.StartPgBouncer(ctx, cluster.PgBouncerOptions{
		Program: c.PgBouncer, Processes: c.Processes, Backends: c.Backends, Clients: 2 * c.Clients, Roles: []string{apps.Role}, // the last run's may linger
	})
	if err != nil {
		return err
	}
	return errors.Join(c.compare(ctx, db, node, appTarget{"pgbouncer", "", runAt(other.Addr, c.Clients, other.PIDs...)}), other.Stop())
}

func (c *appsCmd) compare(ctx context.Context, db *apps.Database, node, other appTarget) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "load\tseed\trequests/s\t%s\tx %[1]s\n", other.name)
	var ratios figures
	for _, kind := range c.Kinds {
		for _, seed := range c.Seeds {
			app, err := apps.Draw(kind, seed)
			if err != nil {
				return err
			}
			fmt.Fprintln(os.Stderr, "==", app)
			node.run.App, other.run.App = app, app
			r, err := alternate(c.Rounds, func() (float64, error) { return c.measure(ctx, db, node) }, func() (float64, error) { return c.measure(ctx, db, other) })
			if err != nil {
				return errors.Join(fmt.Errorf("%s, seed %d: %w", kind, seed, err), table.Flush())
			}
			fmt.Fprintf(table, "%s\t%d\t%v\n", kind, seed, r)
			ratios.add(fmt.Sprint(kind, " ", seed), r.ratio(), 1)
		}
	}
	err := table.Flush()
	ratios.print("%.2f", "x "+other.name)
	return err
}

func (c *appsCmd) measure(ctx context.Context, db *apps.Database, t appTarget) (rate float64, _ error) {
	var profile errgroup.Group
	if c.CPUProfile != "" && t.http != "" {
		t.run.AtStart = func() {
			profile.Go(func() error { return probe.SaveProfile(ctx, t.http, c.Duration, c.CPUProfile) })
		}
	}
	m, err := db.Measure(ctx, t.run)
	if err = errors.Join(err, profile.Wait()); err != nil {
		return 0, fmt.Errorf("%s: %w", t.name, err)
	}
	micros := func(d time.Duration) float64 { return float64(d) / float64(time.Microsecond) }
	fmt.Fprintf(os.Stderr, "%s(%d): %.0f requests/s ms=%s/%s db=%.1f px=%.1f load=%.1f audit clean\n", t.name, t.run.Clients, m.Rate,
		scenario.Milliseconds(m.P50), scenario.Milliseconds(m.P99), micros(m.Database), micros(m.Pooler), micros(m.Load))
	return m.Rate, nil
}
