package merge

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// In its session a blocked row would get the time at which it has got a backend. So one that has its time of arrival waits in a
// patient flush of its own instead. That has the same share of the backends, place in the server's queue and timeouts.

// cancelInterval is how often such a flush is cancelled until it ends. A cancel that comes between two statements does nothing.
const cancelInterval = 50 * time.Millisecond

// waitsInFlush reports whether a blocked row should.
func (c *Client) waitsInFlush() bool {
	r := &c.row
	return r.outcome == Blocked && r.AtArrival() && !r.anyRow(func(r *row) bool { return r.suspect || r.shape.table.stale.Load() })
}

// flushPatiently waits for a backend for at most patience. Unless that runs out or p is cut short, it reports true and sets c.result.
func (c *Client) flushPatiently(p *pause, patience time.Duration) (over bool) {
	e, r := c.engine, &c.row
	ctx, interrupt := context.WithCancel(e.ctx)
	defer interrupt()
	limit := c.transactionTimeout()
	done := make(chan struct{})
	e.spawn(func() {
		defer close(done)
		limited, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		defer context.AfterFunc(p.woken, cancel)()
		l, err := e.acquireToWait(limited, r.scope.Value(), p.lane)
		refusal, refused := errors.AsType[*wire.Error](err)
		switch over = err == nil || refused; {
		case err == nil:
			c.runPatiently(ctx, l, p, limit)
		case isFatal(err): // its session says so
			r.outcome = Replay
		case refused:
			r.outcome = r.refuse(refusal)
		}
	})
	c.waiter.restart(e.now(), batch.Never-e.now())
	stop := c.waiter.wait(done, nil)
	interrupt()
	<-done
	switch r.arrived = e.now(); {
	case over && (r.outcome == Committed || r.outcome == Uncertain || stop == nil):
		c.takeOutcome(c.last, nil)
	case stop != nil:
		c.stop(stop)
	}
	c.waiter.restart(r.arrived, e.config.ParkTimeout)
	return over || stop != nil
}

// runPatiently gives the row an outcome, and ends the lease. The flush is cancelled when ctx ends.
func (c *Client) runPatiently(ctx context.Context, l pooledLease, p *pause, limit string) {
	e, r := c.engine, &c.row
	w := c.beginWait(p)
	stopCancels := cancelAfter(ctx, l.pooled.Conn)
	r.outcome = Uncertain
	panicked := e.flushPanics.Run(func() {
		job := flush.Job{Rows: []*flush.Row{&r.Row}, Units: r.unit != nil, Now: w.began, Offset: &e.offset}
		result := l.FlushPatiently(&job, flush.Waiter{
			LockTimeout: w.timeout, StatementTimeout: c.request.StatementTimeout, TransactionTimeout: limit, StopCancels: stopCancels, TakeRoom: c.takeRoom,
		})
		if r.outcome = c.judgePatient(&result, e.now()-w.began); r.outcome != Committed {
			c.returnRoom()
		}
	})
	e.waits.end(w, e.now())
	if !stopCancels() && panicked == nil {
		l.release()
	} else { // the cancel could hit its next user
		l.discard()
	}
}

// cancelAfter keeps cancelling a backend's statements once ctx has ended. stop awaits the last cancel, and reports whether there was one.
func cancelAfter(ctx context.Context, conn *backend.Conn) (stop func() (cancelled bool)) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	uncancelled := context.AfterFunc(ctx, func() {
		defer close(stopped)
		for {
			if conn.Cancel(context.WithoutCancel(ctx)) != nil {
				conn.Close()
			}
			select {
			case <-stopping:
				return
			case <-time.After(cancelInterval):
			}
		}
	})
	return sync.OnceValue(func() bool {
		if uncancelled() {
			return false
		}
		close(stopping)
		<-stopped
		return true
	})
}

// judgePatient returns the outcome of a patient flush that has taken so long.
func (c *Client) judgePatient(result *flush.Result, took time.Duration) Outcome {
	e, r := c.engine, &c.row
	passed := func(code string, timeout time.Duration) bool {
		return wire.HasCode(result.Err, code) && timeout > 0 && took >= timeout
	}
	refuse := func(with *wire.Error) Outcome {
		r.unbound = result.Unbound
		return r.refuse(with)
	}
	own, _ := errors.AsType[*wire.Error](result.Err)
	switch r.ranAlone = true; {
	case result.End == batch.Uncertain:
		e.log.Warn("a row that waited for a lock has an uncertain outcome", "table", r.shape.Plan.Table.QualifiedName(), "error", wire.Redact(result.Err))
		return Uncertain
	case result.End == batch.Committed && result.Sent == 1 && (r.Fate == flush.Stored || r.Fate == flush.Skipped):
		return Committed
	case passed(wire.CodeLockTimeout, c.request.LockTimeout):
		return refuse(stopLockedOut.Err)
	case passed(wire.CodeCancelled, c.request.StatementTimeout):
		return refuse(stopTimedOut.Err)
	case wire.HasCode(result.Err, wire.CodeCancelled), wire.HasCode(result.Err, wire.CodeDeadlock): // the first by an operator, or by its code
		return refuse(&wire.Error{Severity: own.Severity, Code: own.Code, Message: own.Message, Detail: own.Detail, Hint: own.Hint})
	case result.OutlastedClient:
		return refuse(own)
	case wire.HasCode(result.Err, wire.CodeLockTimeout) && result.Named && own.Where != "": // its code has raised that, or would not wait
		return refuse(own)
	case r.unit == nil && r.shape.Plan.AtArrival && own != nil && flush.IsDuplicate(own): // with a later time it could get past the key
		return refuse(own)
	case result.End == batch.RolledBack && result.Cause == batch.TableChanged:
		r.blamed().shape.table.record(result.Err, e.now())
		return replan
	case result.End == batch.RolledBack && result.Cause == batch.NoFault:
		return replan
	}
	// Its session would tell a bad row's error exactly. But there it could succeed, ahead of newer rivals that keep their times.
	hasRivals := r.anyRow(func(r *row) bool { return r.shape.Plan.AtArrival })
	exact := r.unit == nil && result.Named && !r.shape.Plan.Table.Deferred
	// What it has drawn is not known, and the flush has tested a deferred constraint ahead of the unit's later rows.
	unsure := r.anyRow(func(one *row) bool { return one.shape.Plan.MayDraw() || r.unit != nil && one.shape.Plan.Table.Deferred })
	if notices := r.Notices; result.IsRowsError() && !unsure && (exact || hasRivals) {
		outcome := refuse(own)
		r.Notices = notices
		return outcome
	} else if hasRivals {
		return refuse(ErrLate)
	}
	return Replay
}
