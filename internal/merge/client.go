package merge

import (
	"errors"
	"slices"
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

	lifted sqltext.Lifted
	key    []byte    // of the current statement's template
	last   *template // the one last used, which spares most look-ups
	row    row
	result Result
}

// NewClient returns a Client. While a row waits, gone is called now and then,
// on the session's goroutine, to ask whether the client has left.
func (e *Engine) NewClient(gone func() bool) *Client {
	return &Client{engine: e, waiter: newWaiter(e, gone), row: row{done: make(chan struct{}, 1)}}
}

// SetSession says whose statements follow, and under which settings.
func (c *Client) SetSession(login backend.Login, settings backend.Settings, dialect sqltext.Dialect) {
	c.scope, c.last = newScope(login, settings, dialect), nil
}

// Cancel withdraws the row of a running Insert, unless it has been sent.
func (c *Client) Cancel() { c.waiter.cancel() }

// Describe returns the description of sql if it is an insert that merges, or else nil.
func (c *Client) Describe(sql []byte, declared []uint32) *Description {
	if c.lifted.Lift(sql, c.scope.Value().dialect, true) != nil || len(declared) > c.lifted.Params {
		return nil
	}
	c.waiter.begin(c.engine.now(), describeWait, 0)
	for {
		t, stop := c.template(declared, nil)
		if stop.Outcome != Pass || t.shape == nil || c.engine.switches.off(t.shape) {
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
	err := c.lifted.Lift(r.SQL, c.scope.Value().dialect, r.Bind != nil)
	switch {
	case err == nil:
		now := c.engine.now()
		c.waiter.begin(now, c.engine.config.ParkTimeout, r.StatementTimeout)
		c.row.arrived, c.row.patience, c.row.lockTimeout = now, c.pace.Arrive(now), r.LockTimeout
		c.engine.metrics.parked.Inc()
		for c.attempt(r); c.result.Outcome == replan; {
			c.attempt(r)
		}
		c.engine.metrics.parked.Dec()
		c.engine.metrics.countInsert(c.result.Outcome)
		c.pace.Answered(c.engine.now())
	case errors.Is(err, sqltext.ErrNotInsert):
		c.result = Result{Outcome: Pass}
	default:
		c.NotePassed(r.SQL, err.Error())
		c.result = Result{Outcome: Pass}
	}
	c.row.release()
	if len(r.SQL) > keepText {
		c.lifted, c.key = sqltext.Lifted{}, nil
	}
	return &c.result
}

// attempt sets c.result for the lifted statement.
func (c *Client) attempt(r *Request) {
	bind := r.Bind
	if bind == nil {
		bind = &noParams
	}
	if len(bind.Params) != c.lifted.Params || len(r.Params) > c.lifted.Params || !bind.ParamFormats.Fits(len(bind.Params)) {
		c.pass(r, "its parameters do not fit it")
		return
	}
	t, stop := c.template(r.Params, bind.ResultFormats)
	values := parameters{bind, c.lifted.Literals}
	switch {
	case stop.Outcome != Pass:
		c.result = stop
	case t.shape == nil:
		c.pass(r, t.refusal.Reason)
	case c.engine.switches.off(t.shape):
		c.pass(r, "merging is turned off")
	case !values.equal(t.binding.Equal):
		c.pass(r, "DO UPDATE sets a value that is not the row's own")
	case r.Described != nil && !sameResult(r.Described.Fields, t.description.Fields),
		!c.row.fill(t.binding, values), !t.shape.admits(&c.row):
		t.shape.stats.replayed.Add(1)
		c.result = Result{Outcome: Replay}
	default:
		c.ride(t)
	}
}

var noParams wire.Bind

// sameResult compares what the server compares before it reuses a prepared statement.
func sameResult(a, b []wire.Field) bool {
	return slices.EqualFunc(a, b, func(a, b wire.Field) bool {
		return a.Name == b.Name && a.Type == b.Type && a.Modifier == b.Modifier
	})
}

func (c *Client) pass(r *Request, reason string) {
	c.engine.passed.add(c.scope.Value(), r.SQL, reason)
	c.result = Result{Outcome: Pass}
}

// NotePassed records an insert that the session did not offer, and why.
func (c *Client) NotePassed(sql []byte, reason string) {
	c.engine.passed.add(c.scope.Value(), sql, reason)
	c.engine.metrics.countInsert(Pass)
}

// template returns the planned template of the lifted statement. If the client
// stops waiting for it, the Result's outcome is not Pass.
func (c *Client) template(declared []uint32, formats wire.Formats) (*template, Result) {
	c.key = appendFormKey(c.key[:0], &c.lifted, declared, formats)
	now := c.waiter.began
	if t := c.last; t != nil && t.key.text == string(c.key) && t.current(now) {
		return t, Result{}
	}
	t := c.engine.template(c.scope, c.key, now, func() form { return newForm(&c.lifted, declared, formats) })
	if stop := c.waiter.wait(t.planned); stop.Outcome != Pass {
		return nil, stop
	}
	c.last = t
	return t, Result{}
}

// ride parks the row and waits for its outcome.
func (c *Client) ride(t *template) {
	row := &c.row
	t.shape.park(row)
	if stop := c.waiter.wait(row.done); stop.Outcome != Pass {
		if !t.shape.withdraw(row) {
			<-row.done
		}
		if row.outcome != Committed && row.outcome != Uncertain {
			c.result = stop
			return
		}
	}

	sequences := c.result.Sequences[:0]
	c.result = Result{Outcome: row.outcome}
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
			sequences = append(sequences, SequenceValue{OID: s.OID, Value: row.Sequences[i], Readable: s.Readable})
		}
		c.result.Sequences = sequences
	case Uncertain:
		c.result.Err = errUncertain
	case Replay, Blocked:
		if stop := c.waiter.interrupted(); stop.Outcome != Pass {
			c.result = stop
		}
	}
}
