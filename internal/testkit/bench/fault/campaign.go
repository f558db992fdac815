// Package fault injects faults into a cluster under load, records what every
// client sent and got, and checks that record against the promises.
//
// A campaign is a series of rounds. Each round starts a primary, a synchronous
// standby and some nodes, runs one form of insert, and deals a shuffled deck of
// faults, one at a time. Package audit then judges the rows, and this package
// judges the failures: a client may be left uncertain, or be refused, only for
// a reason that the faults explain.
package fault

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// Config describes a campaign. It ends after the first round that leaves all
// of Faults, Rows and Duration reached.
type Config struct {
	Faults   int           `default:"1" help:"Least number of faults to inject."`
	Rows     int64         `default:"0" help:"Least number of rows to have acknowledged."`
	Duration time.Duration `default:"0s" help:"Least time to run."`

	Forms   []string `default:"nokey,counter,returning,upsert,nothing,uuid7,computed,audited,notifying,appended,looked-up,tallied,increment,heartbeat,with,three-rows,outbox" help:"Forms of insert, one a round in turn."`
	Modes   []string `default:"prepared,literal,unnamed" help:"Protocol modes, one a round in turn."`
	Clients int      `default:"4000" help:"Client connections."`
	Rate    float64  `default:"0" help:"Rows a second from all clients together; 0 sends each as soon as the last is answered."`

	Sizes  workload.Sizes  `embed:""`
	Spread workload.Spread `embed:"" set:"tables=2"`

	Repeats int           `default:"3" help:"How often a round has each brief fault. It has each of the others once."`
	Only    string        `placeholder:"FAULT" help:"Inject only this fault, named as in the report."`
	Outage  time.Duration `default:"12s" help:"Length of a long pause or partition. The default outlasts the nodes' time limits."`
	Seed    uint64        `default:"1" help:"Seed of the rows, and of the order and length of faults."`

	Binary    string   `type:"path" help:"The proxy to run; by default the pgcarpool beside this program."`
	Proxies   int      `default:"3" help:"Nodes to start."`
	ProxyFlag []string `sep:"none" placeholder:"ARG" help:"A further argument for each node; may be repeated."`
	Dir       string   `type:"path" help:"Where the databases' files go; by default the temporary directory."`
	FillDisk  bool     `help:"Add a fault that fills the file system mounted at --dir. Nothing else may be using it."`

	Install  localpg.Install `kong:"-"` // zero means the newest
	ProxyLog io.Writer       `kong:"-"` // nil discards
}

func (c *Config) check() error {
	switch {
	case len(c.Forms) == 0 || len(c.Modes) == 0:
		return errors.New("give at least one form and one mode")
	case c.Proxies < 2 || c.Repeats < 1 || c.Outage <= 0:
		return errors.New("a campaign needs two proxies or more, and positive --repeats and --outage")
	case len((&site{config: c, random: rand.New(rand.NewPCG(0, 0))}).shuffle()) == 0:
		return fmt.Errorf("no fault is called %q", c.Only)
	case c.FillDisk:
		return checkOwnFileSystem(c.Dir)
	}
	return nil
}

// Run runs a campaign and writes a line to progress after each round. It stops
// early at a round that breaks a promise; the error is for a campaign that could
// not go on, which includes a cluster that did not recover from a fault.
func Run(ctx context.Context, c Config, progress io.Writer) (*Result, error) {
	if err := c.check(); err != nil {
		return newResult(), err
	}
	return campaign(&c, progress, 1, func(r round) (*Result, error) {
		s := &site{config: &c, footing: drawFooting(r)}
		fmt.Fprintf(progress, "upstream-fenced is %t, and track_commit_timestamp %t\n", s.fenced, s.tracks)
		result, err := s.play(ctx, r)
		return result, errors.Join(err, s.stop())
	})
}

// round is one load, and one deck of faults.
type round struct {
	form, mode string
	seed       uint64
}

func campaign(c *Config, progress io.Writer, leastRounds int, play func(round) (*Result, error)) (*Result, error) {
	total, start := newResult(), time.Now()
	for n := 0; ; n++ {
		r := round{c.Forms[n%len(c.Forms)], c.Modes[n%len(c.Modes)], c.Seed<<16 + uint64(n)}
		result, err := play(r)
		if err != nil {
			return total, fmt.Errorf("round %d (%s, %s): %w", n+1, r.form, r.mode, err)
		}
		total.add(result)
		elapsed := time.Since(start)
		fmt.Fprintf(progress, "%6s round %d (%s, %s): %s\n", elapsed.Round(time.Second), n+1, r.form, r.mode, result.Summary())
		if !total.Clean() || (n+1 >= leastRounds && total.Faults() >= c.Faults && total.Audit.Acked >= c.Rows && elapsed >= c.Duration) {
			return total, nil
		}
	}
}

// newWorkload mixes in every kind of traffic that a promise is about.
func newWorkload(c *Config, form string, seed uint64) (*workload.Workload, error) {
	spec := workload.Defaults()
	spec.Form, spec.Clients, spec.Seed, spec.Sizes, spec.Spread = form, c.Clients, seed, c.Sizes, c.Spread
	spec.Bad, spec.Contested, spec.Transactions, spec.ReadBack = 0.01, 0.001, 0.001, 0.002
	spec.Queue = max(spec.Queue, int(c.Rate*longRound.Seconds()))
	return workload.New(spec)
}

// longRound is how long a queue lasts at a fixed rate.
const longRound = 3 * time.Minute

// clientTimeout outlasts a round, so that a client that a node never answers is still waiting at its end.
const clientTimeout = time.Hour

// play runs a round. It leaves the nodes running, but cut off from the servers.
func (s *site) play(ctx context.Context, r round) (*Result, error) {
	w, err := newWorkload(s.config, r.form, r.seed)
	if err != nil {
		return nil, err
	}
	s.round, s.random, s.witness = r.seed, rand.New(rand.NewPCG(r.seed, 0)), &witness{}
	if err := s.start(ctx); err != nil {
		return nil, err
	}
	if err := w.Create(ctx, s.primary.URL); err != nil {
		return nil, err
	}
	run, err := load.Start(ctx, w, load.Config{
		URL: url(s.primary.Addr), Addrs: s.addrs(), Rate: s.config.Rate, Mode: r.mode, Timeout: clientTimeout,
	})
	if err != nil {
		return nil, err
	}
	events, err := s.deal(ctx, run)
	if err != nil {
		err = fmt.Errorf("%w%s", err, s.state(ctx))
		s.killNodes() // or the clients might wait out their timeout
	}
	log, hung := s.stopLoad(run)
	if err = errors.Join(err, hung, s.quiesce(ctx)); err != nil {
		return nil, err
	}

	result := judge(w, log, events, s.witness.lastSent(), s.witness.passed)
	if result.Audit, err = audit.Check(ctx, s.primary.URL, w, log); err != nil {
		return nil, err
	}
	return result, nil
}
