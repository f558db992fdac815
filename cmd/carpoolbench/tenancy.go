package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/tenancy"
)

type tenancyCmd struct {
	Loads  []string `arg:"" optional:"" sep:"none" help:"Loads, each perhaps with flags of its own, as in 'zones --proxies 100'. With none, lists them. 'zones --help' lists the flags."`
	With   string   `help:"Flags for every load, as in --with='--seed 7'." placeholder:"FLAGS"`
	Small  bool     `help:"Fit the loads to four cores."`
	Rounds int      `default:"3" help:"Times that each target is measured, in turn."`
}

func (c *tenancyCmd) Run(ctx context.Context) error {
	if len(c.Loads) == 0 {
		for _, n := range tenancy.Catalog() {
			fmt.Printf("%-14s %s\n", n.Name, n.Flags)
		}
		return nil
	} else if c.Rounds < 1 {
		return errors.New("--rounds must be positive")
	}
	options := make([]tenancy.Options, len(c.Loads))
	for i, choice := range c.Loads {
		var err error
		if options[i], err = tenancy.Choose(choice, c.With, c.Small); err != nil {
			return fmt.Errorf("%s: %w", choice, err)
		}
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "load\tbeside\trate\tits rate\tratio\tp99 ms\tits p99\tratio\tlongest ms\tunserved\taudit")
	for i, choice := range c.Loads {
		cells, err := c.compare(ctx, choice, options[i])
		if err != nil {
			return errors.Join(fmt.Errorf("%s: %w", choice, err), table.Flush())
		}
		fmt.Fprintf(table, "%s\t%s\t%s\tclean\n", choice, options[i].Beside, cells)
	}
	return table.Flush()
}

// compare returns a load's figures as cells of the table.
func (c *tenancyCmd) compare(ctx context.Context, name string, o tenancy.Options) (cells string, err error) {
	site, err := tenancy.Start(ctx, o)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, site.Stop()) }()
	fmt.Fprintf(os.Stderr, "== %s: %v\n", name, site)
	p99s := map[tenancy.Target][]float64{}
	var longest time.Duration
	var unserved int
	measure := func(target tenancy.Target) func() (float64, error) {
		return func() (rate float64, _ error) {
			if target == tenancy.Nothing {
				return 0, nil
			}
			m, err := site.Measure(ctx, target)
			if err != nil {
				return 0, err
			}
			fmt.Fprintf(os.Stderr, "%s: %v\n", target, m)
			if p99s[target] = append(p99s[target], m.P99.Seconds()*1000); target == tenancy.Nodes {
				longest, unserved = max(longest, m.Longest), unserved+m.Unserved
			}
			if m.Broken != nil {
				return 0, errors.Join(errBrokenPromises, m.Broken)
			}
			return m.Rate, nil
		}
	}
	rates, err := alternate(c.Rounds, measure(tenancy.Nodes), measure(o.Beside))
	if err != nil {
		return "", err
	}
	p99, tail := median(p99s[tenancy.Nodes]), fmt.Sprintf("%s\t%d", scenario.Milliseconds(longest), unserved)
	if o.Beside == tenancy.Nothing {
		return fmt.Sprintf("%.0f\t-\t-\t%.1f\t-\t-\t%s", median(rates.ours), p99, tail), nil
	}
	its := median(p99s[o.Beside])
	return fmt.Sprintf("%v\t%.1f\t%.1f\t%.2f\t%s", rates, p99, its, p99/its, tail), nil
}
