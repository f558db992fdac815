package notify

import (
	"context"
	"strconv"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// A feed's server process that has stopped would hold up all its listeners, and keep their notifications from them unnoticed.
const (
	pulse       = time.Second
	stuckPulses = 10

	blockedSQL = "SELECT FROM pg_catalog.pg_lock_status() WHERE pid = $1::pg_catalog.int4 AND NOT granted"
)

// watch closes a backend that stays silent, and waits for no lock, while its server answers others.
func (f *feed) watch(ctx context.Context, conn *backend.Conn) {
	for missed := 0; missed < stuckPulses; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pulse):
		}
		if missed++; f.heard.Swap(false) {
			missed = 0
			f.hub.mu.Lock()
			f.sync()
			f.hub.unlock()
		} else if !f.mightAnswer(ctx, conn.PID) {
			missed = 0
		}
	}
	f.hub.log.Warn("the server process for notifications does not answer", "pid", conn.PID)
	conn.Close() // read reports it
}

func (f *feed) mightAnswer(ctx context.Context, pid uint32) bool {
	locks, err := f.hub.pool.QueryOwn(ctx, blockedSQL, strconv.Itoa(int(pid)))
	return err == nil && len(locks) == 0
}
