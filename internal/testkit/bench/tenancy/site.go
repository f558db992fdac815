package tenancy

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/cluster"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
)

// Site is a database with a load's tables. Nodes and PgBouncer run only while they are measured, and begin each time knowing nothing.
type Site struct {
	options Options
	cluster *cluster.Cluster
	runs    int
}

// Start makes a site.
func Start(ctx context.Context, o Options) (*Site, error) {
	o.Cluster.MaxBackends = max(o.Cluster.MaxBackends, o.Backends/o.Cluster.Proxies)
	o.Cluster.Unmerged, o.Cluster.LongestLoad = o.Beside == Unmerged, o.Spec.WarmUp+o.Spec.Duration
	o.Cluster.ProxyFlag = append([]string{"--log-level=error"}, o.Cluster.ProxyFlag...) // many nodes start many times
	local, err := cluster.Start(ctx, o.Cluster)
	if err != nil {
		return nil, err
	}
	kill(local.Proxies)
	kill(local.Unmerged)
	if err := o.Spec.create(ctx, local.URL); err != nil {
		return nil, errors.Join(fmt.Errorf("make the tables: %w", err), local.Stop())
	}
	return &Site{options: o, cluster: local}, nil
}

// Stop ends every process and deletes the database.
func (s *Site) Stop() error { return s.cluster.Stop() }

func (s *Site) String() string { return s.cluster.String() }

// Measure runs the load once on a target.
func (s *Site) Measure(ctx context.Context, target Target) (_ *Measurement, err error) {
	spec, nodes := s.options.Spec, s.cluster.Proxies
	p := probe.Probe{URL: s.cluster.URL, Postmaster: s.cluster.Database.PID()}
	s.runs++
	switch target {
	case Direct:
		spec.Clients = min(spec.Clients, s.options.Direct)
		return spec.measure(ctx, p, []string{s.cluster.Direct}, s.runs)
	case PgBouncer:
		bouncer, err := s.cluster.StartPgBouncer(ctx, cluster.PgBouncerOptions{
			Program: s.options.PgBouncer, Processes: len(nodes), Backends: s.options.Backends, Total: s.options.Backends,
			Clients: 2 * (spec.Clients + spec.Quiet), Roles: spec.roleNames(), // a client may be back before its last connection is seen to end
		})
		if err != nil {
			return nil, err
		}
		m, err := spec.measure(ctx, p, []string{bouncer.Addr}, s.runs)
		return m, errors.Join(err, bouncer.Stop())
	case Unmerged:
		nodes = s.cluster.Unmerged
	case Alike:
		spec = spec.alike()
	}
	defer kill(nodes)
	var addrs []string
	var starts errgroup.Group
	starts.SetLimit(8)
	for _, node := range nodes {
		addrs, p.Metrics = append(addrs, node.Addr), append(p.Metrics, node.HTTP)
		starts.Go(func() error { return node.Restart(ctx) })
	}
	if err := starts.Wait(); err != nil {
		return nil, err
	}
	return spec.measure(ctx, p, addrs, s.runs)
}

func kill(nodes []*cluster.Proxy) {
	for _, node := range nodes {
		node.Kill()
	}
}
