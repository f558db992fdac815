// Package advice holds the estimate of "pgcarpool advise" against measured runs, and fits its prices to them.
package advice

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgcarpool/pgcarpool/internal/operate/advise"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/probe"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Sample is what advise has found of a load, and what that has then gained.
type Sample struct {
	Name     string
	Workload advise.Workload
	Clients  int     // of the node
	Direct   float64 // the server's microseconds for a call on a direct connection
	ByCPU    float64 // the gain, as the server's CPU for a request directly over that through a node
	ByRate   float64 // the gain in requests a second. It is lower if the node or the load lacks cores
}

// Measure runs a load three times: directly beside advise, directly, and through a node.
func Measure(ctx context.Context, name string, o Options) (s Sample, err error) {
	site, err := open(ctx, name, o)
	if err != nil {
		return s, err
	}
	defer func() { err = errors.Join(err, site.stop()) }()
	if err := workload.Exec(ctx, site.admin, "CREATE EXTENSION IF NOT EXISTS pg_stat_statements"); err != nil {
		return s, err
	}
	s.Name, s.Clients = name, o.Clients
	if err := s.ask(ctx, site, o); err != nil {
		return s, fmt.Errorf("advise: %w", err)
	}
	direct, err := site.run(ctx, false, time.Second, o.Duration)
	if err != nil {
		return s, fmt.Errorf("directly: %w", err)
	}
	proxied, err := site.run(ctx, true, o.WarmUp, o.Duration)
	s.ByCPU, s.ByRate = direct.cpu/proxied.cpu, proxied.rate/direct.rate
	return s, err
}

// ask runs advise beside the direct load. That must not end sooner, since some loads then drop their tables.
func (s *Sample) ask(ctx context.Context, site *site, o Options) error {
	both, ctx := errgroup.WithContext(ctx)
	loading, stop := context.WithCancel(ctx)
	both.Go(func() error {
		if _, err := site.run(loading, false, time.Second, time.Minute); loading.Err() == nil {
			return errors.Join(errors.New("the load has ended too soon"), err)
		}
		return nil
	})
	both.Go(func() error {
		defer stop()
		if err := workload.WithConn(ctx, site.admin, func(conn *pgx.Conn) error { return s.gather(ctx, conn, o.Direct) }); err != nil {
			return err
		}
		cmd := exec.CommandContext(ctx, o.Cluster.Binary, "advise", "--json", "--watch=1s", "--upstream", site.client)
		cmd.Stderr = os.Stderr
		out, err := cmd.Output()
		if err != nil {
			return err
		}
		return json.Unmarshal(out, &s.Workload)
	})
	return both.Wait()
}

// gather waits for the load's clients, and then leaves the statistics of one second.
func (s *Sample) gather(ctx context.Context, conn *pgx.Conn, clients int) error {
	var postmaster int
	for started := false; !started; {
		err := conn.QueryRow(ctx, `SELECT count(*) >= $1, split_part(pg_read_file('postmaster.pid'), E'\n', 1)::int
			FROM pg_stat_activity WHERE backend_type = 'client backend' AND query_start > now() - interval '1 s'`, clients).Scan(&started, &postmaster)
		if err := errors.Join(err, load.Sleep(ctx, time.Second/4)); err != nil {
			return err
		}
	}
	if err := load.Sleep(ctx, time.Second/2); err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, "SELECT pg_stat_statements_reset()"); err != nil {
		return err
	}
	before, calls := probe.TreeCPU(postmaster), 0.0
	err := errors.Join(load.Sleep(ctx, time.Second), conn.QueryRow(ctx, "SELECT sum(calls) FROM pg_stat_statements(false) WHERE toplevel").Scan(&calls))
	s.Direct = float64((probe.TreeCPU(postmaster) - before).Microseconds()) / calls
	return err
}
