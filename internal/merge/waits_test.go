package merge

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgcarpool/internal/merge/batch"
	"pgcarpool/internal/merge/flush"
	"pgcarpool/internal/merge/plan"
	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/upstream/backend"
	"pgcarpool/internal/upstream/pool"
)

// The clock in these tests is the model's.

// lockModel adds to the model a queue for the table's lock, and the contexts of waits.
type lockModel struct {
	server
	tableFree func() time.Time // for one that joins the queue now. Polls fail until that is past.
	context   func() string    // of a row's wait that begins now
	delay     func()           // holds up the answer to a wait for the table
}

type lockLease struct {
	*modelLease
	*lockModel
	hasTable bool
}

func (m *lockModel) lease(ctx context.Context, class pool.Class, s scope) (lease, error) {
	l, err := m.server.lease(ctx, class, s)
	if err != nil {
		return nil, err
	}
	return &lockLease{modelLease: l.(*modelLease), lockModel: m}, nil
}

func (l *lockLease) awaitTable(wait time.Duration) error {
	if l.tableFree == nil || l.hasTable {
		return nil
	}
	left := time.Until(l.tableFree())
	select {
	case <-l.cancelled:
		return wire.Errorf(wire.CodeCancelled, "")
	case <-time.After(min(left, wait)):
	}
	if l.delay != nil {
		l.delay()
	}
	if l.hasTable = left <= wait; !l.hasTable {
		return wire.DecodeError([]byte("VERROR\x00C55P03\x00\x00"))
	}
	return nil
}

func (l *lockLease) AwaitLock(_ *flush.Shape, wait, _ time.Duration) error { return l.awaitTable(wait) }

func (l *lockLease) Flush(job *flush.Job) flush.Result {
	if err := l.awaitTable(job.LockWait); err != nil {
		failure := batch.Failure{Cause: batch.TableLocked, End: len(job.Rows)}
		return flush.Result{Outcome: batch.Outcome{End: batch.RolledBack, Failure: failure}, Sent: len(job.Rows), Err: err}
	}
	return l.modelLease.Flush(job)
}

func (l *lockLease) RunAlone(r *flush.Row, lockWait, now time.Duration) flush.Verdict {
	where := ""
	if l.context != nil {
		where = l.context()
	}
	v := l.modelLease.RunAlone(r, lockWait, now)
	if v.Waited {
		v.Refusal.Where = where
	}
	return v
}

func (m *lockModel) node(t *testing.T, d *database) *Engine {
	e := newNode(t, d, 24)
	m.server, e.server = e.server, m
	return e
}

// crowd sends rows with the given numbers so that they leave together and in that order, and
// reports the first that does not end as want says.
func crowd(t *testing.T, e *Engine, numbers []int, r Request, want func(n int, code string, took time.Duration) bool) {
	var (
		taken []lease
		wg    sync.WaitGroup
		once  sync.Once
	)
	for range e.server.limit(pool.Flush) {
		l, _ := e.server.lease(t.Context(), pool.Flush, scope{})
		taken = append(taken, l)
	}
	for _, n := range numbers {
		wg.Go(func() {
			c, r, began := newModelClient(e), r, time.Now()
			r.SQL, r.Bind = []byte(modelSQL), &wire.Bind{Params: [][]byte{fmt.Append(nil, n)}}
			c.Start(&r, true)
			code := ""
			if result := c.Finish(); result.Outcome == Refused {
				code = result.Err.Code
			} else if result.Outcome != Committed {
				code = fmt.Sprint("outcome ", result.Outcome)
			}
			if took := time.Since(began); !want(n, code, took) {
				once.Do(func() { t.Errorf("row %d ended with %q after %v", n, code, took) })
			}
		})
		synctest.Wait()
	}
	for _, l := range taken {
		l.release()
	}
	wg.Wait()
	time.Sleep(time.Minute) // for the timers that are left
}

func upTo(last int) (numbers []int) {
	for n := range last {
		numbers = append(numbers, n+1)
	}
	return numbers
}

