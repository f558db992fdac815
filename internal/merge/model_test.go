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

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
)

// database is a model of a server, for real engines under a fake clock. A row is a number.
type database struct {
	cores           chan struct{}
	fixed, perRow   time.Duration // of a core
	commit, perRead time.Duration // spent waiting
	crowded         bool          // flushes beyond its cores contend, which makes all of them cost more
	ownOnly         bool          // each row needs a statement
	upserts         bool          // a row's number is its key
	children        bool          // a row's number is its parent
	hot             *hotRow       // may be nil
	backends        int           // of each node, unless that follows from their number
	locks           *lockTable    // nil unless rows claim their numbers

	mu      sync.Mutex
	random  *rand.Rand
	faults  float64 // the chance that a transaction meets one
	stored  map[int]int
	written int64
	flushes int
	engines int
	blocked int // sessions that wait for a lock
	waits   batch.Waits
	// lockedOut is the time that flushes have waited for a locked table.
	lockedOut time.Duration
	// searches are the times of those for stuck flushes.
	searches []time.Time
	// bad says whether a row fails, and lockedTill until when it must wait.
	bad         func(row int) bool
	lockedTill  func(row int) time.Time
	queue       time.Duration      // if it is not zero, whoever waits for so long gets past a row's lock
	panicsAhead bool               // each flush does, before it has sent a row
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
		time.Sleep(d.underContention(min(left, time.Millisecond)))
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
	flushing, waiting chan struct{} // have an element for each lease
}

func (m *model) limit() int                       { return cap(m.flushing) }
func (*model) down() bool                         { return false }
func (m *model) resumedWithin(time.Duration) bool { return false }
func (m *model) paused() bool                     { return false }
func (m *model) endStuckFlushes(string) int       { return 0 }
func (m *model) nodes() int                       { return m.engines }
func (m *model) noteStrain()                      {}

func (m *model) noteDelay(time.Duration) {}

