package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Target is something that clients connect to.
type Target struct {
	Name    string
	Addrs   []string
	Metrics []string
}

// Bench is a database and the targets in front of it, ready for measurements.
type Bench struct {
	Direct, Proxies, Unmerged, PgBouncer Target

	// Audit adds up the audits of all measurements.
	Audit audit.Report

	// Progress, if set, is called about twice a second while a load runs.
	Progress func(target string, answered int64, passed time.Duration)

	options  Options
	log      io.Writer        // gets a line for each measurement
	cluster  *cluster.Cluster // nil with given addresses
	url      string
	cores    int                // the database's
	runs     int                // each has a schema of its own, unless the tables are kept
	keeping  bool               // runs share their tables
	kept     *workload.Workload // owns those tables, once they are made
	atWindow func()             // if set, runs in a goroutine of its own when a measured time begins
}

// Open starts a local cluster, unless the options give a database.
func Open(ctx context.Context, o Options, log io.Writer) (*Bench, error) {
	o = o.onServer()
	if err := o.check(); err != nil {
		return nil, err
	}
	if o.CPUProfile != "" {
		o.Cluster.ProxyFlag = append(slices.Clone(o.Cluster.ProxyFlag), "--pprof")
	}
	b := &Bench{
		Direct:    Target{Name: "direct"},
		Proxies:   Target{Name: "pgcarpool", Addrs: o.Proxy, Metrics: o.Metrics},
		PgBouncer: Target{Name: "pgbouncer", Addrs: o.PgBouncer},
		options:   o, log: log, url: o.Database, cores: o.Cluster.Cores, keeping: o.Workload.Prefill > 0,
	}
	if o.Database != "" {
		return b, nil
	}
	o.Cluster.LongestLoad = o.Timing.WarmUp + max(o.Timing.Duration, o.Step)
	o.Cluster.FailsOver = o.Event == "failover"
	c, err := cluster.Start(ctx, o.Cluster)
	if err != nil {
		return nil, err
	}
	b.cluster, b.url, b.cores, b.Direct.Addrs = c, c.URL, c.Layout.Database.Cores(), []string{c.Direct}
	b.Proxies, b.Unmerged = targetOf(b.Proxies.Name, c.Proxies), targetOf("unmerged", c.Unmerged)
	return b, nil
}

func targetOf(name string, proxies []*cluster.Proxy) Target {
	t := Target{Name: name}
	for _, proxy := range proxies {
		t.Addrs, t.Metrics = append(t.Addrs, proxy.Addr), append(t.Metrics, proxy.HTTP)
	}
	return t
}

// Close removes all that the bench made.
func (b *Bench) Close() error {
	switch {
	case b.cluster != nil:
		return b.cluster.Stop()
	case b.kept != nil:
		return b.kept.Drop(context.Background(), b.url)
	}
	return nil
}

func (b *Bench) String() string {
	if b.cluster == nil {
		return fmt.Sprintf("a given database and %d proxies", len(b.Proxies.Addrs))
	}
	return b.cluster.String()
}

func (b *Bench) probe(t Target) *probe.Probe {
	p := &probe.Probe{URL: b.url, Metrics: t.Metrics}
	if b.options.Event == "failover" {
		p.Postmaster = b.cluster.Standby.PID()
	} else if b.cluster != nil {
		p.Postmaster = b.cluster.Database.PID()
	}
	return p
}

// keepTables has the runs in f share their tables.
func (b *Bench) keepTables(ctx context.Context, f func() error) error {
	if b.keeping {
		return f()
	}
	b.keeping = true
	err := f()
	if b.kept != nil {
		err = errors.Join(err, b.kept.Drop(context.WithoutCancel(ctx), b.url))
	}
	b.keeping, b.kept = false, nil
	return err
}

