package load

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Bulk is a load of ready-made batches, with a writer for each of the workload's clients.
// It sends only the rows with a new key.
type Bulk struct {
	URL  string
	Addr string // where to connect; empty means the URL's address
	Size int    // rows in a batch
}

// Fill stores at least some rows.
func (b Bulk) Fill(ctx context.Context, w *workload.Workload, rows int64) error {
	var stored atomic.Int64
	return b.write(ctx, w, func(_, n int) bool { return stored.Add(int64(n)) < rows })
}

// Rate returns the rows a second after a warm-up. A batch can take much of a short window, so each writer
// is timed from one of its own commits to another, and all go on until the last has been.
func (b Bulk) Rate(ctx context.Context, w *workload.Workload, warmUp, window time.Duration) (rate float64, err error) {
	writers := make([]struct {
		began, ended time.Time
		rows         int
	}, w.Clients)
	var timed atomic.Int64
	from := time.Now().Add(warmUp)
	err = b.write(ctx, w, func(id, n int) bool {
		switch own, now := &writers[id], time.Now(); {
		case now.Before(from) || !own.ended.IsZero():
		case own.began.IsZero():
			own.began = now
		default:
			if own.rows += n; now.Sub(from) >= window {
				own.ended = now
				timed.Add(1)
			}
		}
		return int(timed.Load()) < len(writers)
	})
	for _, own := range writers {
		if !own.ended.IsZero() {
			rate += float64(own.rows) / own.ended.Sub(own.began).Seconds()
		}
	}
	return rate, err
}

// write calls committed after each of a writer's batches, until that returns false.
func (b Bulk) write(ctx context.Context, w *workload.Workload, committed func(writer, rows int) bool) error {
	const most = 1 << 20 // attempts in which a batch must fill
	group, ctx := errgroup.WithContext(ctx)
	for id := range w.Clients {
		group.Go(func() error {
			conn, err := Connect(ctx, b.URL, b.Addr)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			batcher := w.NewBatcher(conn, b.Size)
			for attempt, last := 0, 0; attempt-last < most; attempt++ {
				row := w.Row(record.NewToken(id, attempt), 0)
				if row.Kind != workload.Fresh {
					continue
				}
				if n, err := batcher.Add(ctx, row); err != nil || (n > 0 && !committed(id, n)) {
					return err
				} else if n > 0 {
					last = attempt
				}
			}
			return nil
		})
	}
	return group.Wait()
}
