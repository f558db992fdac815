package merge

import (
	"sync/atomic"
	"time"
)

// A waiting client's socket is looked at after firstLook, and then ever less often, up to maxLook.
const (
	firstLook = 50 * time.Millisecond
	maxLook   = 400 * time.Millisecond
)

// waiter blocks a client until what it waits for happens, or until its
// statement is cancelled, times out or is abandoned. Every such event rings one
// bell, because a plain receive costs much less than a select.
type waiter struct {
	engine    *Engine
	gone      func() bool
	bell      bell
	timer     *time.Timer // rings the bell
	cancelled atomic.Bool

	began    time.Duration
	deadline time.Duration
	overdue  *Result // at the deadline
}

// bell wakes a client, which then looks for the reason. It may find none.
type bell chan struct{}

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

func (w *waiter) init(e *Engine, gone func() bool) {
	w.engine, w.gone, w.bell = e, gone, make(bell, 1)
	w.timer = time.AfterFunc(time.Hour, w.bell.ring)
	w.timer.Stop()
}

// begin starts a statement that may wait for limit, or for the client's own timeout if that is shorter.
func (w *waiter) begin(now, limit, timeout time.Duration) {
	w.began, w.deadline, w.overdue = now, now+limit, stopOverdue
	if timeout > 0 && timeout < limit {
		w.deadline, w.overdue = now+timeout, stopTimedOut
	}
	w.cancelled.Store(false) // one that came between statements means nothing
}

func (w *waiter) cancel() {
	w.cancelled.Store(true)
	w.bell.ring()
}

// wait waits until done is closed and returns nil, or returns why the statement must stop.
func (w *waiter) wait(done <-chan struct{}) (stop *Result) {
	return w.until(func() bool {
		select {
		case <-done:
			return true
		case <-w.bell:
			return false
		}
	})
}

// waitFor is wait for a row to be given back.
func (w *waiter) waitFor(r *row) (stop *Result) {
	if r.returned.Load() && len(w.bell) > 0 { // as when the client ran the flight itself; no timer is needed
		<-w.bell
		return nil
	}
	return w.until(func() bool {
		<-w.bell
		return r.returned.Load()
	})
}

// until calls sleep, which must return when the bell rings, until it reports true.
func (w *waiter) until(sleep func() bool) (stop *Result) {
	defer w.timer.Stop()
	now := w.began
	for look := firstLook; ; look = min(2*look, maxLook) {
		w.timer.Reset(min(look, w.deadline-now))
		if sleep() {
			return nil
		}
		if stop := w.interrupted(); stop != nil {
			return stop
		}
		now = w.engine.now()
	}
}

// interrupted returns why the statement must stop, or nil.
func (w *waiter) interrupted() (stop *Result) {
	switch {
	case w.cancelled.Load():
		return stopCancelled
	case w.engine.now() >= w.deadline:
		return w.overdue
	case w.engine.ctx.Err() != nil:
		return stopClosing
	case w.gone():
		return stopGone
	}
	return nil
}
