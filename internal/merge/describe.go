package merge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Waits says how a session waits for a description.
type Waits struct {
	InPause func() time.Duration // for how long it may, while the node is paused
	// Backend is called while the table is locked. The Parse then waits as a blocked row does, so that a crowd does not take all backends.
	Backend AwaitBackend
}

// Describe returns the description of r if it is an insert that merges, or else nil. Its client will be held to it,
// so it rests on a check under the table's lock that began after the call. Clients that ask together share one.
// An error is for the client, and says that one of r's timeouts has ended its wait for that lock.
func (c *Client) Describe(r *Request, w Waits) (*Description, *wire.Error) {
	defer c.release()
	e := c.engine
	asked, inPause := e.now(), w.InPause
	var lockedAt time.Duration
	c.waiter.begin(asked, e.config.Limits.StudyWait) // it soon leaves the waiting to the server
	e.studies.describing.Add(1)
	defer e.studies.describing.Add(-1)
	waitsOn := func(stop *Result) bool {
		now := e.now()
		if stop == stopOverdue && !e.server.down() && !e.server.paused() && now < asked+e.crowdPatience(e.studies.describing.Load(), e.config.Limits.StudyWait) {
			c.waiter.restart(now, e.config.Limits.StudyWait)
			return true
		}
		if stop != stopOverdue || now >= asked+inPause() || !e.server.paused() {
			return false
		}
		c.waiter.restart(now, min(e.config.Limits.StudyWait, asked+inPause()-now))
		return true
	}
	for {
		t, err := c.findTemplate(&Request{SQL: r.SQL, Params: r.Params, Bind: &noParams, Proof: r.Proof})
		if sqltext.HasParts(err) {
			return c.describeRows(r, w)
		} else if err != nil || e.switches.offByName(t.form.table) {
			return nil, nil
		}
		t, v, stop := c.choose(t)
		if now := e.now(); stop == stopOverdue && c.waitsInLine(t.studying(), now) {
			c.waiter.restart(now, e.config.Limits.StudyWait)
			continue
		} else if c.mayDescribe(t, v) {
			if stop = c.confirm(t, v, asked); stop == nil {
				return v.description, nil
			} else if stop == stopToReplan {
				continue
			}
		}
		if stop == stopBlocked && c.row.obstacle == tableLock {
			lockedAt = cmp.Or(lockedAt, e.now())
			if retry, refusal := c.awaitLock(r, t, lockedAt, w.Backend); !retry {
				return nil, refusal
			}
			asked = e.now()
		} else if !waitsOn(stop) {
			return nil, nil
		}
	}
}

// awaitLock offers a Parse whose table has been locked since some time to its session, and reports whether to try again.
func (c *Client) awaitLock(r *Request, t *template, since time.Duration, await AwaitBackend) (retry bool, _ *wire.Error) {
	e := c.engine
	waited := e.now() - since
	patience := min(max(2*waited, firstRetry), blockedLasts/2)
	for _, limit := range []struct {
		timeout time.Duration
		stop    *Result
	}{{r.LockTimeout, stopLockedOut}, {r.StatementTimeout, stopTimedOut}} {
		if limit.timeout > 0 {
			if patience = min(patience, limit.timeout-waited); patience <= 0 {
				return false, limit.stop.Err
			}
		}
	}
	if await(context.Background(), t.lane(e.spellings.seed, false), patience) {
		return false, nil
	}
	c.waiter.restart(e.now(), e.config.Limits.StudyWait)
	return c.waiter.interrupted() == nil, nil
}

// mayDescribe reports whether a verdict, which may be nil, has the description that the client's own Parse would get.
func (c *Client) mayDescribe(t *template, v *verdict) bool {
	return v != nil && v.shape != nil && !v.borrowed && !v.literalsParsed && !c.mayMisread(t) && !c.engine.switches.off(v.plan.Table)
}

// askedDescription holds if its check passes, and has begun since some time.
type askedDescription struct {
	*Description
	check *check
	since time.Duration
}

