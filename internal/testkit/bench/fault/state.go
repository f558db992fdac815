package fault

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// state says what the primary and the nodes are doing, for a round that cannot go on.
func (s *site) state(ctx context.Context) string {
	var text strings.Builder
	show := func(who, url, query string) {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		err := workload.WithConn(ctx, url, func(conn *pgx.Conn) error {
			results, err := conn.PgConn().Exec(ctx, query).ReadAll()
			for _, result := range results {
				for _, row := range result.Rows {
					fmt.Fprintf(&text, "\n  %s: %q", who, row)
				}
			}
			return err
		})
		if err != nil {
			fmt.Fprintf(&text, "\n  %s: %v", who, err)
		}
	}
	show("primary", s.primary.URL, `SELECT count(*), application_name, state, wait_event, min(now() - state_change)
FROM pg_stat_activity WHERE state IS NOT NULL GROUP BY 2, 3, 4`)
	for _, n := range s.nodes {
		for _, list := range []string{"SHAPES", "POOLS"} {
			show(fmt.Sprint("node ", n.index, " ", list), url(n.Addr)+"&dbname=pgcarpool", "SHOW "+list)
		}
	}
	return text.String()
}