// lockRows locks the rows up to last for so long.
func (d *database) lockRows(last int, length time.Duration) {
	free := time.Now().Add(length)
	d.lockedTill = func(n int) time.Time { return map[bool]time.Time{true: free}[n <= last] }
}

func lockedFor(length time.Duration) func() time.Time {
	free := time.Now().Add(length)
	return func() time.Time { return free }
}

func TestWaitForItsTableLeavesARowItsExcuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocked = 30
		d := newDatabase(1, 4)
		d.lockRows(blocked, 3*time.Second)
		e := (&lockModel{tableFree: lockedFor(980 * time.Millisecond)}).node(t, d)
		crowd(t, e, upTo(blocked+10), Request{StatementTimeout: time.Second}, func(n int, code string, _ time.Duration) bool { return (code == "") == (n > blocked) })
		template, _ := newModelClient(e).findTemplate(&Request{SQL: []byte(modelSQL), Bind: &wire.Bind{Params: [][]byte{nil}}})
		if credit := template.verdict.Load().shape.credit.Load(); credit < 0 {
			t.Errorf("rows that did need a lock have cost their shape %d", -credit)
		}
	})
}

func TestBlockedRowDoesNotLimitTheExcuseForASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDatabase(1, 4)
		d.slow = 2
		d.lockRows(1, 10*time.Second)
		crowd(t, newNode(t, d, 2), upTo(4), Request{StatementTimeout: 200 * time.Millisecond}, func(n int, code string, _ time.Duration) bool { return (code == "") == (n > d.slow) })
	})
}

func TestLockTimeoutCountsEachLockByItself(t *testing.T) {
	const timeout, first, both = 2 * time.Second, 1400 * time.Millisecond, 2800 * time.Millisecond
	const parent = `while locking tuple (0,%d) in relation "parent"` + "\n" + `SQL statement "SELECT 1 FROM ONLY "public"."parent" x FOR KEY SHARE OF x"`
	for name, c := range map[string]struct {
		table   time.Duration
		context func(since time.Duration) string
		want    string
	}{
		"its table and then a row": {first, func(time.Duration) string { return "" }, ""},
		"two parents":              {0, func(since time.Duration) string { return fmt.Sprintf(parent, min(1, since/first)) }, ""},
		"one parent":               {0, func(time.Duration) string { return fmt.Sprintf(parent, 1) }, wire.CodeLockTimeout},
		"one key": {0, func(since time.Duration) string {
			return fmt.Sprintf(`while inserting index tuple (0,%d) in relation "t_pkey"`, since)
		}, wire.CodeLockTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, began := newDatabase(1, 4), time.Now()
				d.lockRows(1, both)
				e := (&lockModel{tableFree: lockedFor(c.table), context: func() string { return c.context(time.Since(began)) }}).node(t, d)
				crowd(t, e, upTo(1), Request{LockTimeout: timeout}, func(_ int, code string, took time.Duration) bool { return code == c.want && took >= timeout })
			})
		})
	}
}

func TestLockTimeoutEndsAllWaitsForATable(t *testing.T) {
	for _, timeout := range []time.Duration{50 * time.Millisecond, time.Second, 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			e := (&lockModel{tableFree: lockedFor(time.Minute)}).node(t, newDatabase(1, 4))
			crowd(t, e, upTo(150), Request{LockTimeout: timeout}, func(_ int, code string, took time.Duration) bool {
				return code == wire.CodeLockTimeout && took >= timeout && took < timeout+timeout/10+150*time.Millisecond
			})
		})
	}
}

// Exclusive locks follow each other, so every poll fails, but no wait in the server's queue is as long as the timeout.
func TestLockTimeoutSparesRowsThatCouldGetInBetweenLocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second
		e := (&lockModel{tableFree: func() time.Time { return time.Now().Add(timeout - time.Millisecond) }}).node(t, newDatabase(1, 4))
		crowd(t, e, upTo(20), Request{LockTimeout: timeout}, func(_ int, code string, _ time.Duration) bool { return code == "" })
	})
}

