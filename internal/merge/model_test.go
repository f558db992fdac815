package merge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/prometheus/client_golang/prometheus"

	"pgcarpool/internal/merge/batch"
	"pgcarpool/internal/merge/catalog"
	"pgcarpool/internal/merge/flush"
	"pgcarpool/internal/merge/plan"
	"pgcarpool/internal/merge/value"
	"pgcarpool/internal/pg/sqltext"
	"pgcarpool/internal/pg/wire"
	"pgcarpool/internal/upstream/backend"
	"pgcarpool/internal/upstream/pool"
)

// database is a model of a server, for real engines under a fake clock. A row is a number.
type database struct {
	cores           chan struct{}
	fixed, perRow   time.Duration // of a core
	commit, perRead time.Duration // spent waiting
	upserts         bool          // a row's number is its key

	mu      sync.Mutex
	random  *rand.Rand
	faults  float64 // the chance that a transaction meets one
	stored  map[int]int
	written int64
	flushes int
	waits   batch.Waits
	// searches are the times of those for stuck flushes.
	searches []time.Time
	// bad says whether a row fails, and lockedTill until when it must wait.
	bad         func(row int) bool
	lockedTill  func(row int) time.Time
	tableLocked func(row int) bool // may be nil
	slow        int                // a row that outlasts any statement
	reached     map[string]int     // the branches that were taken
}

func newDatabase(seed uint64, cores int) *database {
	return &database{
		cores: make(chan struct{}, cores), fixed: 300 * time.Microsecond, perRow: 20 * time.Microsecond, commit: 300 * time.Microsecond,
		random: rand.New(rand.NewPCG(seed, 0)), stored: map[int]int{}, reached: map[string]int{},
		bad: func(int) bool { return false }, lockedTill: func(int) time.Time { return time.Time{} },
	}
}

// work takes a core in slices, as a scheduler would give it, and returns how long that took.
func (d *database) work(rows int) time.Duration {
	var began time.Time // when it first had one
	left := d.fixed + time.Duration(rows)*d.perRow
	d.mu.Lock()
	d.waits.Running++
	d.mu.Unlock()
	for ; left > 0; left -= time.Millisecond {
		d.cores <- struct{}{}
		if began.IsZero() {
			began = time.Now()
		}
		time.Sleep(min(left, time.Millisecond))
		<-d.cores
	}
	d.mu.Lock()
	d.waits.Running--
	d.waits.Reading++
	d.mu.Unlock()
	time.Sleep(time.Duration(rows) * d.perRead)
	d.mu.Lock()
	d.waits.Reading--
	d.mu.Unlock()
	return time.Since(began)
}

// fault draws what goes wrong with a transaction, or "".
func (d *database) fault(kinds ...string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.random.Float64() >= d.faults {
		return ""
	}
	kind := kinds[d.random.IntN(len(kinds))]
	d.reached[kind]++
	return kind
}

func (d *database) mark(branch string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reached[branch]++
}

func (d *database) store(rows ...*flush.Row) {
	time.Sleep(d.commit)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.flushes++
	for _, r := range rows {
		d.stored[numberOf(r)]++
		d.written++
		r.Fate, r.Reply = flush.Stored, strconv.AppendInt(r.Reply[:0], int64(numberOf(r)), 10)
	}
}

func numberOf(r *flush.Row) int {
	n, _ := strconv.Atoi(string(r.Own.Bind.Params[0]))
	return n
}

// model is one node's backends on a database.
type model struct {
	*database
	backends int
	free     map[pool.Class]chan struct{}
}

func (m *model) limit(class pool.Class) int {
	if class == pool.Waiter {
		return max(1, m.backends/8)
	}
	return m.backends * 3 / 4
}

