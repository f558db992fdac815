package relay

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type closer struct{ closed atomic.Bool }

func (c *closer) Close() { c.closed.Store(true) }

func TestWatchdogClosesOnlyForTheQueryThatIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w watchdog
		var conn closer
		for _, takes := range []time.Duration{0, time.Minute + grace/2, 30 * time.Second, time.Minute + 2*grace} {
			w.start(time.Minute, &conn)
			time.Sleep(takes)
			if late, told := takes > time.Minute+grace, w.stop(); told != late || conn.closed.Load() != late {
				t.Errorf("after %v: told %v, closed %v", takes, told, conn.closed.Load())
			}
		}
	})
}
