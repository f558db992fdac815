package workers

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Config is one measurement. It replaces the tables task, history and outcome of the probe's database.
type Config struct {
	Mix              Mix
	Probe            probe.Probe
	Addrs            []string // to which the workers connect in turn
	Workers, Tasks   int
	WarmUp, Duration time.Duration
}

// Measurement is what the workers did in the measured time, and the audit of all that they did.
type Measurement struct {
	Tasks, Statements float64 // a second
	P50, P99          time.Duration
	Usage             *probe.Usage
	Audit             *Audit
}

const (
	loginsAtOnce = 32
	// lastAnswer is how long the workers get to finish their last tasks.
	lastAnswer = time.Minute
)

// Measure runs the application on new tables.
func Measure(ctx context.Context, c Config) (*Measurement, error) {
	workers, usage, err := c.run(ctx)
	if err != nil {
		return nil, err
	}
	m := &Measurement{Usage: usage}
	var latencies []time.Duration
	for _, w := range workers {
		m.Tasks, latencies = m.Tasks+float64(w.finished)/c.Duration.Seconds(), append(latencies, w.latencies...)
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		m.Statements, m.P50, m.P99 = float64(len(latencies))/c.Duration.Seconds(), latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	}
	return m, workload.WithConn(ctx, c.Probe.URL, func(conn *pgx.Conn) (err error) {
		m.Audit, err = audit(ctx, conn, c.Mix, workers)
		return err
	})
}

// run returns the workers once all have ended.
func (c Config) run(ctx context.Context) ([]*worker, *probe.Usage, error) {
	if c.Workers < 1 || c.Tasks < c.Workers || c.Duration <= 0 || c.WarmUp < 0 {
		return nil, nil, errors.New("there must be a worker, a task for each worker, and a time to measure")
	}
	if err := create(ctx, c.Probe.URL, c.Tasks); err != nil {
		return nil, nil, err
	}
	workers := make([]*worker, c.Workers)
	defer func() {
		for _, w := range workers {
			if w != nil && w.conn != nil {
				_ = w.conn.Close(context.WithoutCancel(ctx)) // all answers are in
			}
		}
	}()
	logins, loginCtx := errgroup.WithContext(ctx)
	logins.SetLimit(loginsAtOnce)
	for id := range workers {
		w := newWorker(id, c.Mix, c.Mix.drivers[id/len(c.Addrs)%len(c.Mix.drivers)])
		workers[id] = w
		logins.Go(func() (err error) {
			w.conn, err = load.Connect(loginCtx, c.Probe.URL, c.Addrs[id%len(c.Addrs)])
			return err
		})
	}
	if err := logins.Wait(); err != nil {
		return nil, nil, err
	}

	// A context that can end would cost each statement a goroutine's watch, so the connections are closed instead.
	from := time.Now().Add(c.WarmUp)
	limited, cancel := context.WithDeadline(ctx, from.Add(c.Duration+lastAnswer))
	defer cancel()
	var running sync.WaitGroup
	for _, w := range workers {
		w.from, w.till = from, from.Add(c.Duration)
		socket := w.conn.PgConn().Conn()
		running.Go(func() {
			defer context.AfterFunc(limited, func() { _ = socket.Close() })()
			w.work(context.WithoutCancel(ctx), c.Tasks, c.Workers)
		})
	}
	usage, err := c.Probe.Watch(ctx, from, c.Duration, 0)
	running.Wait()
	return workers, usage, errors.Join(err, ctx.Err())
}