func (m *model) lease(ctx context.Context, _ scope) (lease, error) {
	select {
	case m.flushing <- struct{}{}:
	default:
		select {
		case m.flushing <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	l := &modelLease{database: m.database, free: m.flushing}
	if m.hot != nil {
		return hotLease{l, m.hot}, nil
	}
	return l, nil
}

func (m *model) leaseToWait(ctx context.Context, _ scope, _ pool.Table) (lease, error) {
	select {
	case m.waiting <- struct{}{}:
		return &modelLease{database: m.database, free: m.waiting}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (*database) timeWaking() (time.Duration, error) { return 0, nil }

func (d *database) readLoad(countWaits bool) (reading, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := reading{written: d.written + 1, locks: 64, roundTrip: 50 * time.Microsecond}
	if countWaits {
		r.waits = d.shownWaits()
	}
	return r, nil
}

type modelLease struct {
	*database
	free     chan struct{}
	lost     bool
	borrowed int
}

func (l *modelLease) Lost() bool { return l.lost }
func (l *modelLease) release()   { <-l.free }
func (l *modelLease) discard()   { <-l.free }

func (l *modelLease) EndStuckFlushes() (ended int, waiting bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.searches = append(l.searches, time.Now())
	return 0, l.blocked > 0
}

func (l *modelLease) Prove([]*flush.Row, time.Duration) {}

func (l *modelLease) ParentIsLocked(*flush.Shape, time.Duration) bool {
	return l.fault("parent locked") != ""
}

var errModelLost = errors.New("backend lost")

func (l *modelLease) MayHaveStored() bool { return !l.panicsAhead }

func (l *modelLease) Flush(job *flush.Job) flush.Result {
	if l.lost {
		l.mark("WRONG: a lost backend was used")
	}
	if l.panicsAhead {
		panic("a bug")
	}
	if l.locks != nil {
		defer l.claim(job)()
	}
	rolledBack := func(err error, failure batch.Failure) flush.Result {
		return flush.Result{Outcome: batch.Outcome{End: batch.RolledBack, Failure: failure}, Sent: len(job.Rows), Err: err}
	}
	all := batch.Failure{End: len(job.Rows)}
	if l.tableLocked != nil && l.tableLocked(numberOf(job.Rows[0])) {
		time.Sleep(job.LockWait)
		l.mu.Lock()
		l.lockedOut += job.LockWait
		l.mu.Unlock()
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
	result, waitsOut := flush.Result{Sent: len(rows)}, l.queue > 0 && job.LongWait >= l.queue
	if waitsOut {
		time.Sleep(l.queue)
	}
	for i, r := range rows {
		if numberOf(r) == l.slow {
			time.Sleep(800 * time.Millisecond)
			result.End, result.Err, result.Failure = batch.RolledBack, wire.Errorf(wire.CodeCancelled, ""), batch.Failure{Cause: batch.TooLong}
			if job.Careful || len(rows) == 1 {
				result.Failure = batch.Failure{Cause: batch.BadRow, First: i, End: i + 1, Named: true}
			}
			return result
		}
		if waitsOut || !l.anyFails(rows[i:i+1]) {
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
			if result.First, result.Failure.End, result.Named = i, i+1, true; job.AsksHolder { // one transaction has all
				result.Holder = flush.Holder{Row: uint64(numberOf(r)), Lockers: 1}
			}
		}
		return result
	}
	result.End, result.Worked = batch.Committed, l.work(len(rows))
	result.Running = result.Worked
	l.store(rows...)
	return result
}

func (l *modelLease) RunAlone(r *flush.Row, lockWait, _ time.Duration) flush.Verdict {
	return l.alone(r, lockWait, l.store)
}

func (l *modelLease) Follow(*flush.Job) []flush.Followed { return nil }

func (l *modelLease) Rehearse(rows []*flush.Row, lockWait, _ time.Duration) (verdicts []flush.Verdict) {
	for _, r := range rows {
		v := l.alone(r, lockWait, func(...*flush.Row) {})
		v.End = batch.RolledBack
		verdicts = append(verdicts, v)
	}
	return verdicts
}

func (l *modelLease) alone(r *flush.Row, lockWait time.Duration, store func(...*flush.Row)) flush.Verdict {
	n := numberOf(r)
	l.work(1)
	if l.lost || l.fault("lost alone") != "" {
		if !l.lost && !l.anyFails([]*flush.Row{r}) {
			store(r)
		}
		l.lost = true
		return flush.Verdict{End: batch.Uncertain, Err: errModelLost}
	}
	refusal := func(code string) flush.Verdict {
		e := wire.Errorf(code, "%d", n)
		return flush.Verdict{End: batch.RolledBack, Err: e, Refusal: e}
	}
	if wait := time.Until(l.lockedTill(n)); wait > 0 {
		l.mark("waited")
		if time.Sleep(min(wait, lockWait)); wait > lockWait {
			return refusal(wire.CodeLockTimeout)
		}
	}
	if n == l.slow {
		time.Sleep(800 * time.Millisecond)
		return refusal(wire.CodeCancelled)
	}
	if l.bad(n) {
		return refusal("23514")
	}
	store(r)
	return flush.Verdict{End: batch.Committed}
}

const modelSQL = "INSERT INTO t (n) VALUES ($1) RETURNING n"

// newNode returns a real engine on the model, with a verdict on modelSQL.
func newNode(t *testing.T, d *database, backends int) *Engine {
	m := &model{database: d, flushing: make(chan struct{}, backends*3/4), waiting: make(chan struct{}, backends/2)}
	e := newEngine(DefaultConfig(), prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
	d.engines++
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
	v := &verdict{lifetime: 24 * time.Hour, planned: &planned{
		plan:        &plan.Plan{Table: &catalog.Table{OID: 1, Name: "t"}, Slots: []plan.Slot{{Type: text}}},
		binding:     &plan.Binding{Sources: []plan.Source{{Codec: value.Codec{From: text.OID, To: text}}}},
		description: new(Description),
	}}
	if v.plan.OwnOnly = d.ownOnly; d.children {
		v.plan.ParentSlots = []int{0}
	}
	if d.locks != nil {
		v.plan.Guards, v.plan.Keys = plan.GuardKeys, [][]int{{0}}
	}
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
	c.SetSession(backend.Login{Database: "d", User: "u"}, settings.Set{}, sqltext.Dialect{StandardStrings: true, UTF8: true})
	return c
}

// insertNumber plays a session. If the outcome is Blocked, that has run the row, and Err is the server's answer.
func (c *Client) insertNumber(n int, timeout time.Duration) *Result {
	m := c.engine.server.(*model)
	c.Start(&Request{SQL: []byte(modelSQL), Bind: &wire.Bind{Params: [][]byte{fmt.Append(nil, n)}}, StatementTimeout: timeout}, true)
	result := c.Finish(func(woken context.Context, _ pool.Table, patience time.Duration) bool {
		select {
		case m.waiting <- struct{}{}:
			return true
		case <-woken.Done():
			return false
		case <-time.After(patience):
			m.mark("retried")
			return false
		}
	})
	if result.Outcome == Blocked {
		result.Err = m.outwait(n, timeout)
		c.Replayed(result.Err == nil)
		<-m.waiting
	}
	return result
}

// outwait waits for a row's locks as its session's backend would.
func (d *database) outwait(n int, timeout time.Duration) *wire.Error {
	count := func(more int) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.blocked += more
	}
	count(1)
	defer count(-1)
	for began := time.Now(); time.Now().Before(d.lockedTill(n)) || d.tableLocked != nil && d.tableLocked(n); time.Sleep(5 * time.Millisecond) {
		if timeout > 0 && time.Since(began) >= timeout {
			return wire.Errorf(wire.CodeCancelled, "")
		} else if d.queue > 0 && time.Since(began) >= d.queue {
			break
		}
	}
	time.Sleep(5 * time.Millisecond) // its set-up, its commit and its reset
	return nil
}

// succeeded is for the result of insertNumber.
func (r *Result) succeeded() bool {
	return r.Outcome == Committed || r.Outcome == Blocked && r.Err == nil
}

func (*modelLease) renewPath(context.Context) error { return nil }