// A row's number is its parent here.
func TestCrowdBehindOneParent(t *testing.T) {
	const rows, free, ms = 2000, 2, time.Millisecond
	for name, c := range map[string]struct {
		locked, timeout time.Duration
		code            string
		by              time.Duration
	}{
		"times out on time":     {200 * ms, 100 * ms, wire.CodeCancelled, 190 * ms},
		"times out no free row": {time.Minute, 300 * ms, wire.CodeCancelled, 400 * ms},
		"merges afterwards":     {300 * ms, 0, "", time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newDatabase(1, 4)
				d.lockRows(1, c.locked)
				e := newNode(t, d, 24)
				template, _ := newModelClient(e).findTemplate(&Request{SQL: []byte(modelSQL), Bind: &wire.Bind{Params: [][]byte{nil}}})
				template.verdict.Load().plan.Parents = []plan.Parent{{OID: 2, Slots: []int{0}}}
				crowd(t, e, append(slices.Repeat([]int{1}, rows), free), Request{StatementTimeout: c.timeout}, func(n int, code string, took time.Duration) bool {
					return n == free && code == "" || n != free && code == c.code && took <= c.by
				})
				if d.flushes > rows/4 {
					t.Errorf("%d rows took %d commits", rows, d.flushes)
				}
			})
		})
	}
}

// The context of a wait for a parent is given to other clients' rows.
func TestContextOfAWaitKeepsNoParameters(t *testing.T) {
	const check = "while locking tuple (0,1) in relation \"p\"\n" +
		`SQL statement "SELECT 1 FROM ONLY "public"."p" x WHERE "id" OPERATOR(pg_catalog.=) $1 FOR KEY SHARE OF x"`
	for where, want := range map[string]string{
		check: check,
		check + "\nunnamed portal with parameters: $1 = '1', $2 = 'two\nlines'":  check,
		check + "\nunbenanntes Portal mit Parametern: $1 = NULL, $2 = 'secret'":  check,
		"unnamed portal with parameters: $1 = 'FROM ONLY public.p x \nand more'": "",
	} {
		var body []byte
		for _, field := range []string{"SERROR", "VERROR", "C" + wire.CodeLockTimeout, "W" + where} {
			body = wire.AppendString(body, field)
		}
		var r row
		if r.noteWait(wire.DecodeError(append(body, 0)), 0); r.blockedIn != want {
			t.Errorf("%q was kept as %q", where, r.blockedIn)
		}
	}
}

// The answers to a poll and to the ticket are both late, and the poll's failure comes first.
func TestStalledLinkMakesNoLockTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		m := &lockModel{tableFree: lockedFor(400 * time.Millisecond), delay: func() {
			if since := time.Since(began); since > 250*time.Millisecond && since < 1400*time.Millisecond {
				time.Sleep(1200 * time.Millisecond)
			}
		}}
		crowd(t, m.node(t, newDatabase(1, 4)), upTo(1), Request{LockTimeout: time.Second}, func(_ int, code string, _ time.Duration) bool { return code == "" })
	})
}

// Only a wait that began under the first of two locks gets the table between them.
func TestSecondQueueGetsInBetweenTwoLocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gap, end = 3300 * time.Millisecond, time.Minute
		d, began := newDatabase(1, 4), time.Now()
		e := (&lockModel{tableFree: func() time.Time {
			if time.Since(began) < gap-100*time.Millisecond {
				return began.Add(gap)
			}
			return began.Add(end)
		}}).node(t, d)
		var wg sync.WaitGroup
		for n, arrives := range []time.Duration{0, 1800 * time.Millisecond} {
			c := newModelClient(e)
			in := c.scopes.plain.Value()
			c.SetSession(in.login, backend.Settings{}.With("work_mem", fmt.Sprint(1000+n)), in.dialect)
			d.plan(t, c)
			wg.Go(func() {
				time.Sleep(arrives)
				if r := c.insertNumber(n+1, 4*time.Second); r.Outcome != Committed {
					t.Errorf("row %d has the outcome %d: %v", n, r.Outcome, r.Err)
				}
			})
		}
		wg.Wait()
		time.Sleep(time.Minute) // for the timers that are left
	})
}
