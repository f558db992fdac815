package scenario

import (
	"context"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/plot"
)

// overloaded is the p99 past which higher rates are not tried.
const overloaded = 500 * time.Millisecond

// Sweep measures each target's p99 at rising fixed rates. Direct connections
// are used at the count that gave the unbatched ceiling.
func (b *Bench) Sweep(ctx context.Context, rates []float64) (curves []plot.Curve, err error) {
	clients := map[string]int{b.PgBouncer.Name: b.options.Workload.Clients, b.Proxies.Name: b.options.Workload.Clients}
	var targets []Target
	if b.options.Ceiling {
		ceiling, err := b.bestDirect(ctx, b.step())
		if err != nil {
			return nil, err
		}
		targets, clients[b.Direct.Name] = append(targets, b.Direct), ceiling.Clients
	}
	for _, t := range []Target{b.PgBouncer, b.Proxies} {
		if len(t.Addrs) > 0 {
			targets = append(targets, t)
		}
	}
	for _, t := range targets {
		curve := plot.Curve{Name: t.Name}
		for _, rate := range rates {
			m, err := b.Measure(ctx, t, clients[t.Name], rate, b.step())
			if err != nil {
				return nil, err
			}
			curve.Points = append(curve.Points, plot.Point{Rate: rate, P99: m.Summary.Latency(99).Seconds() * 1000})
			if !m.Within(overloaded) {
				break
			}
		}
		curves = append(curves, curve)
	}
	return curves, nil
}
