package scenario

import (
	"context"
	"time"
)

// step is the timing of a short measurement.
func (b *Bench) step() Timing {
	return Timing{WarmUp: min(b.options.Timing.WarmUp, time.Second), Duration: b.options.Step}
}

// highestRate finds the highest fixed rate that a target serves within a p99 for the full duration. It comes down from the first
// rate, since a run that fails can stop early and one that holds cannot. It returns the last measurement, which misses the limit
// if no rate was found.
func (b *Bench) highestRate(ctx context.Context, t Target, first float64, limit time.Duration) (m *Measurement, err error) {
	const tries, retreat = 20, 0.9
	timing := b.options.Timing
	timing.limit = limit
	for try, rate := 0, first; try < tries; try, rate = try+1, rate*retreat {
		if m, err = b.Measure(ctx, t, b.options.Workload.Clients, rate, timing); err != nil || m.Within(limit) {
			break
		}
	}
	return m, err
}
