package scenario

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/crowd"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// gathering is a crowd of connections to the proxies, and what it cost them.
type gathering struct {
	crowd  *crowd.Crowd
	logs   []*record.Log // once it has left
	took   time.Duration
	memory float64 // bytes for each connection
	logins int64   // at the database
	err    error
}

// amongCrowd runs measure beside the idle connections or the storm that the
// options ask for, audits their rows, and describes what they cost.
func (b *Bench) amongCrowd(ctx context.Context, measure func() error) (_ string, err error) {
	o := &b.options
	if o.Idle+o.Storm+o.Surge == 0 {
		return "", measure()
	}
	spec := workload.Defaults()
	spec.Schema, spec.Clients, spec.ReadBack = o.Workload.Schema+"_crowd", o.Idle+o.Storm+o.Surge, 0
	if o.Surge > 0 {
		spec.Bad = o.Workload.Bad
	}
	w, err := workload.New(spec)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, w.Drop(context.WithoutCancel(ctx), b.url)) }()
	if err := w.Create(ctx, b.url); err != nil {
		return "", err
	}

	ctx, endCrowd := context.WithCancel(ctx)
	defer endCrowd()
	gathered := make(chan gathering, 1)
	if o.Idle > 0 {
		gathered <- b.gather(ctx, spec, 0, nil)
	} else {
		cpus, err := b.spareProcessors()
		if err != nil {
			return "", err
		}
		b.atWindow = func() { gathered <- b.gather(ctx, spec, o.Storm, cpus) }
		if o.Surge > 0 {
			b.atWindow = func() { gathered <- b.surge(ctx, spec, cpus) }
		}
	}
	if err := measure(); err != nil {
		return "", err
	}
	g := <-gathered
	if g.err != nil {
		return "", g.err
	}
	if g.logs == nil {
		if g.logs, err = g.crowd.Disperse(); err != nil {
			return "", err
		}
	}
	report, err := audit.Check(ctx, b.url, w, g.logs...)
	if err != nil {
		return "", err
	}
	b.Audit.Add(report)
	if o.Surge > 0 {
		return describeSurge(g.logs, g.took), nil
	}
	return fmt.Sprintf("crowd=%d/%d,%.1fs,%.1fKB,logins:%d", report.Acked, spec.Clients, g.took.Seconds(), g.memory/1000, g.logins), nil
}

// spareProcessors gives up half of the load's processors. A storm's clients compute for milliseconds each, which
// would otherwise count as the latency of the measured ones.
func (b *Bench) spareProcessors() (cluster.CPUs, error) {
	if b.cluster == nil {
		return nil, nil
	}
	all := b.cluster.Layout.Load
	return all.Share(1, 2), all.Share(0, 2).Pin()
}

func (b *Bench) crowdLoad() load.Config {
	return load.Config{URL: b.url, Addrs: b.Proxies.Addrs, Mode: b.options.Load.Mode, Timeout: b.options.Load.Timeout}
}

func (b *Bench) gather(ctx context.Context, spec workload.Spec, dialers int, cpus cluster.CPUs) (g gathering) {
	p := b.probe(b.Proxies)
	config := b.crowdLoad()
	config.Dialers = dialers
	loginsBefore, errBefore := p.Logins(ctx)
	memory, began := p.Memory(ctx), time.Now()
	g.crowd, g.err = crowd.Gather(ctx, spec, config, cpus)
	g.took = time.Since(began)
	errSleep := load.Sleep(ctx, time.Second) // for the database to count its sessions
	logins, errAfter := p.Logins(ctx)
	g.logins, g.memory = logins-loginsBefore, (p.Memory(ctx)-memory)/float64(spec.Clients)
	g.err = errors.Join(errBefore, g.err, errSleep, errAfter)
	return g
}
