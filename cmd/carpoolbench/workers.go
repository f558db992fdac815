package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workers"
)

type workersCmd struct {
	Seeds    []uint64        `arg:"" help:"The seeds of the mixes."`
	Clients  int             `default:"4000" help:"Workers that connect to the proxies."`
	Direct   int             `default:"64" help:"Workers that connect directly, to compare with."`
	Tasks    int             `default:"400000" help:"Tasks, which the workers divide."`
	Rounds   int             `default:"3" help:"Times that each target is measured, in turn."`
	WarmUp   time.Duration   `default:"3s" help:"Time before each measurement."`
	Duration time.Duration   `default:"10s" help:"Length of each measurement."`
	Cluster  cluster.Options `embed:""`
}

func (c *workersCmd) Run(ctx context.Context) (err error) {
	if c.Cluster.Proxies < 1 || c.Rounds < 1 || c.Cluster.Unmerged || c.Cluster.StallEvery != 0 {
		return errors.New("workers needs a proxy and a round, and takes neither --unmerged nor --stall-every")
	}
	c.Cluster.LongestLoad = c.WarmUp + c.Duration
	local, err := cluster.Start(ctx, c.Cluster)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Stop()) }()
	fmt.Fprintln(os.Stderr, local)
	direct := workers.Config{
		Probe: probe.Probe{URL: local.URL, Postmaster: local.Database.PID()}, Addrs: []string{local.Direct},
		Workers: c.Direct, Tasks: c.Tasks, WarmUp: c.WarmUp, Duration: c.Duration,
	}
	proxied := direct
	proxied.Addrs, proxied.Workers = local.ProxyAddrs(), c.Clients
	for _, proxy := range local.Proxies {
		proxied.Probe.Metrics = append(proxied.Probe.Metrics, proxy.HTTP)
	}

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "seed\ttasks/s\tdirect\tx direct\taudit")
	var gains figures
	for _, seed := range c.Seeds {
		direct.Mix, proxied.Mix = workers.Draw(seed), workers.Draw(seed)
		fmt.Fprintln(os.Stderr, "==", direct.Mix)
		r, err := alternate(c.Rounds, func() (float64, error) { return measureWorkers(ctx, "pgcarpool", proxied) },
			func() (float64, error) { return measureWorkers(ctx, "direct", direct) })
		if err != nil {
			return errors.Join(fmt.Errorf("seed %d: %w", seed, err), table.Flush())
		}
		fmt.Fprintf(table, "%d\t%v\tclean\n", seed, r)
		gains.add(fmt.Sprint("seed ", seed), r.ratio(), 1)
	}
	err = table.Flush()
	gains.print("%.2f", "x direct")
	return err
}

func measureWorkers(ctx context.Context, target string, c workers.Config) (rate float64, _ error) {
	m, err := workers.Measure(ctx, c)
	if err != nil {
		return 0, err
	}
	u, tasks := m.Usage, m.Tasks*c.Duration.Seconds()
	perTask := func(cpu time.Duration) string { return scenario.Ratio("%.0f", float64(cpu.Microseconds()), tasks) }
	fmt.Fprintf(os.Stderr, "%s(%d): %.0f tasks/s %s statements/s ms=%s/%s db=%s px=%s load=%s batch=%.0f,%s audit %v\n", target, c.Workers, m.Tasks,
		scenario.Thousands(m.Statements), scenario.Milliseconds(m.P50), scenario.Milliseconds(m.P99), perTask(u.DatabaseCPU), perTask(u.Proxies.CPU),
		perTask(u.OwnCPU), u.Proxies.Batch(), scenario.Ratio("%.0f%%", 100*u.Proxies.Merged, u.Proxies.Inserts), m.Audit)
	if !m.Audit.Clean() {
		return 0, errBrokenPromises
	}
	return m.Tasks, nil
}
