package load

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// holdAhead is how long before its slot a holder takes its keys.
const holdAhead = workload.HoldSlot / 4

// startHolders keeps the keys of the workload's held rows locked. Two direct
// connections take turns: each inserts a slot's keys shortly before the slot,
// and rolls back at its end. The first slot has begun already, and is not held.
func (r *Run) startHolders(ctx context.Context) {
	for first := 1; first <= 2; first++ {
		r.holders.Go(func() error {
			err := workload.WithConn(ctx, r.config.URL, func(conn *pgx.Conn) error {
				for slot := first; ; slot += 2 {
					if err := r.hold(ctx, conn, slot); err != nil {
						return err
					}
				}
			})
			if ctx.Err() != nil {
				return nil
			}
			return fmt.Errorf("hold keys: %w", err)
		})
	}
}

func (r *Run) hold(ctx context.Context, conn *pgx.Conn, slot int) error {
	sql := []byte("BEGIN")
	for i := range workload.HeldKeys {
		row := r.workload.HolderRow(slot, i)
		sql = r.workload.AppendSQL(append(sql, ';'), &row, true)
	}
	start := time.Duration(slot) * workload.HoldSlot
	if err := Sleep(ctx, start-holdAhead-r.now()); err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, string(sql)); err != nil {
		return err
	}
	if err := Sleep(ctx, start+workload.HoldSlot-r.now()); err != nil {
		return err
	}
	_, err := conn.Exec(ctx, "ROLLBACK")
	return err
}