// AskToDescribe begins Describe for a session that must not block, and reports whether it could. The session may then follow Described.
func (c *Client) AskToDescribe(sql []byte, declared []uint32, proof Proof) bool {
	defer c.release()
	e, w := c.engine, &c.waiter
	w.begin(e.now(), e.config.Limits.StudyWait)
	w.noBlock = true
	defer func() { w.noBlock = false }()
	t, err := c.findTemplate(&Request{SQL: sql, Params: declared, Bind: &noParams, Proof: proof})
	if err != nil || e.switches.offByName(t.form.table) {
		return false
	}
	t, v, _ := c.choose(t)
	if !c.mayDescribe(t, v) {
		return false
	}
	w.asked = askedDescription{v.description, e.verify(t.key.scope, v.shape.table), w.began}
	e.checks.follow(w.asked.check, &w.bell)
	return true
}

// Described tells how far that is. The description comes with Answered. After Involved, the session must call Describe.
func (c *Client) Described() (*Description, Progress) {
	asked := c.waiter.asked
	select {
	case <-asked.check.done:
		if c.waiter.asked.check = nil; asked.check.err == nil && asked.check.began >= asked.since {
			return asked.Description, Answered
		}
	default:
		if c.waiter.stayAlert() {
			return nil, Underway
		}
	}
	return nil, Involved
}

// mayMisread reports whether the client's own Parse could refuse a literal that its form's study has read under another style.
func (c *Client) mayMisread(t *template) bool {
	return c.scopes.style.SharesPlans() && c.scopes.style != flush.Neutral && strings.Contains(t.form.sql, "'")
}

// CouldMerge is CouldHaveMerged for a write that has not been offered. It is false only if the text or its study rules that out.
func (c *Client) CouldMerge(sql []byte, declared []uint32, simple, awaitsStudy bool) bool {
	defer c.release()
	r := &Request{SQL: sql, Params: declared}
	if !simple {
		r.Bind = &noParams
	}
	c.waiter.begin(c.engine.now(), c.engine.config.Limits.StudyWait)
	c.waiter.noBlock = !awaitsStudy
	defer func() { c.waiter.noBlock = false }()
	t, err := c.findTemplate(r)
	if err != nil {
		return sqltext.HasParts(err)
	}
	_, v, _ := c.choose(t)
	return v == nil || v.shape != nil
}

// confirm waits for a check of v's table that began after asked. It returns nil if v still held then.
func (c *Client) confirm(t *template, v *verdict, asked time.Duration) (stop *Result) {
	for {
		check := c.engine.verify(t.key.scope, v.shape.table)
		switch stop := c.waiter.wait(check.done, nil); {
		case stop != nil:
			return stop
		case errors.Is(check.err, flush.ErrStale):
			return stopToReplan
		case isLockTimeout(check.err):
			c.row.obstacle = tableLock
			return stopBlocked
		case check.err != nil:
			return stopToPass
		case check.began >= asked:
			return nil
		}
	}
}

func columnTypes(fields []wire.Field, table *catalog.Table) []flush.ColumnType {
	types := make([]flush.ColumnType, len(fields))
	for i, f := range fields {
		if at := slices.IndexFunc(table.Columns, func(c catalog.Column) bool { return c.Number == int(f.Column) }); at >= 0 && f.Table == table.OID {
			types[i] = flush.ColumnType{Type: table.Columns[at].Type, Collation: table.Columns[at].Collation}
		}
	}
	return types
}

// retyped reports whether the server would find that r's result has changed, although its fields are the same.
func (r *Request) retyped(now *Description) bool {
	return r.Described != nil && r.Described.Columns != nil && r.Described != now && !r.JustParsed && !slices.Equal(r.Described.Columns, now.Columns)
}

// misinformed reports whether r's client has been told other types than its Parse would find now, which only its session can deal with.
func (r *Request) misinformed(now *Description) bool {
	return r.Inferred != nil && !slices.Equal(r.Inferred, now.Params) || r.Described != nil && !sameResult(r.Described.Fields, now.Fields)
}

// sameResult compares what descriptions show of what the server compares before it reuses a prepared statement.
func sameResult(a, b []wire.Field) bool {
	return slices.EqualFunc(a, b, func(a, b wire.Field) bool {
		return a.Name == b.Name && a.Type == b.Type && a.Modifier == b.Modifier
	})
}