// withTables runs f on fresh tables, or on the kept ones, just after a checkpoint.
func (b *Bench) withTables(ctx context.Context, clients int, f func(*workload.Workload) error) (err error) {
	if b.kept == nil {
		b.runs++
	}
	spec := b.options.Workload
	spec.Clients, spec.Schema = clients, fmt.Sprint(spec.Schema, b.runs)
	w, err := workload.New(spec)
	if err != nil {
		return err
	}
	switch {
	case !b.keeping:
		defer func() { err = errors.Join(err, w.Drop(context.WithoutCancel(ctx), b.url)) }()
		err = w.Create(ctx, b.url)
	case b.kept == nil:
		b.kept = w
		err = w.Create(ctx, b.url)
	default:
		err = w.Reuse(ctx, b.url)
	}
	if err == nil && b.cluster != nil {
		err = workload.Exec(ctx, b.url, "CHECKPOINT")
	}
	if err != nil {
		return fmt.Errorf("prepare the tables: %w", err)
	}
	runtime.GC() // of the last run's record, now and not during this run
	return f(w)
}

// Measure runs and audits one load. A rate of zero is a closed loop.
func (b *Bench) Measure(ctx context.Context, t Target, clients int, rate float64, timing Timing) (m *Measurement, err error) {
	config := b.options.Load
	config.URL, config.Addrs, config.Rate, config.Duration = b.url, t.Addrs, rate, timing.WarmUp+timing.Duration
	config.Slow = load.Slow{From: timing.WarmUp, Over: timing.limit}
	err = b.withTables(ctx, clients, func(w *workload.Workload) error {
		stalled, disturb := b.stallFlushes(), disturbances[b.options.Disturb]
		if err := workload.Exec(ctx, b.url, expand(disturb.setUp, w, 0)...); err != nil {
			return err
		}
		listener, err := audit.Listen(ctx, b.url, w)
		if err != nil {
			return err
		}
		run, err := load.Start(ctx, w, config)
		if err != nil {
			return err
		}
		if b.atWindow != nil {
			time.AfterFunc(timing.WarmUp, b.atWindow)
		}
		var beside errgroup.Group
		window := run.Began().Add(timing.WarmUp)
		if path := b.options.CPUProfile; path != "" && t.Name == b.Proxies.Name && len(t.Metrics) > 0 {
			beside.Go(func() error {
				return errors.Join(load.Sleep(ctx, time.Until(window)), probe.SaveProfile(ctx, t.Metrics[0], timing.Duration, path))
			})
		}
		for i := range disturb.connections {
			beside.Go(func() error { return disturb.run(ctx, b.url, t, w, i, window.Add(timing.Duration)) })
		}
		beside.Go(func() error { return b.causeEvent(ctx, w, window.Add(timing.Duration/4)) })
		stopProgress := b.showProgress(t.Name, run)
		watcher := b.probe(t)
		if timing.limit > 0 && !delaysRows(w) && stalled == nil && disturb.connections == 0 {
			watcher.Enough = func() bool { return float64(run.Slow()) > 0.0101*rate*timing.Duration.Seconds() }
		}
		usage, err := watcher.Watch(ctx, window, timing.Duration, timing.Every)
		log := run.Stop()
		stopProgress()
		if err := errors.Join(err, run.Err(), beside.Wait()); err != nil {
			return err
		}
		if b.cluster == nil {
			if err := workload.WithConn(ctx, b.url, func(conn *pgx.Conn) error {
				skew, err := load.Skew(ctx, conn)
				log.Skew += skew
				return err
			}); err != nil {
				return err
			}
		}
		m = &Measurement{Target: t.Name, Offered: rate, Usage: usage, DatabaseCores: b.cores, cutShort: usage.Window < timing.Duration}
		timing.Duration = usage.Window
		if err := m.Assess(ctx, b.url, w, []*record.Log{log}, timing, stalled); err != nil {
			return err
		}
		return listener.Check(ctx, m.Audit)
	})
	if err != nil {
		return nil, fmt.Errorf("%s with %d clients: %w", t.Name, clients, err)
	}
	b.Audit.Add(m.Audit)
	fmt.Fprint(b.log, m)
	return m, nil
}

func (b *Bench) showProgress(name string, run *load.Run) (stop func()) {
	if b.Progress == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for load.Sleep(ctx, 500*time.Millisecond) == nil {
			b.Progress(name, run.Answered(), time.Since(run.Began()))
		}
	}()
	return func() {
		cancel()
		<-done
	}
}
