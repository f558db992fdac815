package scenario

import (
	"context"
	"time"
)

// step is the timing of a short measurement.
func (b *Bench) step() Timing {
	return Timing{WarmUp: min(b.options.Timing.WarmUp, time.Second), Duration: b.options.Step}
}

// highestRate finds the highest fixed rate that a target serves within a p99,
// given its rate at saturation. It bisects with short runs, and then must hold
// the rate for the full duration, going lower until it does. It returns the
// last measurement, which misses the limit if no rate was found.
func (b *Bench) highestRate(ctx context.Context, t Target, saturated float64, limit time.Duration) (m *Measurement, err error) {
	const bisections, confirmations, retreat = 5, 6, 0.9
	clients := b.options.Workload.Clients
	low, high := 0.0, 1.1*max(saturated, 1)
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
