// Package fleet spreads one load over many machines.
//
// Every load machine runs Load with the same plan and its own number, and one
// more machine runs Report. They share nothing but the database and a start
// time: Report makes the tables, the others leave their records in a table when
// the load has ended, and Report merges and audits them.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Plan is what all machines must agree on.
type Plan struct {
	Workload workload.Spec   `embed:"" group:"Workload"`
	Load     load.Config     `embed:"" group:"Load"`
	Timing   scenario.Timing `embed:"" group:"Load"`

	Database string        `required:"" help:"URL of the database." placeholder:"URL"`
	Proxy    []string      `help:"The proxies; with none, clients connect to the database." placeholder:"HOST:PORT"`
	Machines int           `required:"" help:"The number of load machines."`
	StartAt  int64         `required:"" help:"When the load begins, in seconds since 1970. It also names the run." placeholder:"TIME"`
	Lead     time.Duration `default:"5s" help:"How long before the start the clients begin to connect."`
	Reuse    bool          `help:"Add to the table that an earlier run kept, instead of making a new one."`
	Echo     []string      `help:"On each proxy's machine, the address of fleet hop. The two hops are then timed by themselves after the load." placeholder:"HOST:PORT"`
	HopTime  time.Duration `default:"5s" help:"For how long."`
	Patience time.Duration `default:"1m" help:"How long after the load's end its records may take to arrive."`
}

func (p *Plan) start() time.Time { return time.Unix(p.StartAt, 0) }

func (p *Plan) end() time.Time { return p.start().Add(p.Timing.WarmUp + p.Timing.Duration) }

// loaded returns the number of machines that have a client.
func (p *Plan) loaded() int { return min(p.Machines, p.Workload.Clients) }

func (p *Plan) records() string { return fmt.Sprintf("%s.records_%d", p.Workload.Schema, p.StartAt) }

func (p *Plan) workload() (*workload.Workload, error) {
	switch {
	case p.Machines < 1:
		return nil, errors.New("--machines must be positive")
	case len(p.Echo) > 0 && (p.Load.Rate <= 0 || p.HopTime <= 0):
		return nil, errors.New("--echo needs a --rate and a positive --hop-time")
	case time.Until(p.start()) < 0:
		return nil, fmt.Errorf("the start time passed %v ago", time.Since(p.start()).Round(time.Millisecond))
	}
	w, err := workload.New(p.Workload)
	return w, errors.Join(err, p.Timing.Check())
}

// Load runs one machine's share of the clients, and leaves their record in the database.
func Load(ctx context.Context, p Plan, machine int) error {
	w, err := p.workload()
	switch {
	case err != nil:
		return err
	case machine < 0 || machine >= p.Machines:
		return fmt.Errorf("--machine must be from 0 to %d", p.Machines-1)
	case machine >= p.loaded():
		return nil
	}
	logs := map[part]*record.Log{}
	if logs[mainLoad], err = p.send(ctx, w, machine, p.Proxy, p.start(), p.end()); logs[mainLoad] == nil {
		return err
	}
	if len(p.Echo) > 0 {
		p.Load.Ramp = hopWarmUp / 2 // or the backlog of their first statements would count as the network's
		log, hopErr := p.send(ctx, w, machine, p.Echo, p.hopStart(), p.last())
		if err = errors.Join(err, hopErr); log != nil {
			logs[clientHop] = log
		}
	}
	return errors.Join(err, p.deliver(ctx, machine, logs))
}

// part is what a record is of.
type part string

const (
	mainLoad    part = "load"
	clientHop   part = "client hop"
	databaseHop part = "database hop"
)

