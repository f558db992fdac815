package advice

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/apps"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/pgbench"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workers"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// Options are those of all loads.
type Options struct {
	Clients  int             `default:"600" help:"Connections to the node."`
	Direct   int             `default:"24" help:"Direct connections."`
	WarmUp   time.Duration   `default:"4s" help:"Time before a node is measured."`
	Duration time.Duration   `default:"2s" help:"Length of each measurement."`
	Cluster  cluster.Options `kong:"-"`
}

// Drawn are the kinds of load that take a seed, as in "api:7".
var Drawn = []string{"drawn", "history", "application", "workers", "prepared", "unnamed", "simple", "api", "orm", "gateway"}

// Fixed are loads that each bring out one or two prices.
var Fixed = []string{
	"pgbench:insert", "pgbench:tpcb", "pgbench:call", "pgbench:set", "pgbench:function",
	"run:--form=plain --mode=prepared", "run:--mode=simple", "run:--form=upsert", "run:--form=heartbeat", "run:--form=three-rows",
	"run:--form=computed", "run:--form=audited", "run:--form=touched", "run:--form=wide", "run:--payload=2000",
	"run:--tables=50", "run:--roles=12 --rights=writer", "run:--transactions=0.3", "run:--selects=0.5",
}

var scripts = append([]pgbench.Load{
	pgbench.Script("set", "\\set a random(1, 100000)\n\\set m random(1, 9)\nSET lock_timeout = :m;\nSELECT abalance FROM pgbench_accounts WHERE aid = :a;\n"),
	pgbench.Script("function", "\\set a random(1, 100000)\nBEGIN;\nSELECT step(:a);\nCOMMIT;\n"),
}, pgbench.Loads...)

// result has a request's CPU on the server in any one unit.
type result struct{ rate, cpu float64 }

// site is a server and a node, with one load's tables.
type site struct {
	admin, client string // URLs of one database, as a superuser and as the load's role
	run           func(ctx context.Context, proxied bool, warmUp, duration time.Duration) (result, error)
	stop          func() error
}

func open(ctx context.Context, name string, o Options) (*site, error) {
	o.Cluster.Proxies, o.Cluster.PGSetting = 1, maps.Collect(maps.All(o.Cluster.PGSetting))
	o.Cluster.PGSetting["shared_preload_libraries"] = "pg_stat_statements"
	kind, choice, _ := strings.Cut(name, ":")
	switch kind {
	case "run":
		return openScenario(ctx, choice, o)
	case "drawn", "history", "application":
		return openScenario(ctx, "--form="+kind+" --seed="+choice, o)
	}
	local, err := cluster.Start(ctx, o.Cluster)
	if err != nil {
		return nil, err
	}
	s := &site{admin: local.URL, client: local.URL, stop: local.Stop}
	switch seed, notSeed := strconv.ParseUint(choice, 10, 64); {
	case kind == "pgbench":
		err = s.withPgbench(ctx, local, choice, o)
	case notSeed != nil || !slices.Contains(Drawn, kind):
		err = errors.New("there is no such load")
	case kind == "workers":
		s.withWorkers(local, seed, o)
	default:
		err = s.withApp(ctx, local, kind, seed, o)
	}
	if err != nil {
		return nil, errors.Join(err, local.Stop())
	}
	return s, nil
}

func (o Options) clients(proxied bool) int {
	if proxied {
		return o.Clients
	}
	return o.Direct
}

func address(local *cluster.Cluster, proxied bool) string {
	if proxied {
		return local.Proxies[0].Addr
	}
	return local.Direct
}

// enter moves to the database that has a role's name.
func (s *site) enter(role string) error {
	u, err := url.Parse(s.admin)
	if err != nil {
		return err
	}
	u.Path = role
	s.admin, u.User = u.String(), url.User(role)
	s.client = u.String()
	return nil
}

func openScenario(ctx context.Context, flags string, o Options) (*site, error) {
	options, err := scenario.Parse("--bad=0.001 " + flags)
	if err != nil {
		return nil, err
	}
	options.Cluster = o.Cluster
	b, err := scenario.Open(ctx, options, io.Discard)
	if err != nil {
		return nil, err
	}
	return &site{admin: b.URL(), client: b.URL(), stop: b.Close, run: func(ctx context.Context, proxied bool, warmUp, duration time.Duration) (result, error) {
		target := b.Direct
		if proxied {
			target = b.Proxies
		}
		m, err := b.Measure(ctx, target, o.clients(proxied), 0, scenario.Timing{WarmUp: warmUp, Duration: duration})
		if err != nil || !m.Audit.Clean() {
			return result{}, errors.Join(err, errors.New("no clean run"))
		}
		return result{m.Summary.Rate(), m.PerRow(m.Usage.DatabaseCPU)}, nil
	}}, nil
}

func (s *site) withWorkers(local *cluster.Cluster, seed uint64, o Options) {
	s.run = func(ctx context.Context, proxied bool, warmUp, duration time.Duration) (result, error) {
		m, err := workers.Measure(ctx, workers.Config{
			Mix: workers.Draw(seed), Probe: probe.Probe{URL: local.URL, Postmaster: local.Database.PID()}, Addrs: []string{address(local, proxied)},
			Workers: o.clients(proxied), Tasks: 100_000, WarmUp: warmUp, Duration: duration,
		})
		if err != nil || !m.Audit.Clean() {
			return result{}, errors.Join(err, errors.New("no clean run"))
		}
		return result{m.Statements, m.Usage.DatabaseCPU.Seconds() / m.Statements}, nil
	}
}

func (s *site) withApp(ctx context.Context, local *cluster.Cluster, kind string, seed uint64, o Options) error {
	app, err := apps.Draw(kind, seed)
	if err != nil {
		return err
	}
	db, err := apps.Create(ctx, local.Database.Addr, localpg.Superuser, 20_000)
	s.run = func(ctx context.Context, proxied bool, warmUp, duration time.Duration) (result, error) {
		m, err := db.Measure(ctx, apps.Run{
			App: app, Addr: address(local, proxied), Clients: o.clients(proxied), WarmUp: warmUp, Duration: duration, Postmaster: local.Database.PID(),
		})
		return result{m.Rate, m.Database.Seconds()}, err
	}
	return errors.Join(err, s.enter(apps.Role), workload.Exec(ctx, local.URL, "GRANT pg_read_all_stats TO "+apps.Role))
}

func (s *site) withPgbench(ctx context.Context, local *cluster.Cluster, name string, o Options) error {
	i := slices.IndexFunc(scripts, func(l pgbench.Load) bool { return l.Name == name })
	if i < 0 {
		return fmt.Errorf("pgbench has no load %q", name)
	}
	b, err := pgbench.Open(ctx, local, 10)
	s.run = func(ctx context.Context, proxied bool, warmUp, duration time.Duration) (result, error) {
		seconds := func(d time.Duration) int { return max(1, int(d.Seconds())) }
		m, err := b.Measure(ctx, scripts[i], pgbench.Target{Addr: address(local, proxied), Clients: o.clients(proxied)}, seconds(warmUp), seconds(duration))
		return result{m.Rate, m.Database.Seconds()}, err
	}
	return errors.Join(err, s.enter(pgbench.Role))
}
