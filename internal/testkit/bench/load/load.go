// Package load runs a workload's clients against PostgreSQL or anything that
// speaks its protocol, and records every attempt.
//
// A client is one goroutine and one connection. After the login it writes and
// reads the protocol's bytes itself, and allocates nothing for a good row. It
// never resends: when its connection fails it records the attempt as uncertain,
// connects to the next address, and goes on with a new row.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Config says how and where a workload is sent.
type Config struct {
	Rate     float64       `default:"0" help:"Statements a second from all clients together; 0 sends each as soon as the last is answered."`
	Ramp     time.Duration `help:"Time over which the clients begin, at random; keep it within the warm-up."`
	Mode     string        `help:"Protocol messages for a statement, such as prepared, unnamed or simple; by default the workload's mix of drivers."`
	Pipeline int           `default:"1" help:"Statements that a closed-loop client sends before it reads their replies."`
	Shed     time.Duration `help:"At a fixed rate, a client that is this far behind drops what has fallen due, as a worker does that makes one row at a time. By default it sends all."`
	Timeout  time.Duration `default:"30s" help:"How long a client waits for a reply or a connection."`

	URL      string        `kong:"-"` // the database itself; clients take their login and TLS mode from it
	Addrs    []string      `kong:"-"` // where clients connect in turn; none means the URL's address
	Duration time.Duration `kong:"-"` // zero runs until Stop
	Limit    int           `kong:"-"` // attempts after which a client sits idle; zero is no limit
	StartAt  time.Time     `kong:"-"` // zero starts once all clients have connected
	Slow     Slow          `kong:"-"`
	Dialers  int           `kong:"-"` // first connections under way at once; zero means 64

	// Of the workload's clients, this process runs those whose number is Machine modulo Machines.
	Machine  int `kong:"-"`
	Machines int `kong:"-"`
}

// Slow says which attempts Run.Slow counts: those that are due from some time on, and take over another.
type Slow struct{ From, Over time.Duration }

func (c *Config) complete(w *workload.Workload) error {
	if c.Timeout == 0 {
		c.Timeout = 30 * time.Second
	}
	if c.Dialers == 0 {
		c.Dialers = 64
	}
	if c.Limit == 0 {
		c.Limit = w.MaxAttempts()
	}
	c.Pipeline, c.Machines = max(c.Pipeline, 1), max(c.Machines, 1)
	m, ok := modes[cmp.Or(c.Mode, w.Driver(0))]
	switch {
	case !ok:
		return fmt.Errorf("protocol mode %q is not one of %v", c.Mode, slices.Sorted(maps.Keys(modes)))
	case !(c.Rate >= 0 && c.Rate <= 1e6*float64(w.Clients)) || c.Timeout < 0 || c.Ramp < 0:
		return errors.New("the rate, the ramp or the timeout is out of range")
	case len(c.Addrs) > math.MaxUint8:
		return fmt.Errorf("more than %d addresses", math.MaxUint8)
	case c.Pipeline > 1 && (c.Rate > 0 || w.Transactions > 0 || (c.Mode != "" && m.prepare == prepareEach)):
		return errors.New("pipelines need a closed loop, no transactions, and a mode with one round trip a statement")
	case c.Pipeline > maxPipeline:
		return fmt.Errorf("a pipeline holds %d statements at most", maxPipeline)
	}
	return nil
}

// maxPipeline keeps the unread replies within a socket's buffer while a client is still writing.
const maxPipeline = 64

// Run is a load under way.
type Run struct {
	config   Config
	workload *workload.Workload
	dialer   *dialer
	clients  []*client
	interval time.Duration
	began    time.Time
	races    []atomic.Uint64 // by node: the token of a row whose key the node's next client is to race for, or 0

	renewals atomic.Int64

	cancel  context.CancelFunc
	running sync.WaitGroup
	holders errgroup.Group
}

// Start connects every client, and then sets them going.
func Start(ctx context.Context, w *workload.Workload, config Config) (*Run, error) {
	err := config.complete(w)
	if err != nil {
		return nil, err
	}
	r := &Run{config: config, workload: w}
	if r.dialer, err = newDialer(config); err != nil {
		return nil, err
	}
	r.races = make([]atomic.Uint64, len(r.dialer.configs))
	if config.Rate > 0 {
		r.interval = time.Duration(float64(w.Clients) / config.Rate * float64(time.Second))
	}
	for id := config.Machine; id < w.Clients; id += config.Machines {
		r.clients = append(r.clients, newClient(r, id))
	}
	if err := r.connectAll(ctx); err != nil {
		r.closeAll()
		return nil, err
	}

	r.began = time.Now()
	if !config.StartAt.IsZero() {
		r.began = r.began.Add(time.Until(config.StartAt)) // keeps the monotonic clock
	}
	if config.Duration > 0 {
		ctx, r.cancel = context.WithDeadline(ctx, r.began.Add(config.Duration))
	} else {
		ctx, r.cancel = context.WithCancel(ctx)
	}
	for _, c := range r.clients {
		r.running.Go(func() { c.loop(ctx) })
	}
	if w.Held > 0 && config.Machine == 0 {
		r.startHolders(ctx)
	}
	return r, nil
}

func (r *Run) connectAll(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.config.Dialers)
	for _, c := range r.clients {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, r.config.Timeout)
			defer cancel()
			return c.connect(ctx)
		})
	}
	return group.Wait()
}

func (r *Run) closeAll() {
	for _, c := range r.clients {
		c.disconnect()
	}
}

// now returns the time since the start, as precisely as the record keeps it.
func (r *Run) now() time.Duration { return time.Since(r.began).Truncate(time.Microsecond) }

// Began returns the time from which the record's times count.
func (r *Run) Began() time.Time { return r.began }

// Answered returns how many attempts have ended so far.
func (r *Run) Answered() (n int64) {
	for _, c := range r.clients {
		n += c.answered.Load()
	}
	return n
}

// Slow returns how many attempts have been slow so far.
func (r *Run) Slow() (n int64) {
	for _, c := range r.clients {
		n += c.slow.Load()
	}
	return n
}

// Renew has half of the clients connect anew before their next statement, as a pool does in time.
func (r *Run) Renew() { r.renewals.Add(1) }

// Wait returns when every client has reached the duration or the limit, or the context has ended.
func (r *Run) Wait() { r.running.Wait() }

// clockStep returns by how much the wall clock, which dates the rows, has been set since the run began. Attempts are timed by the monotonic one.
func (r *Run) clockStep() time.Duration {
	now := time.Now()
	return (now.Round(0).Sub(r.began) - now.Sub(r.began)).Abs()
}

// Stop waits for the replies still due, closes the connections and returns the record.
func (r *Run) Stop() *record.Log {
	log := &record.Log{Start: r.began, End: r.now(), Interval: r.interval}
	if r.config.Duration > 0 {
		log.End = min(log.End, r.config.Duration)
	}
	r.cancel()
	r.running.Wait()
	_ = r.holders.Wait() // Err reports it
	r.closeAll()
	log.Skew = r.clockStep()
	for _, c := range r.clients {
		log.Clients = append(log.Clients, c.record(r.began))
	}
	return log
}

// Err reports, after Stop, whether the load fell short of its description.
func (r *Run) Err() error { return r.holders.Wait() }

// Sleep waits for d, or until the context ends.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}
