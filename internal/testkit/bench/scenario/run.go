package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
)

// Run runs a scenario, and writes each measurement to log as it ends.
func Run(ctx context.Context, o Options, log io.Writer) (_ *Result, err error) {
	b, err := Open(ctx, o, log)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, b.Close()) }()
	fmt.Fprintln(log, b)

	r := &Result{Audit: &b.Audit, setting: b.String(), limit: o.Search}
	if len(b.Proxies.Addrs) > 0 {
		if r.Crowd, err = b.amongCrowd(ctx, func() error { return b.measureProxies(ctx, r) }); err != nil {
			return nil, err
		}
	}
	for _, t := range []Target{b.Unmerged, b.PgBouncer} {
		if len(t.Addrs) > 0 {
			m, err := b.Measure(ctx, t, o.Workload.Clients, o.Load.Rate, o.Timing)
			if err != nil {
				return nil, err
			}
			r.Others = append(r.Others, m)
		}
	}
	if o.Beside != "" {
		m, err := b.measureBeside(ctx)
		if err != nil {
			return nil, err
		}
		r.Others = append(r.Others, m)
	}
	if o.PacedBulk > 0 {
		if err := b.paceBulk(ctx); err != nil {
			return nil, err
		}
	}
	if o.Ceiling {
		var rows int64
		if m := r.Main(); m != nil {
			rows = m.Audit.Stored
		}
		r.Ceilings, err = b.Ceilings(ctx, rows)
	}
	return r, err
}

func (b *Bench) measureProxies(ctx context.Context, r *Result) (err error) {
	o := &b.options
	for _, rate := range o.rates() {
		timing := o.Timing
		if rate == 0 && o.Search > 0 {
			timing.Duration = min(timing.Duration, longestBeforeSearch)
		}
		m, err := b.Measure(ctx, b.Proxies, o.Workload.Clients, rate, timing)
		if err != nil {
			return err
		}
		r.Proxies = append(r.Proxies, m)
	}
	if o.Search == 0 {
		return nil
	}
	first := o.Load.Rate
	if first == 0 {
		first = 0.9 * max(r.Proxies[0].Summary.Rate(), 1)
	}
	m, err := b.highestRate(ctx, b.Proxies, first, o.Search)
	r.Proxies = append(r.Proxies, m)
	return err
}

// measureBeside measures another form and mode through the same proxies.
func (b *Bench) measureBeside(ctx context.Context) (*Measurement, error) {
	own := b.options
	defer func() { b.options = own }()
	b.options.Workload.Form, b.options.Load.Mode, _ = strings.Cut(own.Beside, "/")
	b.options.Disturb = "none"
	plain := b.Proxies
	plain.Name = "plain"
	return b.Measure(ctx, plain, own.Workload.Clients, own.Load.Rate, own.Timing)
}
