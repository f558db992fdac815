package audit

import (
	"context"
	"errors"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// checkEffects audits what triggers and functions have stored.
func (a *auditor) checkEffects(ctx context.Context, url string) error {
	return workload.WithConn(ctx, url, func(conn *pgx.Conn) error {
		for _, check := range a.workload.Checks() {
			var wrong int
			if err := conn.QueryRow(ctx, check.SQL).Scan(&wrong); err != nil {
				return err
			} else if wrong != 0 {
				a.report.violate(Corrupted, 0, "%d %s", wrong, check.What)
			}
		}
		return nil
	})
}

// Listener hears a workload's notifications on a direct connection.
type Listener struct {
	url   string
	since map[string]int64   // by table, the highest ID when it began
	heard map[string][]int64 // only its goroutine touches this until it has ended
	ended chan error
}

const lastChannel = "carpoolbench_end"

// Listen must come before the load. The Listener ends with ctx, or with Check.
func Listen(ctx context.Context, url string, w *workload.Workload) (*Listener, error) {
	l := &Listener{url: url, since: map[string]int64{}, heard: map[string][]int64{}, ended: make(chan error, 1)}
	if w.Notifying() == nil {
		return l, nil
	}
	listening := make(chan struct{})
	go func() {
		l.ended <- workload.WithConn(ctx, url, func(conn *pgx.Conn) error {
			for _, table := range w.Notifying() {
				var highest int64
				_, err := conn.Exec(ctx, "LISTEN "+lastChannel+"; LISTEN "+sqltext.QuoteIdent(table))
				if err = errors.Join(err, conn.QueryRow(ctx, "SELECT coalesce(max(id), 0) FROM "+table).Scan(&highest)); err != nil {
					return err
				}
				l.since[table] = highest
			}
			close(listening)
			return l.hear(ctx, conn)
		})
	}()
	select {
	case <-listening:
		return l, nil
	case err := <-l.ended:
		return nil, err
	}
}

func (l *Listener) hear(ctx context.Context, conn *pgx.Conn) error {
	for {
		n, err := conn.WaitForNotification(ctx)
		if err != nil || n.Channel == lastChannel {
			return err
		}
		id, _ := strconv.ParseInt(n.Payload, 10, 64) // no row has the ID 0
		l.heard[n.Channel] = append(l.heard[n.Channel], id)
	}
}

// Check demands one notification for each row that has been stored since Listen, and no other.
func (l *Listener) Check(ctx context.Context, report *Report) error {
	if len(l.since) == 0 {
		return nil
	}
	if err := workload.Exec(ctx, l.url, "NOTIFY "+lastChannel); err != nil {
		return err
	}
	return errors.Join(<-l.ended, workload.WithConn(ctx, l.url, func(conn *pgx.Conn) error {
		for table, since := range l.since {
			var missing, extra int
			err := conn.QueryRow(ctx, `SELECT count(*) FILTER (WHERE n > 0), count(*) FILTER (WHERE n < 0) FROM (SELECT sum(n) AS n FROM (
				SELECT id, 1 AS n FROM `+table+` WHERE id > $1 UNION ALL SELECT unnest($2::bigint[]), -1) both_sides GROUP BY id) balance`,
				since, l.heard[table]).Scan(&missing, &extra)
			if err != nil {
				return err
			}
			if missing > 0 {
				report.violate(Lost, 0, "%d rows of %s were not announced", missing, table)
			}
			if extra > 0 {
				report.violate(Phantom, 0, "%d IDs of %s were announced too often", extra, table)
			}
		}
		return nil
	}))
}
