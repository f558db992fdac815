package cluster

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// addStandby starts a standby, and returns once the primary's commits wait for it. It shares the processors that it is given.
func addStandby(ctx context.Context, primary *localpg.Server, cpus CPUs, o Options) (*localpg.Server, error) {
	standby, err := primary.Standby(ctx, localpg.Options{Dir: o.Dir, CPUs: cpus.String()})
	if err != nil {
		return nil, fmt.Errorf("start a standby: %w", err)
	}
	if err := PrepareWAL(standby, cpus, o.LongestLoad); err != nil {
		return standby, fmt.Errorf("prepare the standby's WAL segments: %w", err)
	}
	for _, sql := range []string{
		"ALTER SYSTEM SET synchronous_standby_names = standby", "SELECT pg_reload_conf()",
		`SET statement_timeout = '1min'; DO $$BEGIN
		WHILE NOT EXISTS (SELECT FROM pg_stat_get_wal_senders() WHERE sync_state = 'sync') LOOP PERFORM pg_sleep(0.01); END LOOP; END$$`,
	} {
		if err := primary.Exec(ctx, sql); err != nil {
			return standby, fmt.Errorf("make the standby synchronous: %w", err)
		}
	}
	return standby, nil
}

// FailOver crashes the primary, and promotes its standby a second later, on the primary's processors.
func (c *Cluster) FailOver(ctx context.Context) error {
	if err := c.Database.Crash(); err != nil {
		return err
	}
	if cpus := c.Layout.Database; len(cpus) > 0 {
		move := `for p in $1 $(pgrep -P $1); do taskset -p -c $2 $p; done; true` // a child may end meanwhile
		if err := exec.CommandContext(ctx, "sh", "-c", move, "sh", strconv.Itoa(c.Standby.PID()), cpus.String()).Run(); err != nil {
			return err
		}
	}
	time.Sleep(time.Second)
	return c.Standby.Promote(ctx)
}

// listStandby has the URL lead to whichever server takes writes.
func (c *Cluster) listStandby() {
	c.URL = strings.Replace(c.URL, c.Database.Addr, c.Database.Addr+","+c.Standby.Addr, 1) + "&target_session_attrs=primary"
}