// send runs a machine's clients from one time to another. It returns no record if they did not get that far.
func (p *Plan) send(ctx context.Context, w *workload.Workload, machine int, addrs []string, from, to time.Time) (*record.Log, error) {
	config := p.Load
	config.URL, config.Addrs, config.Machine, config.Machines = p.Database, addrs, machine, p.Machines
	config.StartAt, config.Duration = from, to.Sub(from)
	if err := load.Sleep(ctx, time.Until(from)-p.Lead+p.turn(machine, p.Lead/2)); err != nil {
		return nil, err
	}
	if p.Reuse {
		if err := p.readBase(ctx, w); err != nil {
			return nil, fmt.Errorf("ask where the keys begin: %w", err)
		}
	}
	var skew time.Duration // a failover leaves deliver only the successor's clock
	if err := workload.WithConn(ctx, p.Database, func(conn *pgx.Conn) (err error) {
		skew, err = load.Skew(ctx, conn)
		return err
	}); err != nil {
		return nil, fmt.Errorf("read the database's clock: %w", err)
	}
	run, err := load.Start(ctx, w, config)
	if err != nil {
		return nil, err
	}
	run.Wait()
	// Closing connections costs the proxies time, so it waits until other machines have ended too.
	if err := load.Sleep(ctx, time.Until(to.Add(settle))); err != nil {
		run.Stop()
		return nil, err
	}
	log := run.Stop()
	log.Skew = max(log.Skew, skew)
	return log, run.Err()
}

// readBase learns from Report where the keys of a run on kept tables begin.
func (p *Plan) readBase(ctx context.Context, w *workload.Workload) error {
	return workload.WithConn(ctx, p.Database, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "SELECT base FROM "+p.records()+"_base").Scan(&w.Base)
	})
}

const (
	settle      = 500 * time.Millisecond // more than the machines' clocks should differ
	uploadsEach = 4 * time.Millisecond   // between machines' uploads, to spare the database's connections
)

// turn spreads the machines evenly over a length of time.
func (p *Plan) turn(machine int, length time.Duration) time.Duration {
	return length * time.Duration(machine) / time.Duration(p.loaded())
}

