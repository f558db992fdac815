package merge

import (
	"errors"
	"unique"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/batch"
	"pgcarpool/internal/sqltext"
	"pgcarpool/internal/wire"
)

// keepText is the longest statement whose buffers a client keeps.
const keepText = 8 << 10

var errMisfit = errors.New("its parameters do not fit it")

// Session is what the engine needs of a client's connection.
type Session interface {
	// Gone reports whether the client has left. Finish asks now and then.
	Gone() bool
	// Kick says that Progress may have changed, and reports whether the session is following it. It is called
	// from any goroutine, and must not block.
	Kick() bool
}

// Client is one session's way into the engine. Only one goroutine at a time
// may use it, except for Cancel.
type Client struct {
	engine *Engine
	scope  unique.Handle[scope]
	mixer  *mixer // of scope; nil until it is needed
	waiter waiter
	pace   batch.Pace

	row    row
	result Result

	// The current statement.
	request  *Request
	template *template // nil if it is no insert that could merge
	lexed    *lexed    // if it had to be lexed
	line     *line     // where its row has been parked, until the client has it back
}

// NewClient returns a Client for a session.
func (e *Engine) NewClient(s Session) *Client {
	c := &Client{engine: e}
	c.waiter.init(e, s)
	c.row.bell = &c.waiter.bell
	return c
}

// SetSession says whose statements follow, and under which settings.
func (c *Client) SetSession(login backend.Login, settings backend.Settings, dialect sqltext.Dialect) {
	c.scope, c.mixer = newScope(login, settings, dialect), nil
}

// Cancel withdraws the row of the current statement, unless it has been sent.
func (c *Client) Cancel() { c.waiter.cancel() }

// Start begins to run r as part of a batch, if it can. Finish must follow, and r is borrowed until that returns.
// If mayBlock is false, Start returns at once, and the session may follow Progress before it calls Finish.
func (c *Client) Start(r *Request, mayBlock bool) {
	now := c.engine.now()
	c.request, c.waiter.hasty = r, !mayBlock
	c.waiter.begin(now, c.engine.config.ParkTimeout-r.Waited, r.StatementTimeout)
	t, err := c.findTemplate(r)
	if err != nil {
		if !errors.Is(err, sqltext.ErrNotInsert) {
			c.NotePassed(r.SQL, err.Error())
		}
		c.result.reset(Pass)
		return
	}
	c.row.arrived, c.row.pause, c.row.lockTimeout = now, c.pace.Arrive(now), r.LockTimeout
	c.engine.metrics.parked.Add(1)
	c.template = c.attempt(t, r, r.bind())
}

// Progress says how far a statement is.
type Progress uint8

// The stages of Progress.
const (
	Underway Progress = iota // the session will be kicked
	Stored                   // Finish will return Committed at once
	Involved                 // Finish may block, or return something else
)

// Progress tells how far the statement is, without blocking.
func (c *Client) Progress() Progress {
	switch {
	case c.line == nil:
		return Involved
	case !c.row.returned.Load() && c.waiter.stayAlert():
		return Underway
	case c.row.returned.Load() && c.row.outcome == Committed:
		return Stored
	}
	return Involved
}

// Finish waits for the outcome of the statement that was started.
func (c *Client) Finish() *Result {
	defer c.release()
	if c.waiter.hasty = false; c.template == nil {
		return &c.result
	}
	for c.collect(); c.result.Outcome == replan; c.collect() {
		if c.row.setBack() {
			c.runAlone(c.request, restless.Reason)
			break
		}
		t, _ := c.findTemplate(c.request) // it has been read once already
		c.template = c.attempt(t, c.request, c.request.bind())
	}
	c.engine.metrics.parked.Add(-1)
	c.engine.metrics.countInsert(c.result.Outcome)
	if c.result.Outcome == Replay || c.result.Outcome == Blocked {
		c.result.Table = c.template.lane(c.row.isHuge())
	}
	c.pace.Answered(c.engine.now())
	if cap(c.result.Row) > keepText { // only the caller holds it, so that an idle client does not
		result := c.result
		c.result.Row = nil
		return &result
	}
	return &c.result
}

// attempt parks the row if it can, and otherwise sets c.result. It returns the template that
// says most about found's form.
func (c *Client) attempt(found *template, r *Request, bind *wire.Bind) *template {
	switch t, stop := c.verdict(found); {
	case stop != nil:
		c.result = *stop
	case t == nil:
		c.runAlone(r, reasonRare)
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
	case t.refusal == restless:
		c.runAlone(r, restless.Reason)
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

// merge parks the row.
func (c *Client) merge(t *template, l *line) {
	c.row.shape, c.template, c.line = t.shape, t, l
	l.park(&c.row, !c.waiter.hasty)
}

// collect waits for the outcome of the row, if it is parked, and sets c.result.
func (c *Client) collect() {
	t, row, l := c.template, &c.row, c.line
	if l == nil {
		return
	}
	c.line = nil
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
		<-c.row.bell.rung
	}
}

func (c *Client) pass(r *Request, reason string) {
	c.engine.passed.add(c.scope.Value(), r.SQL, reason)
	c.result.reset(Pass)
}

// runAlone is pass for an insert that may be eligible, whose commit must then be durable.
func (c *Client) runAlone(r *Request, reason string) {
	c.engine.passed.add(c.scope.Value(), r.SQL, reason)
	c.result.reset(Replay)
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
	c.request, c.template, c.lexed = nil, nil, nil
}
