// Package scenario runs whole benchmarks: it sets up a cluster, measures the
// ceilings and the proxies on fresh tables, audits each run, and reports.
package scenario

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"pgcarpool/internal/bench/cluster"
	"pgcarpool/internal/bench/load"
	"pgcarpool/internal/bench/workload"
)

// Timing is the length of a measurement.
type Timing struct {
	WarmUp   time.Duration `default:"2s" help:"Load before the measured time."`
	Duration time.Duration `default:"10s" help:"Measured time."`
	Every    time.Duration `help:"Also report throughput, latency and proxy memory for each interval of this length."`
}

// Check reports lengths that make no sense.
func (t Timing) Check() error {
	if t.WarmUp < 0 || t.Duration <= 0 || t.Every < 0 || (t.Every > 0 && t.Duration/t.Every > 10_000) {
		return errors.New("--duration must be positive, --warm-up not negative, and --every give 10,000 intervals at most")
	}
	return nil
}

// Options describe a scenario.
type Options struct {
	Workload workload.Spec   `embed:"" group:"Workload"`
	Load     load.Config     `embed:"" group:"Load"`
	Timing   Timing          `embed:"" group:"Load"`
	Cluster  cluster.Options `embed:"" group:"Local cluster"`

	Database  string   `group:"Given addresses" help:"URL of a database to use instead of a local cluster." placeholder:"URL"`
	Proxy     []string `group:"Given addresses" help:"Proxies in front of that database." placeholder:"HOST:PORT"`
	Metrics   []string `group:"Given addresses" help:"Those proxies' HTTP addresses." placeholder:"HOST:PORT"`
	PgBouncer []string `group:"Given addresses" name:"pgbouncer" help:"Poolers to compare with, in front of the given database or of --pg-port." placeholder:"HOST:PORT"`

	Ceiling bool          `group:"Measurements" default:"true" negatable:"" help:"Measure the unbatched ceiling: the best of several counts of direct connections."`
	Direct  counts        `group:"Measurements" placeholder:"N,..." help:"Those counts; by default 4, 8 and 16 for each of the database's cores."`
	Bulk    bool          `group:"Measurements" help:"Measure the bulk ceiling: binary COPY, 500 rows at a time."`
	Search  time.Duration `group:"Measurements" help:"Find the highest fixed rate whose p99 is at most this." placeholder:"P99"`
	Step    time.Duration `group:"Measurements" default:"4s" help:"Measured time of each ceiling, step of a search, and point of a sweep."`
	Idle    int           `group:"Measurements" help:"Further connections, which insert one row and then sit idle during the run."`
	Storm   int           `group:"Measurements" help:"Further connections, which all log in at once when the measured time begins."`
}

func (o *Options) check() error {
	if _, err := workload.New(o.Workload); err != nil {
		return err
	}
	switch {
	case o.Step <= 0 || o.Search < 0 || o.Idle < 0 || o.Storm < 0:
		return errors.New("--step must be positive, and --search, --idle and --storm not negative")
	case o.Search > 0 && o.Load.Rate > 0:
		return errors.New("--search picks its own rates: leave out --rate")
	case o.Storm > 0 && (o.Idle > 0 || o.Search > 0):
		return errors.New("--storm cannot be combined with --idle or --search")
	case o.Database == "" && len(o.Proxy)+len(o.Metrics) > 0:
		return errors.New("--proxy and --metrics need --database")
	case o.Database == "" && len(o.PgBouncer) > 0 && o.Cluster.PGPort == 0:
		return errors.New("--pgbouncer needs --pg-port or --database, so that the pooler can find the database")
	case o.Database != "" && (o.Cluster.RoundTrip > 0 || o.Cluster.StallEvery > 0 || o.Cluster.TLS || o.Cluster.SCRAM || len(o.Cluster.PGSetting) > 0):
		return errors.New("--round-trip, --stall-every, --tls, --scram and --pg-setting need a local cluster")
	}
	return o.Timing.Check()
}

// counts is a list that a repeated flag replaces; kong would add to a plain slice.
type counts []int

func (c *counts) UnmarshalText(text []byte) error {
	*c = nil
	for word := range strings.SplitSeq(string(text), ",") {
		n, err := strconv.Atoi(word)
		if err != nil || n < 1 {
			return fmt.Errorf("%q is not a positive number", word)
		}
		*c = append(*c, n)
	}
	return nil
}
