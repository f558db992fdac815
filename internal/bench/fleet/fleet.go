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
	"time"

	"github.com/jackc/pgx/v5"

	"pgcarpool/internal/bench/load"
	"pgcarpool/internal/bench/probe"
	"pgcarpool/internal/bench/record"
	"pgcarpool/internal/bench/scenario"
	"pgcarpool/internal/bench/workload"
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
	case time.Until(p.start()) < 0:
		return nil, fmt.Errorf("the start time passed %v ago", time.Since(p.start()).Round(time.Millisecond))
	}
	spec := p.Workload
	spec.Seed += uint64(p.StartAt) << 32 // so that runs on one table have different keys
	w, err := workload.New(spec)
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
	config := p.Load
	config.URL, config.Addrs, config.Machine, config.Machines = p.Database, p.Proxy, machine, p.Machines
	config.StartAt, config.Duration = p.start(), p.end().Sub(p.start())
	if err := load.Sleep(ctx, time.Until(p.start())-p.Lead+p.turn(machine, p.Lead/2)); err != nil {
		return err
	}
	run, err := load.Start(ctx, w, config)
	if err != nil {
		return err
	}
	run.Wait()
	// Closing connections costs the proxies time, so it waits until other machines have ended too.
	if err := load.Sleep(ctx, time.Until(p.end().Add(settle))); err != nil {
		run.Stop()
		return err
	}
	data, err := run.Stop().Encode()
	if err != nil {
		return err
	}
	return errors.Join(run.Err(), p.deliver(ctx, machine, data))
}

const (
	settle      = 500 * time.Millisecond // more than the machines' clocks should differ
	uploadsEach = 4 * time.Millisecond   // between machines' uploads, to spare the database's connections
)

// turn spreads the machines evenly over a length of time.
func (p *Plan) turn(machine int, length time.Duration) time.Duration {
	return length * time.Duration(machine) / time.Duration(p.loaded())
}

func (p *Plan) deliver(ctx context.Context, machine int, data []byte) (err error) {
	ctx, cancel := context.WithDeadline(ctx, p.end().Add(p.Patience))
	defer cancel()
	for pause := time.Duration(machine) * uploadsEach; load.Sleep(ctx, pause) == nil; pause = rand.N(2 * time.Second) {
		err = workload.WithConn(ctx, p.Database, func(conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, "INSERT INTO "+p.records()+" VALUES ($1, $2) ON CONFLICT DO NOTHING", machine, data)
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
	Keep       bool     `help:"Leave the table, for a run with --reuse."`
}

// Report makes the tables, watches the run, and audits all machines' records together.
func Report(ctx context.Context, p Plan, o Observer) (_ *scenario.Measurement, err error) {
	w, err := p.workload()
	if err != nil {
		return nil, err
	}
	if !o.Keep {
		defer func() { err = errors.Join(err, w.Drop(context.WithoutCancel(ctx), p.Database)) }()
	}
	if err := p.prepare(ctx, w); err != nil {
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
	m := &scenario.Measurement{Target: fmt.Sprintf("%d proxies, %d machines", len(p.Proxy), len(logs)), Offered: p.Load.Rate, Usage: usage, DatabaseCores: o.Cores}
	return m, m.Assess(ctx, p.Database, w, logs, p.Timing, nil)
}

func (p *Plan) prepare(ctx context.Context, w *workload.Workload) error {
	makeTables := w.Create
	if p.Reuse {
		makeTables = w.Reuse
	}
	if err := makeTables(ctx, p.Database); err != nil {
		return err
	}
	if err := workload.Exec(ctx, p.Database, "CREATE TABLE "+p.records()+" (machine int PRIMARY KEY, record bytea NOT NULL)"); err != nil {
		return err
	}
	if time.Until(p.start()) < 0 {
		return errors.New("that lasted past the start time")
	}
	return nil
}

// collect waits for the machines' records. The audit reports any that do not come.
func (p *Plan) collect(ctx context.Context) (logs []*record.Log, err error) {
	err = workload.WithConn(ctx, p.Database, func(conn *pgx.Conn) error {
		for arrived := 0; arrived < p.loaded() && time.Since(p.end()) < p.Patience; {
			if err := errors.Join(load.Sleep(ctx, 200*time.Millisecond), conn.QueryRow(ctx, "SELECT count(*) FROM "+p.records()).Scan(&arrived)); err != nil {
				return err
			}
		}
		rows, _ := conn.Query(ctx, "SELECT record FROM "+p.records()) // CollectRows reports the error
		logs, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (*record.Log, error) {
			return record.Decode(row.RawValues()[0])
		})
		return err
	})
	return logs, err
}
