package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// PowerLoss describes a load under which the primary repeatedly loses its memory
// and all that its file system has not synced.
type PowerLoss struct {
	Cluster  cluster.Options `embed:"" group:"Cluster"`
	Workload workload.Spec   `embed:"" group:"Workload" set:"uniform=true" set:"bad=0"` //nolint:staticcheck // kong takes a tag for each variable
	Load     load.Config     `embed:"" group:"Load"`

	Cuts         int  `default:"10" help:"How often to cut the power."`
	AsyncClients bool `help:"Have clients log in with synchronous_commit=off."`
}

// Run audits the load after the last cut. With no proxies, clients connect to the database.
func (p PowerLoss) Run(ctx context.Context) (_ *audit.Report, err error) {
	w, err := workload.New(p.Workload)
	if err != nil {
		return nil, err
	}
	if p.Cuts < 1 {
		return nil, errors.New("--cuts must be positive")
	}
	disk, err := newVolume(p.Cluster.Dir)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, disk.remove()) }()
	p.Cluster.Dir = disk.path()
	local, err := cluster.Start(ctx, p.Cluster)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, local.Stop()) }()
	if err := errors.Join(w.Create(ctx, local.URL), local.Database.Exec(ctx, "CHECKPOINT"), disk.sync()); err != nil {
		return nil, err
	}

	p.Load.URL, p.Load.Addrs = local.URL, local.ProxyAddrs()
	if p.AsyncClients {
		p.Load.URL += "&synchronous_commit=off"
	}
	run, err := load.Start(ctx, w, p.Load)
	if err != nil {
		return nil, err
	}
	for cut := 1; cut <= p.Cuts && err == nil; cut++ {
		if err = p.cut(ctx, run, local.Database, disk); err != nil {
			err = fmt.Errorf("cut %d: %w", cut, err)
		}
	}
	log := run.Stop()
	if err != nil {
		return nil, err
	}
	return audit.Check(ctx, local.URL, w, log)
}

// cut lets the load run for a while, cuts the power, and waits for the server's recovery.
func (p PowerLoss) cut(ctx context.Context, run *load.Run, server *localpg.Server, disk *volume) error {
	if err := awaitAnswers(ctx, run, 3*p.Workload.Clients); err != nil {
		return err
	}
	// An immediate shutdown syncs nothing, so the cache is as it was when the server stopped.
	if err := errors.Join(load.Sleep(ctx, rand.N(2*time.Second)), server.Crash(), disk.cutPower()); err != nil {
		return err
	}
	return server.Restart(ctx)
}
