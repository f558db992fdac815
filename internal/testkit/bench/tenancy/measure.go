package tenancy

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/scenario"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Measurement is what one target made of a load.
type Measurement struct {
	Rate     float64       // of successes in the measured time
	P50, P99 time.Duration // then, and of the quiet clients if there are any
	Longest  time.Duration // of any request, from the first on
	Seconds  []int         // the successes in each, from the first on
	Unserved int           // requests that were refused or left uncertain
	Logins   int64         // to the database
	Usage    *probe.Usage
	Broken   error // what the audit has found
}

func (m *Measurement) String() string {
	u, requests := m.Usage, m.Rate*m.Usage.Window.Seconds()
	each := func(cpu time.Duration) string { return scenario.Ratio("%.0f", float64(cpu.Microseconds()), requests) }
	var seconds []string
	for _, n := range m.Seconds[:min(len(m.Seconds), 8)] {
		seconds = append(seconds, scenario.Thousands(float64(n)))
	}
	return fmt.Sprintf("%s/s ms=%s/%s longest=%s first=%s db=%s px=%s load=%s batch=%.1f,%s logins=%d unserved=%d", scenario.Thousands(m.Rate),
		scenario.Milliseconds(m.P50), scenario.Milliseconds(m.P99), scenario.Milliseconds(m.Longest), strings.Join(seconds, ","),
		each(u.DatabaseCPU), each(u.Proxies.CPU), each(u.OwnCPU), u.Proxies.Batch(), scenario.Ratio("%.0f%%", 100*u.Proxies.Merged, u.Proxies.Inserts), m.Logins, m.Unserved)
}

const quietInterval = 100 * time.Millisecond

// measure sends the load to some addresses, and audits it. run must be new to the tables.
func (s Spec) measure(ctx context.Context, p probe.Probe, addrs []string, run int) (*Measurement, error) {
	loginsBefore, err := p.Logins(ctx)
	if err != nil {
		return nil, err
	}
	clients, err := s.connect(ctx, p.URL, addrs, run)
	defer func() {
		for _, c := range clients {
			c.disconnect()
		}
	}()
	if err != nil {
		return nil, err
	}

	busy := &record.Log{Start: time.Now().Add(100 * time.Millisecond), End: s.WarmUp + s.Duration}
	quiet := &record.Log{Start: busy.Start, End: busy.End, Interval: quietInterval}
	if s.Rate > 0 {
		busy.Interval = time.Duration(float64(s.Clients) / s.Rate * float64(time.Second))
	}
	logOf := map[bool]*record.Log{false: busy, true: quiet}
	var running errgroup.Group
	for _, c := range clients {
		running.Go(func() error {
			c.work(ctx, busy.Start, busy.End, logOf[c.quiet].Interval)
			return nil
		})
	}
	if s.DDL > 0 {
		running.Go(func() error { return s.migrate(ctx, p.URL, busy.Start.Add(busy.End)) })
	}
	usage, err := p.Watch(ctx, busy.Start.Add(s.WarmUp), s.Duration, 0)
	if err := errors.Join(err, running.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	for _, c := range clients {
		logOf[c.quiet].Clients = append(logOf[c.quiet].Clients, c.Client)
	}

	m := s.summarize(busy, quiet)
	logins, err := p.Logins(ctx)
	m.Usage, m.Logins = usage, logins-loginsBefore
	a := newAudit(clients)
	err = errors.Join(err, workload.WithConn(ctx, p.URL, func(conn *pgx.Conn) error { return a.scan(ctx, conn, s.tables(), run) }))
	m.Broken = a.verdict()
	return m, err
}

// connect returns the clients even with an error, since some may be connected.
func (s Spec) connect(ctx context.Context, url string, addrs []string, run int) (clients []*client, _ error) {
	identities, err := s.identities()
	if err != nil {
		return nil, err
	}
	var configs []*pgx.ConnConfig
	for _, addr := range addrs {
		config, err := load.ConfigAt(url, addr)
		if err != nil {
			return nil, err
		}
		configs = append(configs, config)
	}
	logins, ctx := errgroup.WithContext(ctx)
	logins.SetLimit(32)
	for n, id := range identities {
		c := &client{identity: id, Client: record.Client{ID: n}, spec: &s, run: run}
		c.configure(configs[n%len(configs)])
		if clients = append(clients, c); !s.Reconnect {
			logins.Go(func() error { return c.connect(ctx) })
		}
	}
	return clients, logins.Wait()
}

func (s Spec) summarize(busy, quiet *record.Log) *Measurement {
	both := []*record.Log{busy, quiet}
	all := record.SummarizeAll(both, s.WarmUp, busy.End, nil, nil)
	timed := all
	if s.Quiet > 0 {
		timed = record.Summarize(quiet, s.WarmUp, busy.End, nil)
	}
	m := &Measurement{Rate: all.Rate(), P50: timed.Latency(50), P99: timed.Latency(99), Seconds: make([]int, busy.End/time.Second)}
	for _, l := range both {
		for _, c := range l.Clients {
			for _, a := range c.Attempts {
				m.Longest = max(m.Longest, a.Done-a.Sent)
				if second := int(a.Done / time.Second); a.Outcome == record.Acked && second < len(m.Seconds) {
					m.Seconds[second]++
				} else if a.Outcome == record.Uncertain || a.Code.Refusal() {
					m.Unserved++
				}
			}
		}
	}
	return m
}