func (p *Plan) deliver(ctx context.Context, machine int, logs map[part]*record.Log) (err error) {
	ctx, cancel := context.WithDeadline(ctx, p.last().Add(p.Patience))
	defer cancel()
	for pause := time.Duration(machine) * uploadsEach; load.Sleep(ctx, pause) == nil; pause = rand.N(2 * time.Second) {
		err = workload.WithConn(ctx, p.Database, func(conn *pgx.Conn) error {
			skew, err := load.Skew(ctx, conn)
			for of, log := range logs {
				var data []byte
				if log.Skew = max(log.Skew, skew); err == nil {
					data, err = log.Encode()
				}
				if err == nil {
					_, err = conn.Exec(ctx, "INSERT INTO "+p.records()+" VALUES ($1, $2, $3) ON CONFLICT DO NOTHING", of, machine, data)
				}
			}
			return err
		})
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("deliver the record: %w", errors.Join(err, ctx.Err()))
}

// Observer says what the reporting machine can see.
type Observer struct {
	Metrics    []string `help:"The proxies' HTTP addresses." placeholder:"HOST:PORT"`
	Postmaster int      `help:"The database's process ID, if it runs on this machine." placeholder:"PID"`
	Cores      int      `default:"8" help:"The database's cores."`
	Victim     string   `help:"The one of the proxies that you will kill, pause or cut off. The others' clients are then also reported by themselves." placeholder:"HOST:PORT"`
	Keep       bool     `help:"Leave the table, for a run with --reuse."`
}

// Report makes the tables, watches the run, and audits all machines' records together.
// If only records of the hops are missing, it returns both a result and an error.
func Report(ctx context.Context, p Plan, o Observer) (_ *Result, err error) {
	w, err := p.workload()
	if err != nil {
		return nil, err
	}
	if o.Victim != "" && !slices.Contains(p.Proxy, o.Victim) {
		return nil, errors.New("--victim must be one of the --proxy addresses")
	}
	if !o.Keep {
		defer func() { err = errors.Join(err, w.Drop(context.WithoutCancel(ctx), p.Database)) }()
	}
	makeTables := w.Create
	if p.Reuse {
		makeTables = w.Reuse
	}
	if err := makeTables(ctx, p.Database); err != nil {
		return nil, fmt.Errorf("prepare the tables: %w", err)
	}
	return p.observe(ctx, w, o)
}

// observe is Report once the workload has its tables.
func (p *Plan) observe(ctx context.Context, w *workload.Workload, o Observer) (*Result, error) {
	if err := p.prepareRecords(ctx, w); err != nil {
		return nil, fmt.Errorf("prepare the tables: %w", err)
	}
	watcher := probe.Probe{URL: p.Database, Postmaster: o.Postmaster, Metrics: o.Metrics}
	usage, err := watcher.Watch(ctx, p.start().Add(p.Timing.WarmUp), p.Timing.Duration, p.Timing.Every)
	if err != nil {
		return nil, err
	}
	usage.OwnCPU = 0 // the load ran elsewhere
	logs, err := p.collect(ctx)
	if err != nil {
		return nil, err
	}
	m := &scenario.Measurement{Target: fmt.Sprintf("%d proxies, %d machines", len(p.Proxy), len(logs[mainLoad])), Offered: p.Load.Rate, Usage: usage, DatabaseCores: o.Cores}
	if err := m.Assess(ctx, p.Database, w, logs[mainLoad], p.Timing, nil); err != nil {
		return nil, err
	}
	r := &Result{Measurement: m, Nodes: byNode(logs[mainLoad], len(p.Proxy), p.Timing)}
	r.Logins, r.Replies = phases(logs[mainLoad])
	r.Tail = tailOf(logs[mainLoad], p.Timing, m.Summary.Latency(99), scenario.OtherWork(w))
	if victim := slices.Index(p.Proxy, o.Victim); victim >= 0 {
		r.Bystanders = bystanders(logs[mainLoad], victim, p.Timing)
	}
	return r, p.summarizeHops(r, logs)
}

func (p *Plan) prepareRecords(ctx context.Context, w *workload.Workload) error {
	if err := workload.Exec(ctx, p.Database, "CREATE TABLE "+p.records()+" (part text, machine int, record bytea NOT NULL, PRIMARY KEY (part, machine))",
		fmt.Sprintf("CREATE TABLE %s_base AS SELECT %d AS base", p.records(), w.Base)); err != nil {
		return err
	}
	if time.Until(p.start()) < 0 {
		return errors.New("that lasted past the start time")
	}
	return nil
}

// collect waits for the machines' records. The audit reports any that do not come.
func (p *Plan) collect(ctx context.Context) (map[part][]*record.Log, error) {
	expected := p.loaded()
	if len(p.Echo) > 0 {
		expected += p.loaded() + len(p.Echo)
	}
	for {
		logs, err := p.readRecords(ctx, expected)
		if logs != nil || time.Since(p.last()) >= p.Patience && err != nil { // until then, the database may be restarting
			return logs, err
		}
		if err := load.Sleep(ctx, 200*time.Millisecond); err != nil {
			return nil, err
		}
	}
}

// readRecords returns none while some are missing and may yet come.
func (p *Plan) readRecords(ctx context.Context, expected int) (all map[part][]*record.Log, err error) {
	err = workload.WithConn(ctx, p.Database, func(conn *pgx.Conn) error {
		var arrived int
		err := conn.QueryRow(ctx, "SELECT count(*) FROM "+p.records()).Scan(&arrived)
		if err != nil || arrived < expected && time.Since(p.last()) < p.Patience {
			return err
		}
		logs := map[part][]*record.Log{}
		var of part
		var data []byte
		rows, _ := conn.Query(ctx, "SELECT part, record FROM "+p.records()) // ForEachRow reports the error
		if _, err = pgx.ForEachRow(rows, []any{&of, &data}, func() error {
			log, err := record.Decode(data)
			logs[of] = append(logs[of], log)
			return err
		}); err == nil {
			all = logs
		}
		return err
	})
	return all, err
}
