package merge

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"
	"unique"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/batch"
	"pgcarpool/internal/flush"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/wire"
)

const (
	// A description may be given out for this long after its table was last checked.
	describeFresh = 100 * time.Millisecond
	// Describe cannot be cancelled, so it soon leaves the waiting to the server.
	describeWait = time.Second
	// keepText is the longest statement whose buffers a client keeps.
	keepText = 8 << 10
)

// Client is one session's way into the engine. Only that session's goroutine
// may use it, except for Cancel.
type Client struct {
	engine *Engine
	scope  unique.Handle[scope]
	waiter waiter
	pace   batch.Pace

	row    row
	result Result
	lexed  *lexed // of the current statement, if it had to be lexed
}

// statement is what selects a template.
type statement struct {
	scope    unique.Handle[scope]
	sql      []byte
	declared []uint32
	formats  wire.Formats
	prepared bool
}

// lexed is the memory for reading one statement. Idle clients share it.
type lexed struct {
	sqltext.Lifted
	key   []byte
	large bool // too large to keep
}

var lexedPool = sync.Pool{New: func() any { return new(lexed) }}

// NewClient returns a Client. While a row waits, gone is called now and then,
// on the session's goroutine, to ask whether the client has left.
func (e *Engine) NewClient(gone func() bool) *Client {
	c := &Client{engine: e}
	c.waiter.init(e, gone)
	c.row.bell = c.waiter.bell
	return c
}

// SetSession says whose statements follow, and under which settings.
func (c *Client) SetSession(login backend.Login, settings backend.Settings, dialect sqltext.Dialect) {
	c.scope = newScope(login, settings, dialect)
}

// Cancel withdraws the row of a running Insert, unless it has been sent.
func (c *Client) Cancel() { c.waiter.cancel() }

// Describe returns the description of sql if it is an insert that merges, or else nil.
func (c *Client) Describe(sql []byte, declared []uint32) *Description {
	defer c.release()
	c.waiter.begin(c.engine.now(), describeWait, 0)
	for {
		t, err := c.template(&statement{scope: c.scope, sql: sql, declared: declared, prepared: true})
		if err != nil || !t.use(c.waiter.began) || c.await(t).Outcome != Pass {
			return nil
		}
		if t.shape == nil || t.literalsParsed || c.engine.switches.off(t.plan.Table) {
			return nil
		}
		table := t.shape.table
		if table.verified.load() > max(c.engine.now()-describeFresh, c.engine.schemaChanged.load()) {
			return t.description
		}
		check := c.engine.verify(c.scope.Value(), table)
		if c.waiter.wait(check.done).Outcome != Pass || check.err != nil && !errors.Is(check.err, flush.ErrStale) {
			return nil
		}
		if check.err == nil && check.began > c.engine.schemaChanged.load() {
			return t.description
		}
	}
}

// Insert runs r as part of a batch if it can, and blocks until its outcome is
// known. It borrows r's bytes until it returns.
func (c *Client) Insert(r *Request) *Result {
	defer c.release()
	bind := cmp.Or(r.Bind, &noParams)
	st := statement{scope: c.scope, sql: r.SQL, declared: r.Params, formats: bind.ResultFormats, prepared: r.Bind != nil}
	now := c.engine.now()
	c.waiter.begin(now, c.engine.config.ParkTimeout, r.StatementTimeout)
	t, err := c.template(&st)
	if err != nil {
		if !errors.Is(err, sqltext.ErrNotInsert) {
			c.NotePassed(r.SQL, err.Error())
		}
		c.result.reset(Pass)
		return &c.result
	}

	c.row.arrived, c.row.pause, c.row.lockTimeout = now, c.pace.Arrive(now), r.LockTimeout
	c.engine.metrics.parked.Add(1)
	for c.attempt(t, r, bind); c.result.Outcome == replan; c.attempt(t, r, bind) {
		t, _ = c.template(&st) // it has been read once already
	}
	c.engine.metrics.parked.Add(-1)
	c.engine.metrics.countInsert(c.result.Outcome)
	c.pace.Answered(c.engine.now())
	return &c.result
}

// release lets go of what the client held for a statement.
func (c *Client) release() {
	c.row.release()
	if c.lexed != nil && !c.lexed.large {
		lexedPool.Put(c.lexed)
	}
	c.lexed = nil
}

