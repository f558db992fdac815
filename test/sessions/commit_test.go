package sessions

import (
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"pgcarpool/test/harness"
)

// The proxy's probes run before the Sync of a COMMIT, where a cancel may hit them.
func TestCancelsAroundCommit(t *testing.T) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		s := quietStage(t, pg, fewBackends...)
		c := s.proxied.Dial(t)
		var done atomic.Bool
		stopped := make(chan error)
		go func() {
			var err error
			for err == nil && !done.Load() {
				err = c.Cancel(s.proxy.Addr)
			}
			stopped <- err
		}()
		rollBack := func() {
			for c.Do(harness.Query("ROLLBACK")).Code() == canceled {
				t.Log("a ROLLBACK was cancelled")
			}
		}
		var stored []string
		for n := 0; n < 300 || len(stored) == 0; n++ { // on a busy machine few transactions get past the cancels
			if c.Do(harness.Query(fmt.Sprintf("BEGIN; INSERT INTO t (k) VALUES (%d)", n))).Failed() {
				rollBack()
				continue
			}
			switch replies := c.Do(harness.Query("COMMIT")); {
			case !replies.Failed():
				stored = append(stored, strconv.Itoa(n))
			case replies.Code() != canceled || replies.Lines("CommandComplete") != nil:
				t.Errorf("COMMIT:\n%v", replies)
			default:
				rollBack()
			}
		}
		done.Store(true)
		harness.Must(t, <-stopped)
		if got := s.behind.Rows(t, "SELECT k FROM t ORDER BY k"); !slices.Equal(got, stored) {
			t.Errorf("%d rows were acknowledged and %d are stored", len(stored), len(got))
		}
	})
}
