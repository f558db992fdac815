package scenario

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// disturbance is statements that run again and again beside a load, by the way that its clients take.
// In them {table} is the workload's first table, and {n} a number that rises.
type disturbance struct {
	setUp       []string
	each        []string
	connections int
	every       time.Duration // on one connection
}

var disturbances = map[string]disturbance{
	"index": {connections: 1, every: time.Second, each: []string{
		"CREATE INDEX CONCURRENTLY extra ON {table} (seq) WHERE seq < 0", "DROP INDEX CONCURRENTLY {schema}.extra",
	}},
	"attach": {connections: 1, every: time.Second, each: []string{
		"DROP TABLE IF EXISTS {table}_new{n}", // left by an earlier run on these tables
		"CREATE TABLE {table}_new{n} (LIKE {table} INCLUDING CONSTRAINTS)",
		"ALTER TABLE {table} ATTACH PARTITION {table}_new{n} FOR VALUES FROM (current_date + 9 + {n}) TO (current_date + 10 + {n})",
	}},
	"literals": {
		connections: 10, every: 50 * time.Millisecond,
		setUp: []string{"CREATE TABLE IF NOT EXISTS {table}_side (k int PRIMARY KEY, n int)"},
		each:  []string{"INSERT INTO {table}_side VALUES ({n} % 100, 0) ON CONFLICT (k) DO UPDATE SET n = {n}"},
	},
}

// run disturbs a load until its end.
func (d disturbance) run(ctx context.Context, url string, t Target, w *workload.Workload, connection int, end time.Time) error {
	var addr string
	if len(t.Addrs) > 0 {
		addr = t.Addrs[connection%len(t.Addrs)]
	}
	conn, err := load.Connect(ctx, url, addr)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for n, due := connection, time.Now(); due.Before(end) && time.Now().Before(end); n, due = n+d.connections, due.Add(d.every) {
		if err := load.Sleep(ctx, time.Until(due)); err != nil {
			return err
		}
		for _, sql := range expand(d.each, w, n) {
			if _, err := conn.Exec(ctx, sql); err != nil {
				return fmt.Errorf("%s: %w", sql, err)
			}
		}
	}
	return nil
}

func expand(statements []string, w *workload.Workload, n int) (expanded []string) {
	names := strings.NewReplacer("{table}", w.Table(0), "{schema}", w.Schema, "{n}", strconv.Itoa(n))
	for _, sql := range statements {
		expanded = append(expanded, names.Replace(sql))
	}
	return expanded
}
