package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
)

// addStandby starts a standby, and returns once the primary's commits wait for it. It shares the processors that it is given.
func addStandby(ctx context.Context, primary *localpg.Server, cpus CPUs, dir string, longestLoad time.Duration) (*localpg.Server, error) {
	standby, err := primary.Standby(ctx, localpg.Options{Dir: dir, CPUs: cpus.String()})
	if err != nil {
		return nil, fmt.Errorf("start a standby: %w", err)
	}
	if err := PrepareWAL(standby, cpus, longestLoad); err != nil {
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