// attempt sets c.result.
func (c *Client) attempt(t *template, r *Request, bind *wire.Bind) {
	if !t.use(c.waiter.began) {
		c.engine.passed.add(c.scope.Value(), r.SQL, reasonRare)
		c.result.reset(Replay) // it may be eligible, and then its commit must be durable
		return
	}
	stop := c.await(t)
	values := parameters{bind: bind}
	if c.lexed != nil {
		values.literals = c.lexed.Literals
	}
	switch {
	case stop.Outcome != Pass:
		c.result = stop
	case len(bind.Params) != t.form.clientParams || !bind.ParamFormats.Fits(len(bind.Params)):
		c.pass(r, errMisfit.Error())
	case t.shape == nil:
		c.pass(r, t.refusal.Reason)
	case c.engine.switches.off(t.plan.Table):
		c.pass(r, reasonOff)
	case !values.equal(t.binding.Equal):
		c.pass(r, "DO UPDATE sets a value that is not the row's own")
	case r.Described != nil && !sameResult(r.Described.Fields, t.description.Fields),
		!c.row.fill(t.binding, values), !t.shape.admits(&c.row):
		t.shape.stats.replayed.Add(1)
		c.result.reset(Replay)
	default:
		c.ride(t)
	}
}

var (
	noParams  wire.Bind
	errMisfit = errors.New("its parameters do not fit it")
)

// sameResult compares what the server compares before it reuses a prepared statement.
func sameResult(a, b []wire.Field) bool {
	return slices.EqualFunc(a, b, func(a, b wire.Field) bool {
		return a.Name == b.Name && a.Type == b.Type && a.Modifier == b.Modifier
	})
}

func (c *Client) pass(r *Request, reason string) {
	c.engine.passed.add(c.scope.Value(), r.SQL, reason)
	c.result.reset(Pass)
}

// NotePassed records an insert that the session did not offer, and why.
func (c *Client) NotePassed(sql []byte, reason string) {
	c.engine.passed.add(c.scope.Value(), sql, reason)
	c.engine.metrics.countInsert(Pass)
}

// template returns the template of an insert, which may still be in planning.
func (c *Client) template(st *statement) (*template, error) {
	e, now := c.engine, c.waiter.began
	if st.prepared {
		if t := e.spellings.find(st); t != nil && t.current(now) {
			return t, nil
		}
	}
	if c.lexed == nil {
		c.lexed = lexedPool.Get().(*lexed)
	}
	l := c.lexed
	l.large = len(st.sql) > keepText
	if err := l.Lift(st.sql, st.scope.Value().dialect, st.prepared); err != nil {
		return nil, err
	}
	if len(st.declared) > l.Params {
		return nil, errMisfit
	}
	l.key = appendFormKey(l.key[:0], &l.Lifted, st.declared, st.formats)
	t := e.template(st.scope, l.key, func() form { return newForm(&l.Lifted, st.declared, st.formats) })
	if st.prepared && len(l.Literals) == 0 && t.isPlanned() && t.current(now) {
		e.spellings.add(st, t)
	}
	return t, nil
}

// await waits until t is planned. If the client stops waiting, the Result's outcome is not Pass.
func (c *Client) await(t *template) Result {
	if t.isPlanned() {
		return Result{}
	}
	return c.waiter.wait(t.decided)
}

// ride parks the row and waits for its outcome.
func (c *Client) ride(t *template) {
	row := &c.row
	t.shape.park(row)
	if stop := c.waiter.waitFor(row); stop.Outcome != Pass {
		for withdrawn := t.shape.withdraw(row); !withdrawn && !row.returned.Load(); {
			<-row.bell
		}
		if row.outcome != Committed && row.outcome != Uncertain {
			c.result = stop
			return
		}
	}

	c.result.reset(row.outcome)
	switch row.outcome {
	case Committed:
		c.result.Description = t.description
		if row.Fate == flush.Stored {
			c.result.Count = 1
		}
		if len(row.Reply) > 0 {
			c.result.Row = row.Reply
		}
		for i, s := range t.shape.plan.Sequences {
			c.result.Sequences = append(c.result.Sequences, SequenceValue{OID: s.OID, Value: row.Sequences[i], Readable: s.Readable})
		}
	case Uncertain:
		c.result.Err = errUncertain
	case Replay, Blocked:
		if stop := c.waiter.interrupted(); stop.Outcome != Pass {
			c.result = stop
		}
	}
}
