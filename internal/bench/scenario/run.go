package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"pgcarpool/internal/bench/audit"
)

// Result is a scenario's outcome. Parts that were not asked for are zero.
type Result struct {
	Ceiling   *Measurement
	Bulk      float64
	Saturated *Measurement // the closed loop from which a search began
	Proxies   *Measurement
	PgBouncer *Measurement
	Crowd     string
	Audit     *audit.Report // of all runs together

	limit time.Duration // the p99 that a search had to meet
}

// Run runs a scenario, and writes each measurement to log as it ends.
func Run(ctx context.Context, o Options, log io.Writer) (_ *Result, err error) {
	b, err := Open(ctx, o, log)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, b.Close()) }()
	fmt.Fprintln(log, b)

	r := &Result{Audit: &b.Audit, limit: o.Search}
	if o.Ceiling {
		if r.Ceiling, err = b.Ceiling(ctx); err != nil {
			return nil, err
		}
	}
	if o.Bulk {
		if r.Bulk, err = b.BulkCeiling(ctx); err != nil {
			return nil, err
		}
	}
	if len(b.PgBouncer.Addrs) > 0 {
		if _, r.PgBouncer, err = b.measureTarget(ctx, b.PgBouncer); err != nil {
			return nil, err
		}
	}
	if len(b.Proxies.Addrs) > 0 {
		r.Crowd, err = b.amongCrowd(ctx, func() (err error) {
			r.Saturated, r.Proxies, err = b.measureTarget(ctx, b.Proxies)
			return err
		})
	}
	return r, err
}

func (b *Bench) measureTarget(ctx context.Context, t Target) (saturated, m *Measurement, err error) {
	o := &b.options
	if o.Search == 0 {
		m, err = b.Measure(ctx, t, o.Workload.Clients, o.Load.Rate, o.Timing)
		return nil, m, err
	}
	if saturated, err = b.Measure(ctx, t, o.Workload.Clients, 0, b.step()); err != nil {
		return nil, nil, err
	}
	m, err = b.highestRate(ctx, t, saturated.Summary.Rate(), o.Search)
	return saturated, m, err
}

// String returns the result on one line.
func (r *Result) String() string {
	var parts []string
	add := func(format string, args ...any) { parts = append(parts, fmt.Sprintf(format, args...)) }
	against := func(name string, rate float64) {
		if add("%s=%s", name, Thousands(rate)); r.Proxies != nil {
			parts[len(parts)-1] += fmt.Sprintf(",%.2fx", r.Proxies.Summary.Rate()/rate)
		}
	}
	if r.Proxies != nil {
		if r.limit > 0 && !r.Proxies.Within(r.limit) {
			add("NO RATE MET THE LIMIT, last tried")
		}
		add("%s", r.Proxies.Figures())
	}
	if r.Saturated != nil {
		add("saturated=%s", Thousands(r.Saturated.Summary.Rate()))
	}
	if r.Ceiling != nil {
		against("direct", r.Ceiling.Summary.Rate())
	}
	if r.Bulk > 0 {
		against("bulk", r.Bulk)
	}
	if r.PgBouncer != nil {
		against("pgbouncer", r.PgBouncer.Summary.Rate())
		parts[len(parts)-1] += ",p99:" + Milliseconds(r.PgBouncer.Summary.Latency(99))
	}
	if r.Crowd != "" {
		add("%s", r.Crowd)
	}
	add("%s", r.Audit.Verdict())
	return strings.Join(parts, " ")
}
