package merge

import (
	"sync"
	"sync/atomic"
	"time"

	"pgcarpool/internal/batch"
)

// load is the node's estimate of the database's rows a second, which all its lines share.
type load struct {
	rate atomic.Int64

	mu       sync.Mutex
	estimate batch.Load
}

func (l *load) committed(now time.Duration, transaction uint64, rows int) {
	if transaction == 0 { // it wrote nothing
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.estimate.Committed(now, transaction, rows)
	l.rate.Store(int64(l.estimate.Rate()))
}
