package merge

import (
	"time"

	"pgcarpool/internal/wire"
)

// A waiting client's socket is looked at after firstLook, and then ever less often, up to maxLook.
const (
	firstLook = 50 * time.Millisecond
	maxLook   = 400 * time.Millisecond
)

// waiter blocks a client until what it waits for happens, or until its
// statement is cancelled, times out or is abandoned.
type waiter struct {
	engine    *Engine
	gone      func() bool
	cancelled chan struct{}
	timer     *time.Timer

	began    time.Duration
	deadline time.Duration
	overdue  *wire.Error // the error at the deadline
}

func newWaiter(e *Engine, gone func() bool) waiter {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return waiter{engine: e, gone: gone, cancelled: make(chan struct{}, 1), timer: timer}
}

// begin starts a statement that may wait for limit, or for the client's own timeout if that is shorter.
func (w *waiter) begin(now, limit, timeout time.Duration) {
	w.began, w.deadline, w.overdue = now, now+limit, errOverdue
	if timeout > 0 && timeout < limit {
		w.deadline, w.overdue = now+timeout, errTimedOut
	}
	w.takeCancel() // one that came between statements means nothing
}

func (w *waiter) cancel() {
	select {
	case w.cancelled <- struct{}{}:
	default:
	}
}

func (w *waiter) takeCancel() bool {
	select {
	case <-w.cancelled:
		return true
	default:
		return false
	}
}

// wait receives from done and returns a zero Result, or returns why the statement must stop.
func (w *waiter) wait(done <-chan struct{}) Result {
	select {
	case <-done:
		return Result{}
	default:
	}
	defer w.timer.Stop()
	for look := firstLook; ; look = min(2*look, maxLook) {
		w.timer.Reset(min(look, w.deadline-w.engine.now()))
		select {
		case <-done:
			return Result{}
		case <-w.cancelled:
			return Result{Outcome: Refused, Err: errCancelled}
		case <-w.timer.C:
			if stop := w.interrupted(); stop.Outcome != Pass {
				return stop
			}
		}
	}
}

// interrupted returns why the statement must stop, or a zero Result.
func (w *waiter) interrupted() Result {
	switch {
	case w.takeCancel():
		return Result{Outcome: Refused, Err: errCancelled}
	case w.engine.now() >= w.deadline:
		return Result{Outcome: Refused, Err: w.overdue}
	case w.engine.ctx.Err() != nil:
		return Result{Outcome: Refused, Err: errClosing}
	case w.gone():
		return Result{Outcome: Gone}
	}
	return Result{}
}
