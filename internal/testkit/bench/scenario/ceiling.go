package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Ceilings are the best rates with no proxy.
type Ceilings struct {
	Direct *Measurement // the workload itself, at the best count of connections
	Bulk   Bulk         // zero unless asked for
}

// Bulk is a rate of ready-made batches.
type Bulk struct {
	Rate    float64
	Writers int
}

// Ceilings measures on tables of the size that they had halfway through a run that stored some rows.
func (b *Bench) Ceilings(ctx context.Context, rows int64) (c Ceilings, err error) {
	timing := Timing{WarmUp: min(b.options.Timing.WarmUp, time.Second/2), Duration: b.options.Step}
	c.Bulk.Writers = b.cores
	if b.options.Bulk {
		if c.Bulk, err = b.bestBulk(ctx, Timing{WarmUp: timing.WarmUp / 2, Duration: timing.Duration / 4}); err != nil {
			return c, err
		}
	}
	err = b.keepTables(ctx, func() error {
		// The last bulk load grows the tables by much, so they reach the size halfway through it.
		if fill := rows/2 - int64(c.Bulk.Rate*(timing.WarmUp+timing.Duration/2).Seconds()); fill > 0 && b.options.Workload.Prefill == 0 {
			if err := b.withTables(ctx, c.Bulk.Writers, func(w *workload.Workload) error { return b.batches().Fill(ctx, w, fill) }); err != nil {
				return fmt.Errorf("fill the tables: %w", err)
			}
		}
		if c.Direct, err = b.bestDirect(ctx, timing); err != nil || !b.options.Bulk {
			return err
		}
		c.Bulk.Rate, err = b.bulk(ctx, c.Bulk.Writers, timing)
		return err
	})
	return c, err
}

func (b *Bench) bestDirect(ctx context.Context, timing Timing) (best *Measurement, err error) {
	tried := slices.Clone(b.options.Direct)
	if len(tried) == 0 {
		for _, each := range []int{4, 8, 16} {
			tried = append(tried, min(each*b.cores, b.options.Workload.Clients))
		}
	}
	for _, clients := range slices.Compact(tried) {
		m, err := b.Measure(ctx, b.Direct, clients, 0, timing)
		if err != nil {
			return nil, err
		}
		if best == nil || m.Summary.Rate() > best.Summary.Rate() {
			best = m
		}
	}
	return best, nil
}

func (b *Bench) bestBulk(ctx context.Context, timing Timing) (best Bulk, err error) {
	tried := b.options.Writers
	if len(tried) == 0 { // batches that lock shared rows do best with few writers
		tried = counts{max(1, b.cores/4), b.cores, b.cores * 3 / 2, 3 * b.cores}
	}
	for _, writers := range tried {
		rate, err := b.bulk(ctx, writers, timing)
		if err != nil {
			return best, err
		}
		if best.Writers == 0 || rate > best.Rate {
			best = Bulk{rate, writers}
		}
	}
	return best, nil
}

// paceBulk logs the latency of ready-made batches at the load's own rate.
func (b *Bench) paceBulk(ctx context.Context) error {
	o, bulk := &b.options, b.batches()
	bulk.Size = o.PacedBulk
	return b.withTables(ctx, b.cores*3/2, func(w *workload.Workload) error {
		waits, err := bulk.Pace(ctx, w, o.Load.Rate, o.Timing.WarmUp, o.Timing.Duration)
		if err != nil {
			return fmt.Errorf("paced bulk load: %w", err)
		} else if len(waits) == 0 {
			return errors.New("no batch of --paced-bulk rows is due in the measured time")
		}
		at := func(permille int) string { return Milliseconds(waits[len(waits)*permille/1000]) }
		fmt.Fprintf(b.log, "bulk in batches of %d, %s/s offered: ms=%s/%s/%s\n", bulk.Size, Thousands(o.Load.Rate), at(500), at(990), at(999))
		return nil
	})
}

// batches returns the bulk load, by the way that direct clients take.
func (b *Bench) batches() load.Bulk {
	bulk := load.Bulk{URL: b.url, Size: 500}
	if len(b.Direct.Addrs) > 0 {
		bulk.Addr = b.Direct.Addrs[0]
	}
	return bulk
}

func (b *Bench) bulk(ctx context.Context, writers int, timing Timing) (rate float64, err error) {
	err = b.withTables(ctx, writers, func(w *workload.Workload) error {
		rate, err = b.batches().Rate(ctx, w, timing.WarmUp, timing.Duration)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("bulk load with %d writers: %w", writers, err)
	}
	fmt.Fprintf(b.log, "bulk, %d writers, %v: %s/s\n", writers, timing.Duration, Thousands(rate))
	return rate, nil
}
