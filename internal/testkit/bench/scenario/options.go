// Package scenario runs whole benchmarks: it sets up a cluster, measures the
// ceilings and the proxies on fresh tables, audits each run, and reports.
package scenario

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Timing is the length of a measurement.
type Timing struct {
	WarmUp   time.Duration `default:"2s" help:"Load before the measured time."`
	Duration time.Duration `default:"10s" help:"Measured time."`
	Every    time.Duration `help:"Also report throughput, latency and proxy memory for each interval of this length."`

	limit time.Duration // if not zero, a fixed rate ends early once its p99 is sure to exceed this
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
	Workload workload.Spec   `embed:"" group:"Workload" set:"selects=0.0075" set:"transactions=0.0025"` //nolint:staticcheck // kong takes a tag for each variable
	Load     load.Config     `embed:"" group:"Load"`
	Timing   Timing          `embed:"" group:"Load"`
	Cluster  cluster.Options `embed:"" group:"Local cluster"`
	Disturb  string          `group:"Load" default:"none" enum:"none,index,attach,literals" help:"Beside the load, build an index or attach a partition each second, or send 200 upserts a second with varying literals: ${enum}."`
	Event    string          `group:"Load" default:"none" enum:"none,kill,upgrade,restart,failover,stall-node,stall-primary,stall-standby,checkpoint,migrate,analyze" help:"A quarter into the measured time, kill the first proxy, upgrade all, restart the database, crash it and promote its standby, stop a machine for 2 s, have the database make a checkpoint, or alter or analyze each table in turn: ${enum}."`
	Server   string          `group:"Local cluster" default:"8-cores" enum:"8-cores,2-cores,slow-commit,disk" help:"The kind of primary: ${enum}."`

	Database  string   `group:"Given addresses" help:"URL of a database to use instead of a local cluster." placeholder:"URL"`
	Proxy     []string `group:"Given addresses" help:"Proxies in front of that database." placeholder:"HOST:PORT"`
	Metrics   []string `group:"Given addresses" help:"Those proxies' HTTP addresses." placeholder:"HOST:PORT"`
	PgBouncer []string `group:"Given addresses" name:"pgbouncer" help:"Poolers to compare with, in front of the given database or of --pg-port." placeholder:"HOST:PORT"`

	Ceiling    bool          `group:"Measurements" default:"true" negatable:"" help:"Measure the ceilings. The unbatched one is the best of several counts of direct connections."`
	Direct     counts        `group:"Measurements" placeholder:"N,..." help:"Those counts; by default 4, 8 and 16 for each of the database's cores."`
	Bulk       bool          `group:"Measurements" default:"true" negatable:"" help:"With it, measure the bulk ceiling: batches of 500, at the best of several counts of connections."`
	Writers    counts        `group:"Measurements" placeholder:"N,..." help:"Those counts; by default from a quarter to 3 for each of the database's cores."`
	PacedBulk  int           `group:"Measurements" placeholder:"ROWS" help:"With --rate, also time ready-made batches of this size at that rate, with no proxy."`
	Saturate   bool          `group:"Measurements" help:"With --rate, also measure the closed loop."`
	Beside     string        `group:"Measurements" placeholder:"FORM[/MODE]" help:"Also measure this form and mode through the proxies."`
	CPUProfile string        `group:"Measurements" name:"cpu-profile" type:"path" help:"Write the first proxy's CPU profile of its last measurement to this file."`
	Search     time.Duration `group:"Measurements" help:"Find the highest fixed rate whose p99 is at most this for the whole --duration. It begins at --rate, or just under saturation." placeholder:"P99"`
	Step       time.Duration `group:"Measurements" default:"3s" help:"Measured time of each ceiling, step of a search, and point of a sweep."`
	Idle       int           `group:"Measurements" help:"Further connections, which insert one row and then sit idle during the run."`
	Storm      int           `group:"Measurements" help:"Further connections, which all log in at once when the measured time begins."`
	Surge      int           `group:"Measurements" help:"Further connections, which flood another table for the first eighth of the measured time, sit idle for a third, and leave."`
}

func (o *Options) check() error {
	if _, err := workload.New(o.Workload); err != nil {
		return err
	}
	switch {
	case o.Step <= 0 || o.Search < 0 || o.Idle < 0 || o.Storm < 0 || o.Surge < 0:
		return errors.New("--step must be positive, and --search, --idle, --storm and --surge not negative")
	case o.PacedBulk < 0 || o.PacedBulk > 0 && o.Load.Rate == 0:
		return errors.New("--paced-bulk needs a positive number of rows, and --rate")
	case o.Beside != "" && o.Workload.Prefill > 0:
		return errors.New("--beside cannot be combined with prefilled tables")
	case o.Storm+o.Surge > 0 && (min(o.Storm, o.Surge) > 0 || o.Idle > 0 || o.Search > 0 || o.Saturate):
		return errors.New("--storm and --surge cannot be combined with each other, --idle, --search or --saturate")
	case o.Database == "" && len(o.Proxy)+len(o.Metrics) > 0:
		return errors.New("--proxy and --metrics need --database")
	case o.Database == "" && len(o.PgBouncer) > 0 && o.Cluster.PGPort == 0:
		return errors.New("--pgbouncer needs --pg-port or --database, so that the pooler can find the database")
	case (o.Event == "stall-standby" || o.Event == "failover") && !o.Cluster.Standby:
		return fmt.Errorf("--event %s needs --standby", o.Event)
	case o.Event == "failover" && (o.Ceiling || len(o.rates()) != 1 || o.Search > 0 || o.Cluster.RoundTrip > 0 || o.Cluster.StallEvery > 0):
		return errors.New("--event failover needs --no-ceiling and a single measurement, with no --round-trip or --stall-every")
	case o.Event == "kill" && o.Cluster.Proxies < 2:
		return errors.New("--event kill needs two proxies or more")
	case o.Database != "" && (o.Cluster.Standby || events[o.Event] != nil):
		return errors.New("--standby and --event need a local cluster")
	case o.Database != "" && (o.Cluster.RoundTrip > 0 || o.Cluster.StallEvery > 0 || o.Cluster.TLS || o.Cluster.SCRAM || len(o.Cluster.PGSetting) > 0 || o.Cluster.Unmerged):
		return errors.New("--round-trip, --stall-every, --tls, --scram, --pg-setting, --server and --unmerged need a local cluster")
	}
	return o.Timing.Check()
}

// longestBeforeSearch bounds the closed loop from which a search begins.
const longestBeforeSearch = 10 * time.Second

// rates returns the rates to measure before any search. Zero is the closed loop.
func (o *Options) rates() []float64 {
	var rates []float64
	if o.Load.Rate == 0 || o.Saturate {
		rates = append(rates, 0)
	}
	if o.Load.Rate != 0 && o.Search == 0 {
		rates = append(rates, o.Load.Rate)
	}
	return rates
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
