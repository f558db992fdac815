package merge

import (
	"cmp"
	"errors"
	"unique"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/batch"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/wire"
)

// keepText is the longest statement whose buffers a client keeps.
const keepText = 8 << 10

var (
	noParams  wire.Bind
	errMisfit = errors.New("its parameters do not fit it")
)

// Client is one session's way into the engine. Only that session's goroutine
// may use it, except for Cancel.
type Client struct {
	engine *Engine
	scope  unique.Handle[scope]
	mixer  *mixer // of scope; nil until it is needed
	waiter waiter
	pace   batch.Pace

	row    row
	result Result
	lexed  *lexed // of the current statement, if it had to be lexed
}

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
	c.scope, c.mixer = newScope(login, settings, dialect), nil
}

// Cancel withdraws the row of a running Insert, unless it has been sent.
func (c *Client) Cancel() { c.waiter.cancel() }

// Insert runs r as part of a batch if it can, and blocks until its outcome is
// known. It borrows r's bytes until it returns.
func (c *Client) Insert(r *Request) *Result {
	defer c.release()
	bind := cmp.Or(r.Bind, &noParams)
	st := statement{scope: c.scope, sql: r.SQL, declared: r.Params, formats: bind.ResultFormats, prepared: r.Bind != nil}
	now := c.engine.now()
	c.waiter.begin(now, c.engine.config.ParkTimeout, r.StatementTimeout)
	t, err := c.findTemplate(&st)
	if err != nil {
		if !errors.Is(err, sqltext.ErrNotInsert) {
			c.NotePassed(r.SQL, err.Error())
		}
		c.result.reset(Pass)
		return &c.result
	}

	c.row.arrived, c.row.pause, c.row.lockTimeout = now, c.pace.Arrive(now), r.LockTimeout
	c.engine.metrics.parked.Add(1)
	t = c.attempt(t, r, bind)
	for c.result.Outcome == replan {
		t, _ = c.findTemplate(&st) // it has been read once already
		t = c.attempt(t, r, bind)
	}
	c.engine.metrics.parked.Add(-1)
	c.engine.metrics.countInsert(c.result.Outcome)
	if c.result.Outcome == Replay || c.result.Outcome == Blocked {
		c.result.Table = t.lane()
	}
	c.pace.Answered(c.engine.now())
	return &c.result
}

// attempt merges the row if it can, and sets c.result. It returns the template that says most about found's form.
func (c *Client) attempt(found *template, r *Request, bind *wire.Bind) *template {
	switch t, stop := c.verdict(found); {
	case stop != nil:
		c.result = *stop
	case t == nil:
		c.engine.passed.add(c.scope.Value(), r.SQL, reasonRare)
		c.result.reset(Replay) // it may be eligible, and then its commit must be durable
	default:
		c.offer(t, r, bind)
		return t
	}
	return found
}

// offer is attempt under a planned template.
func (c *Client) offer(t *template, r *Request, bind *wire.Bind) {
	values := parameters{bind: bind}
	if c.lexed != nil {
		values.literals = c.lexed.Literals
	}
	switch {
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
		c.result.Doubtful = true
	case !t.isShared():
		c.merge(t, t.shape.lineFor(&c.row))
	case !bind.ResultFormats.Fits(len(t.description.Fields)):
		c.pass(r, "its result formats do not fit it")
	default:
		c.row.keepOwn(values)
		c.merge(t, &c.mixer.line)
	}
}

// merge parks the row, waits for its outcome, and sets c.result.
func (c *Client) merge(t *template, l *line) {
	row := &c.row
	row.shape = t.shape
	l.park(row)
	if stop := c.waiter.waitFor(row); stop != nil {
		c.takeBack(l)
		if row.outcome != Committed && row.outcome != Uncertain {
			c.result = *stop
			return
		}
	}

	c.result.reset(row.outcome)
	switch row.outcome {
	case Committed:
		c.result.setCommitted(t, row)
	case Uncertain:
		c.result.Err = errUncertain
	case Replay, Blocked:
		c.result.Doubtful = !row.plausible()
		if stop := c.waiter.interrupted(); stop != nil {
			c.result = *stop
		}
	}
}

// takeBack makes the client its row's owner again. If a flight has the row, it waits for that flight.
func (c *Client) takeBack(s *line) {
	if s.withdraw(&c.row) {
		return
	}
	for !c.row.returned.Load() {
		<-c.row.bell
	}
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

// release lets go of what the client held for a statement.
func (c *Client) release() {
	c.row.release()
	if c.lexed != nil && !c.lexed.large {
		lexedPool.Put(c.lexed)
	}
	c.lexed = nil
}
