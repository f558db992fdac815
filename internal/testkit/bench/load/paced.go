package load

import (
	"context"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Pace sends so many rows a second, and returns how long after it was due each batch was committed, the quickest first.
// Rows take no time to gather here, and none is bad, so a proxy that sends such batches can do no better.
func (b Bulk) Pace(ctx context.Context, w *workload.Workload, rate float64, warmUp, window time.Duration) ([]time.Duration, error) {
	began := time.Now()
	timeFor := func(rows int) time.Duration { return time.Duration(float64(rows) / rate * float64(time.Second)) }
	due, waits := make([]time.Duration, w.Clients), make([][]time.Duration, w.Clients)
	for id := range due {
		due[id] = timeFor(id * b.Size)
	}
	err := b.write(ctx, w, func(id, n int) bool {
		if due[id] >= warmUp {
			waits[id] = append(waits[id], max(0, time.Since(began)-due[id]))
		}
		due[id] += timeFor(n * w.Clients)
		return due[id] < warmUp+window && Sleep(ctx, due[id]-time.Since(began)) == nil
	})
	return slices.Sorted(slices.Values(slices.Concat(waits...))), err
}