func (m *model) lease(ctx context.Context, class pool.Class, _ scope) (lease, error) {
	select {
	case m.free[class] <- struct{}{}:
	default:
		select {
		case m.free[class] <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return &modelLease{database: m.database, free: m.free[class], cancelled: make(chan struct{})}, nil
}

func (d *database) readLoad() (reading, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return reading{written: d.written + 1, locks: 64, waits: d.waits, roundTrip: 50 * time.Microsecond}, nil
}

type modelLease struct {
	*database
	free      chan struct{}
	cancelled chan struct{}
	lost      bool
}

func (l *modelLease) Lost() bool { return l.lost }
func (l *modelLease) cancel()    { close(l.cancelled) }
func (l *modelLease) release()   { <-l.free }
func (l *modelLease) discard()   { <-l.free }

func (l *modelLease) Rest()                        {}
func (l *modelLease) ServerEndsStuckFlushes() bool { return false }

func (l *modelLease) EndStuckFlushes() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.searches = append(l.searches, time.Now())
	return 0
}

func (l *modelLease) AwaitLock(*flush.Shape, time.Duration, time.Duration) error { return nil }

var errModelLost = errors.New("backend lost")

func (l *modelLease) Flush(job *flush.Job) flush.Result {
	if l.lost {
		l.mark("WRONG: a lost backend was used")
	}
	rolledBack := func(err error, failure batch.Failure) flush.Result {
		return flush.Result{Outcome: batch.Outcome{End: batch.RolledBack, Failure: failure}, Sent: len(job.Rows), Err: err}
	}
	all := batch.Failure{End: len(job.Rows)}
	if l.tableLocked != nil && l.tableLocked(numberOf(job.Rows[0])) {
		time.Sleep(job.LockWait)
		all.Cause = batch.TableLocked
		return rolledBack(wire.Errorf(wire.CodeLockTimeout, ""), all)
	}
	switch kind := l.fault("lost before", "lost after", "lost unstored", "panic", "too long", "table locked", "analyzed", "guarded", "contested"); kind {
	case "lost before":
		l.lost = true
		return rolledBack(errModelLost, batch.Failure{Cause: batch.NoFault})
	case "lost after", "lost unstored", "panic":
		if kind != "lost unstored" && !l.anyFails(job.Rows) {
			l.store(job.Rows...)
		}
		if l.lost = true; kind == "panic" {
			panic("a bug")
		}
		return flush.Result{Outcome: batch.Outcome{End: batch.Uncertain}, Sent: len(job.Rows), Err: errModelLost}
	case "too long":
		return rolledBack(wire.Errorf(wire.CodeCancelled, ""), batch.Failure{Cause: batch.TooLong})
	case "table locked":
		all.Cause = batch.TableLocked
		return rolledBack(wire.Errorf(wire.CodeLockTimeout, ""), all)
	case "analyzed":
		all.Cause = batch.TableChanged
		return rolledBack(flush.ErrChanging, all)
	case "guarded", "contested": // rightly or not, the last row is left out
		last := len(job.Rows) - 1
		job.Rows[0], job.Rows[last] = job.Rows[last], job.Rows[0]
		job.Rows[last].Fate = map[string]flush.Fate{"guarded": flush.TurnedAway, "contested": flush.Contested}[kind]
		return l.send(job, job.Rows[:last])
	}
	return l.send(job, job.Rows)
}

func (l *modelLease) anyFails(rows []*flush.Row) bool {
	for _, r := range rows {
		if n := numberOf(r); l.bad(n) || time.Now().Before(l.lockedTill(n)) {
			return true
		}
	}
	return false
}

func (l *modelLease) send(job *flush.Job, rows []*flush.Row) flush.Result {
	result := flush.Result{Sent: len(rows)}
	for i, r := range rows {
		if numberOf(r) == l.slow {
			time.Sleep(800 * time.Millisecond)
			result.End, result.Err, result.Failure = batch.RolledBack, wire.Errorf(wire.CodeCancelled, ""), batch.Failure{Cause: batch.TooLong}
			if job.Careful || len(rows) == 1 {
				result.Failure = batch.Failure{Cause: batch.BadRow, First: i, End: i + 1, Named: true}
			}
			return result
		}
		if !l.anyFails(rows[i : i+1]) {
			continue
		}
		l.work(i)
		result.End, result.Failure = batch.RolledBack, batch.Failure{Cause: batch.BadRow, End: len(rows)}
		if !l.bad(numberOf(r)) {
			result.Cause = batch.BlockedRow
			time.Sleep(job.LockWait)
		}
		if job.Careful {
			l.mark("named")
			result.First, result.Failure.End, result.Named = i, i+1, true
		}
		return result
	}
	result.End, result.Worked = batch.Committed, l.work(len(rows))
	l.store(rows...)
	return result
}

func (l *modelLease) RunAlone(r *flush.Row, lockWait, _ time.Duration) flush.Verdict {
	n := numberOf(r)
	l.work(1)
	if l.lost || l.fault("lost alone") != "" {
		if !l.lost && !l.anyFails([]*flush.Row{r}) {
			l.store(r)
		}
		l.lost = true
		return flush.Verdict{End: batch.Uncertain, Err: errModelLost}
	}
	refusal := func(code string, waited bool) flush.Verdict {
		e := wire.Errorf(code, "%d", n)
		return flush.Verdict{End: batch.RolledBack, Err: e, Refusal: e, Waited: waited}
	}
	if wait := time.Until(l.lockedTill(n)); wait > 0 {
		l.mark("waited")
		select {
		case <-l.cancelled:
			l.mark("cancelled")
			return refusal(wire.CodeCancelled, true)
		case <-time.After(min(wait, lockWait)):
		}
		if wait > lockWait {
			return refusal(wire.CodeLockTimeout, true)
		}
	}
	if n == l.slow {
		time.Sleep(800 * time.Millisecond)
		return refusal(wire.CodeCancelled, true)
	}
	if l.bad(n) {
		return refusal("23514", false)
	}
	l.store(r)
	return flush.Verdict{End: batch.Committed}
}

const modelSQL = "INSERT INTO t (n) VALUES ($1) RETURNING n"

// newNode returns a real engine on the model, with a verdict on modelSQL.
func newNode(t *testing.T, d *database, backends int) *Engine {
	m := &model{database: d, backends: backends, free: map[pool.Class]chan struct{}{}}
	for _, class := range []pool.Class{pool.Flush, pool.Waiter} {
		m.free[class] = make(chan struct{}, m.limit(class))
	}
	e := newEngine(DefaultConfig(), prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
	e.connect(m)
	t.Cleanup(e.Close)

	d.plan(t, newModelClient(e))
	return e
}

// plan gives modelSQL a verdict for the client's settings.
func (d *database) plan(t *testing.T, c *Client) {
	template, err := c.findTemplate(&Request{SQL: []byte(modelSQL), Bind: &wire.Bind{Params: [][]byte{nil}}})
	if err != nil {
		t.Fatal(err)
	}
	text := value.Type{OID: pgtype.TextOID, Length: -1}
	v := &verdict{lifetime: time.Hour, planned: &planned{
		plan:        &plan.Plan{Table: &catalog.Table{OID: 1, Name: "t"}, Slots: []plan.Slot{{Type: text}}},
		binding:     &plan.Binding{Sources: []plan.Source{{Codec: value.Codec{From: text.OID, To: text}}}},
		description: new(Description),
	}}
	if d.upserts {
		v.plan.Conflict, v.plan.Keys = plan.DoUpdate, [][]int{{0}}
	}
	c.engine.cache.complete(c.engine, template, v)
	template.verdict.Store(v)
}

type modelSession struct{}

func (modelSession) Gone() bool { return false }
func (modelSession) Kick() bool { return false }

func newModelClient(e *Engine) *Client {
	c := e.NewClient(modelSession{})
	c.SetSession(backend.Login{Database: "d", User: "u"}, backend.Settings{}, sqltext.Dialect{StandardStrings: true, UTF8: true})
	return c
}

func (c *Client) insertNumber(n int, timeout time.Duration) *Result {
	c.Start(&Request{SQL: []byte(modelSQL), Bind: &wire.Bind{Params: [][]byte{fmt.Append(nil, n)}}, StatementTimeout: timeout}, true)
	return c.Finish()
}
