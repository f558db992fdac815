package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pgcarpool/internal/bench/load"
	"pgcarpool/internal/bench/workload"
)

// step is the timing of a short measurement.
func (b *Bench) step() Timing {
	return Timing{WarmUp: min(b.options.Timing.WarmUp, time.Second), Duration: b.options.Step}
}

// Ceiling measures direct connections at each count and returns the best.
func (b *Bench) Ceiling(ctx context.Context) (best *Measurement, err error) {
	tried := slices.Clone(b.options.Direct)
	if len(tried) == 0 {
		for _, each := range []int{4, 8, 16} {
			tried = append(tried, min(each*b.cores, b.options.Workload.Clients))
		}
	}
	for _, clients := range slices.Compact(tried) {
		m, err := b.Measure(ctx, b.Direct, clients, 0, b.step())
		if err != nil {
			return nil, err
		}
		if best == nil || m.Summary.Rate() > best.Summary.Rate() {
			best = m
		}
	}
	return best, nil
}

// BulkCeiling returns the rows a second of binary COPY, on a connection for each of the database's cores.
func (b *Bench) BulkCeiling(ctx context.Context) (rate float64, err error) {
	err = b.withTables(ctx, b.cores, func(w *workload.Workload) error {
		rate, err = load.Bulk(ctx, w, b.url, b.step().WarmUp, b.step().Duration)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("bulk ceiling: %w", err)
	}
	fmt.Fprintf(b.log, "bulk, %d connections: %s/s\n", b.cores, Thousands(rate))
	return rate, nil
}

// highestRate finds the highest fixed rate that a target serves within a p99,
// given its rate at saturation. It bisects with short runs, and then must hold
// the rate for the full duration, going lower until it does. It returns the
// last measurement, which misses the limit if no rate was found.
func (b *Bench) highestRate(ctx context.Context, t Target, saturated float64, limit time.Duration) (m *Measurement, err error) {
	const bisections, confirmations, retreat = 5, 5, 0.9
	clients := b.options.Workload.Clients
	low, high := 0.0, 1.2*max(saturated, 1)
	for range bisections {
		rate := (low + high) / 2
		if m, err = b.Measure(ctx, t, clients, rate, b.step()); err != nil {
			return nil, err
		}
		if m.Within(limit) {
			low = rate
		} else {
			high = rate
		}
	}
	for try := 0; low > 0 && try < confirmations; try, low = try+1, low*retreat {
		if m, err = b.Measure(ctx, t, clients, low, b.options.Timing); err != nil || m.Within(limit) {
			break
		}
	}
	return m, err
}
