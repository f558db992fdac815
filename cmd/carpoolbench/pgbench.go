package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/pgbench"
)

type pgbenchCmd struct {
	Loads     []string `arg:"" optional:"" enum:"select,simple,insert,tpcb,call" help:"Some of select, simple, insert, tpcb and call; by default all."`
	PgBouncer string   `name:"pgbouncer" type:"existingfile" help:"The pgbouncer program, 1.21 or newer. Without it, the node is compared with a direct connection for each backend."`
	Binary    string   `type:"path" help:"The proxy to run; by default the pgcarpool beside this program."`
	ProxyFlag []string `sep:"none" placeholder:"ARG" help:"A further argument for the proxy; may be repeated."`
	Processes int      `default:"4" help:"PgBouncer processes, and the processors that they or the node get."`
	Cores     int      `help:"The database's processors; by default 8. It gets half of this program's at most."`
	Clients   int      `default:"1000" help:"pgbench's connections."`
	Backends  int      `default:"32" help:"The node's --max-backends, and the pools of all PgBouncer processes together."`
	Scale     int      `default:"30" help:"pgbench's scale."`
	Rounds    int      `default:"3" help:"Times that each target is measured, in turn."`
	WarmUp    int      `default:"2" help:"Seconds before each measurement."`
	Seconds   int      `default:"5" help:"Length of each measurement."`
}

func (c *pgbenchCmd) Run(ctx context.Context) (err error) {
	if min(c.Processes, c.Clients, c.Backends, c.Scale, c.Rounds, c.WarmUp, c.Seconds) < 1 {
		return errors.New("--processes, --clients, --backends, --scale, --rounds, --warm-up and --seconds must be at least 1")
	}
	local, err := cluster.Start(ctx, cluster.Options{
		Binary: c.Binary, ProxyFlag: c.ProxyFlag, Proxies: 1, MaxBackends: c.Backends, Cores: c.Cores, ProxyCores: c.Processes,
		LongestLoad: time.Duration(c.WarmUp+c.Seconds) * time.Second,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Stop()) }()
	fmt.Fprintln(os.Stderr, local)
	bench, err := pgbench.Open(ctx, local, c.Scale)
	if err != nil {
		return err
	}
	node := pgbench.Target{Name: "pgcarpool", Addr: local.Proxies[0].Addr, Clients: c.Clients, PIDs: []int{local.Proxies[0].PID()}}
	if c.PgBouncer == "" {
		return c.compare(ctx, bench, node, pgbench.Target{Name: "direct", Addr: local.Direct, Clients: c.Backends})
	}
	other, err := local.StartPgBouncer(ctx, cluster.PgBouncerOptions{
		Program: c.PgBouncer, Processes: c.Processes, Backends: c.Backends, Clients: c.Clients, Roles: []string{pgbench.Role},
	})
	if err != nil {
		return err
	}
	return errors.Join(c.compare(ctx, bench, node, pgbench.Target{Name: "pgbouncer", Addr: other.Addr, Clients: c.Clients, PIDs: other.PIDs}), other.Stop())
}

func (c *pgbenchCmd) compare(ctx context.Context, bench *pgbench.Bench, node, other pgbench.Target) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "load\ttps\t%s\tx %[1]s\n", other.Name)
	var ratios figures
	for _, load := range pgbench.Loads {
		if len(c.Loads) > 0 && !slices.Contains(c.Loads, load.Name) {
			continue
		}
		on := func(t pgbench.Target) func() (float64, error) {
			return func() (float64, error) {
				m, err := bench.Measure(ctx, load, t, c.WarmUp, c.Seconds)
				if err != nil {
					return 0, fmt.Errorf("%s on %s: %w", load.Name, t.Name, err)
				}
				fmt.Fprintf(os.Stderr, "%s %s(%d): %.0f tps db=%d px=%d\n", load.Name, t.Name, t.Clients, m.Rate, m.Database.Microseconds(), m.Pooler.Microseconds())
				return m.Rate, nil
			}
		}
		r, err := alternate(c.Rounds, on(node), on(other))
		if err != nil {
			return errors.Join(err, table.Flush())
		}
		fmt.Fprintf(table, "%s\t%v\n", load.Name, r)
		ratios.add(load.Name, r.ratio(), 1)
	}
	err := table.Flush()
	ratios.print("%.2f", "x "+other.Name)
	return err
}
