package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

type seedsCmd struct {
	Seeds   []uint64         `arg:"" help:"The seeds of the workloads. With --form history they are all like the main job."`
	Options scenario.Options `embed:""`
}

func (c *seedsCmd) Run(ctx context.Context) error {
	if c.Options.Database == "" && c.Options.Cluster.Proxies < 1 || c.Options.Database != "" && len(c.Options.Proxy) == 0 {
		return errors.New("seeds needs a proxy to measure")
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "seed\trows/s\tdirect\tx direct\tbulk\tof bulk\tp99 ms\tdb us\tflush\tmerged\taborted\taudit\ttimes")
	var rates, gains, shares figures
	var failure error
	for i := 0; i < len(c.Seeds) && ctx.Err() == nil; i++ {
		seed, o := c.Seeds[i], c.Options
		if o.Workload.Seed = seed; o.Workload.Form != workload.History {
			o.Workload.Form = workload.Drawn
		}
		fmt.Fprintln(os.Stderr, "== seed", seed)
		r, err := scenario.Run(ctx, o, os.Stderr)
		if err != nil {
			failure = errors.Join(failure, fmt.Errorf("seed %d: %w", seed, err))
			continue
		}
		failure = errors.Join(failure, verdict(r.Audit))
		m := r.Main()
		rate, p := m.Summary.Rate(), m.Usage.Proxies
		var direct float64
		if r.Direct != nil {
			direct = r.Direct.Summary.Rate()
		}
		name := fmt.Sprint("seed ", seed)
		rates.add(name, rate, 1)
		gains.add(name, rate, direct)
		shares.add(name, 100*rate, r.Bulk.Rate)
		fmt.Fprintf(table, "%d\t%.0f\t%.0f\t%s\t%.0f\t%s\t%s\t%.0f\t%.0f\t%s\t%s\t%s\t%.6s\n", seed, rate,
			direct, scenario.Ratio("%.2f", rate, direct), r.Bulk.Rate, scenario.Ratio("%.0f%%", 100*rate, r.Bulk.Rate),
			scenario.Milliseconds(m.Summary.Latency(99)), m.PerRow(m.Usage.DatabaseCPU), p.Batch(), scenario.Ratio("%.0f%%", 100*p.Merged, p.Inserts),
			scenario.Ratio("%.1f%%", 100*(p.Flushes-p.Committed), p.Flushes), r.Audit.Verdict(), r.Audit.Times.Verdict())
	}
	err := table.Flush()
	rates.print("%.0f", "rows/s")
	shares.print("%.0f%%", "of bulk")
	gains.print("%.2f", "x direct")
	return errors.Join(failure, err, ctx.Err())
}
