package probe

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
)

// Activity sums up samples of pg_stat_activity.
type Activity struct {
	Samples       int
	Missed        int            // samples that the database did not give
	Waits         map[string]int // by wait event, how often an active backend was seen in it
	Backends      int            // the most client connections seen, other than the probe's
	Checkpointing int            // samples taken during a checkpoint
}

const activitySQL = `SELECT backend_type = 'checkpointer', coalesce(state = 'active', false), coalesce(wait_event, 'CPU'), count(*)
	FROM pg_stat_activity WHERE backend_type IN ('client backend', 'checkpointer') AND pid <> pg_backend_pid() GROUP BY 1, 2, 3`

func (a *Activity) sampleUntil(ctx context.Context, pool *pgxpool.Pool, end time.Time, enough func() bool) error {
	for time.Now().Before(end) && !enough() {
		if a.sample(ctx, pool) != nil {
			a.Missed++
		}
		if err := load.Sleep(ctx, min(sampleInterval, time.Until(end))); err != nil {
			return err
		}
	}
	return nil
}

func (a *Activity) add(more Activity) {
	a.Samples, a.Missed, a.Checkpointing = a.Samples+more.Samples, a.Missed+more.Missed, a.Checkpointing+more.Checkpointing
	a.Backends = max(a.Backends, more.Backends)
	for event, n := range more.Waits {
		a.Waits[event] += n
	}
}

func (a *Activity) sample(ctx context.Context, pool *pgxpool.Pool) error {
	var checkpointer, active bool
	var event string
	var count, backends int
	rows, _ := pool.Query(ctx, activitySQL) // ForEachRow reports the error
	_, err := pgx.ForEachRow(rows, []any{&checkpointer, &active, &event, &count}, func() error {
		switch {
		case checkpointer && event != "CheckpointerMain":
			a.Checkpointing++
		case !checkpointer:
			backends += count
			if active {
				a.Waits[event] += count
			}
		}
		return nil
	})
	if err == nil {
		a.Samples, a.Backends = a.Samples+1, max(a.Backends, backends)
	}
	return err
}

// TopWaits names the n commonest states of active backends, each with the mean
// number of backends in it. CPU means running, or ready to run.
func (a *Activity) TopWaits(n int) string {
	events := slices.SortedFunc(maps.Keys(a.Waits), func(x, y string) int {
		return cmp.Or(cmp.Compare(a.Waits[y], a.Waits[x]), cmp.Compare(x, y))
	})
	var parts []string
	for _, event := range events[:min(n, len(events))] {
		parts = append(parts, fmt.Sprintf("%s:%.1f", event, float64(a.Waits[event])/float64(a.Samples)))
	}
	return strings.Join(parts, ",")
}
