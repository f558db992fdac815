package merge

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

const hotKey = 1

// hotRow is that of hotKey, which a flush holds until it has committed.
type hotRow struct {
	held     chan struct{}
	timeouts atomic.Int64
}

type hotLease struct {
	lease
	on *hotRow
}

func (l hotLease) Flush(job *flush.Job) flush.Result {
	at := slices.IndexFunc(job.Rows, func(r *flush.Row) bool { return numberOf(r) == hotKey })
	if at < 0 {
		return l.lease.Flush(job)
	}
	began := time.Now()
	select {
	case l.on.held <- struct{}{}:
		defer func() { <-l.on.held }()
		waited, result := time.Since(began), l.lease.Flush(job)
		result.Worked, result.Running = result.Worked+waited, result.Running+waited
		return result
	case <-time.After(job.LockWait):
	}
	l.on.timeouts.Add(1)
	failure := batch.Failure{Cause: batch.BlockedRow, End: len(job.Rows)}
	if job.Careful {
		failure.First, failure.End, failure.Named = at, at+1, true
	}
	return flush.Result{Outcome: batch.Outcome{End: batch.RolledBack, Failure: failure}, Sent: len(job.Rows), Err: wire.Errorf(wire.CodeLockTimeout, "")}
}

func TestFightOverAHotKeyEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const settled, end = 2500 * ms, 3 * time.Second
		d, began, held := newDatabase(1, 8), time.Now(), make(chan struct{}, 1)
		d.upserts, d.commit, d.hot = true, 10*ms, &hotRow{held: held}
		d.bad = func(n int) bool { return n%101 == 0 }
		var (
			wg   sync.WaitGroup
			made atomic.Int64
		)
		held <- struct{}{}
		for range 3 {
			e := newNode(t, d, 24)
			for range 100 {
				wg.Go(func() {
					for client := newModelClient(e); time.Since(began) < end; time.Sleep(ms) {
						n := hotKey + int(made.Add(1))
						if n%16 == 0 {
							n = hotKey
						}
						client.insertNumber(n, 0)
					}
				})
			}
		}
		time.Sleep(500 * ms)
		<-held
		time.Sleep(settled - time.Since(began))
		early := d.hot.timeouts.Load()
		if wg.Wait(); early == 0 || d.hot.timeouts.Load() > early {
			t.Errorf("%d flushes timed out at first, and %d two seconds after the lock had gone", early, d.hot.timeouts.Load()-early)
		}
		time.Sleep(time.Minute) // for the timers that are left
	})
}
