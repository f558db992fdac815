package load

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"pgcarpool/internal/bench/record"
	"pgcarpool/internal/bench/workload"
)

// bulkBatch is the number of rows in each COPY of the bulk ceiling.
const bulkBatch = 500

// Bulk loads the workload's rows by binary COPY, one connection for each of its
// clients, and returns the rows a second that were committed after the warm-up.
// Only rows with a fresh key are sent, and all go to the first table.
func Bulk(ctx context.Context, w *workload.Workload, url string, warmUp, window time.Duration) (float64, error) {
	if w.Conflict() == workload.Count {
		return 0, errors.New("counters cannot be loaded by COPY")
	}
	var rows atomic.Int64
	from := time.Now().Add(warmUp)
	to := from.Add(window)
	group, ctx := errgroup.WithContext(ctx)
	for id := range w.Clients {
		group.Go(func() error {
			return workload.WithConn(ctx, url, func(conn *pgx.Conn) error {
				var data []byte
				for token := record.NewToken(id, 0); time.Now().Before(to); token += bulkBatch {
					data = appendBatch(append(data[:0], workload.CopyHeader...), w, token)
					tag, err := conn.PgConn().CopyFrom(ctx, bytes.NewReader(data), w.CopySQL(0))
					if err != nil {
						return err
					}
					if now := time.Now(); now.After(from) && now.Before(to) {
						rows.Add(tag.RowsAffected())
					}
				}
				return nil
			})
		})
	}
	err := group.Wait()
	return float64(rows.Load()) / window.Seconds(), err
}

func appendBatch(dst []byte, w *workload.Workload, first record.Token) []byte {
	var row workload.Row
	for token := first; token < first+bulkBatch; token++ {
		if row = w.Row(token, 0); row.Kind == workload.Fresh {
			dst = w.AppendTuple(dst, &row)
		}
	}
	return append(dst, 0xff, 0xff)
}
