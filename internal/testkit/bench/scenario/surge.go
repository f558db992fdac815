package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/crowd"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// surge has a crowd insert at full speed for an eighth of the measured time, sit idle for a third, and leave.
func (b *Bench) surge(ctx context.Context, spec workload.Spec, cpus cluster.CPUs) (g gathering) {
	config := b.crowdLoad()
	config.Duration = b.options.Timing.Duration / 8
	if g.crowd, g.err = crowd.Gather(ctx, spec, config, cpus); g.err != nil {
		return g
	}
	if g.err = load.Sleep(ctx, b.options.Timing.Duration/3); g.err == nil {
		g.logs, g.err = g.crowd.Disperse()
	}
	g.took = config.Duration
	return g
}

// describeSurge leaves out the first quarter, in which the crowd prepares its statements.
func describeSurge(logs []*record.Log, length time.Duration) string {
	s := record.SummarizeAll(logs, length/4, length, nil, nil)
	return fmt.Sprintf("surge=%s/s,ms=%s", Thousands(s.Rate()), latencies(s))
}
