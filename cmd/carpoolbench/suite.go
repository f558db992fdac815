package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
)

type suiteCmd struct {
	Scenarios []string `arg:"" optional:"" sep:"none" help:"Scenarios or groups, each perhaps with flags of its own, as in 'fixed --rate 100000'. With none, lists them."`
	With      string   `help:"Flags of the run command for every scenario, as in --with='--duration 70s'." placeholder:"FLAGS"`
	Ratios    bool     `help:"Give only each rate, its p99, and its ratios to the others."`
	Costs     bool     `help:"Add the database's wait events and the proxies' allocations to each line."`
}

func (c *suiteCmd) Run(ctx context.Context) error {
	if len(c.Scenarios) == 0 {
		for _, n := range scenario.Catalog() {
			fmt.Printf("%-15s %-17s %s\n", n.Group, n.Name, strings.TrimSpace(n.Flags))
		}
		return nil
	}
	names, options, err := c.choose()
	if err != nil {
		return err
	}
	var lines []string
	var failure error
	for i := 0; i < len(names) && ctx.Err() == nil; i++ {
		fmt.Fprintln(os.Stderr, "==", names[i])
		line, ok := c.runOne(ctx, options[i])
		if !ok {
			failure = errors.New("a scenario failed")
		}
		lines = append(lines, names[i]+": "+line)
	}
	fmt.Println(strings.Join(lines, "\n"))
	return failure
}

// choose reads every scenario's flags, so that a mistake shows before anything runs.
func (c *suiteCmd) choose() (names []string, options []scenario.Options, err error) {
	for _, choice := range c.Scenarios {
		chosen, err := scenario.Choose(choice, c.With)
		if err != nil {
			return nil, nil, err
		}
		for _, n := range chosen {
			o, err := scenario.Parse(n.Flags)
			if err != nil {
				return nil, nil, fmt.Errorf("%s: %w", n.Name, err)
			}
			names, options = append(names, n.Name), append(options, o)
		}
	}
	return names, options, nil
}

func (c *suiteCmd) runOne(ctx context.Context, o scenario.Options) (line string, ok bool) {
	result, err := scenario.Run(ctx, o, os.Stderr)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return fmt.Sprintf("ERROR %.160s", strings.Join(strings.Fields(err.Error()), " ")), false
	}
	line = result.String()
	if c.Ratios && result.Main() != nil {
		line = result.Ratios()
	}
	if c.Costs && result.Main() != nil {
		line += " " + result.Main().Costs()
	}
	return line, result.Audit.Clean()
}
