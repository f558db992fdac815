package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"text/tabwriter"
	"time"

	"github.com/mattn/go-isatty"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
)

type demoCmd struct {
	Binary string `type:"path" help:"The proxy to run; by default the pgcarpool beside this program."`
}

// designRate is the peak of the application that pgcarpool was designed for.
const designRate = 70_000

func (c *demoCmd) Run(ctx context.Context) (err error) {
	clients := min(4000, 500*runtime.NumCPU())
	options, err := scenario.Parse(fmt.Sprintf("--no-bulk --clients %d --warm-up 1s --duration 6s --step 2s", clients))
	if err != nil {
		return err
	}
	options.Cluster.Binary, options.Cluster.ProxyLog = c.Binary, io.Discard
	fmt.Println("Starting a database and three proxies.")
	bench, err := scenario.Open(ctx, options, io.Discard)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, bench.Close()) }()
	fmt.Printf("%v.\nEach client sends one INSERT .. RETURNING id at a time; 1%% of the rows are bad.\n\n", bench)
	if isatty.IsTerminal(os.Stdout.Fd()) {
		bench.Progress = showProgress
	}

	flatOut, err := bench.Measure(ctx, bench.Proxies, clients, 0, options.Timing)
	if err != nil {
		return err
	}
	paced, err := bench.Measure(ctx, bench.Proxies, clients, min(designRate, flatOut.Summary.Rate()/2), options.Timing)
	if err != nil {
		return err
	}
	ceilings, err := bench.Ceilings(ctx, flatOut.Audit.Stored)
	if err != nil {
		return err
	}
	direct := ceilings.Direct

	if bench.Progress != nil {
		fmt.Print(clearLine)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 3, ' ', 0)
	fmt.Fprint(table, "\tclients\trows/s\tagainst direct\tp99, ms\trows a commit\n")
	labels := []string{"direct, best pool size", "pgcarpool, flat out", "pgcarpool, fixed rate"}
	for i, m := range []*scenario.Measurement{direct, flatOut, paced} {
		fmt.Fprintf(table, "%s\t%d\t%.0f\t%.1fx\t%s\t%.0f\n", labels[i], m.Clients, m.Summary.Rate(),
			m.Summary.Rate()/direct.Summary.Rate(), scenario.Milliseconds(m.Summary.Latency(99)), max(1, m.Usage.Proxies.Batch()))
	}
	fmt.Fprintf(table, "\nAudit %v\n", &bench.Audit)
	return errors.Join(table.Flush(), verdict(&bench.Audit))
}

const clearLine = "\r\x1b[K"

// showProgress rewrites the terminal's last line.
func showProgress(target string, answered int64, passed time.Duration) {
	fmt.Printf("%s  %-10s %9d answered, %6s a second ", clearLine, target, answered, scenario.Thousands(float64(answered)/passed.Seconds()))
}
