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
// statement is cancelled, overdue or abandoned. Every such event rings one
// bell, because a plain receive costs much less than a select.
type waiter struct {
	engine    *Engine
	bell      bell
	timer     *time.Timer   // rings the bell
	alarm     time.Duration // when it will, if stayAlert set it
	noBlock   bool          // the client must not block
	cancelled atomic.Bool
	stopped   atomic.Bool

	began, deadline time.Duration
	arrived         time.Duration // began, but for restarts

	asked askedDescription
}

// bell wakes a client, which then looks for the reason. It may find none.
type bell struct {
	session Session
	rung    chan struct{}
}

func (b *bell) ring() {
	if b.session.Kick() {
		return
	}
	select {
	case b.rung <- struct{}{}:
	default:
	}
}

func (w *waiter) init(e *Engine, s Session) {
	w.engine, w.bell = e, bell{session: s, rung: make(chan struct{}, 1)}
	w.timer = time.AfterFunc(time.Hour, w.bell.ring)
	w.timer.Stop()
}

// Close follows the client's last statement. Its timer would keep the whole session in memory until it rang.
func (c *Client) Close() {
	c.Replayed(false)
	c.waiter.timer.Stop()
}

// Stop is Cancel for all statements to come.
func (c *Client) Stop() { c.waiter.stopped.Store(true) }

// begin starts a statement that may wait for limit.
func (w *waiter) begin(now, limit time.Duration) {
	w.restart(now, limit)
	w.arrived = now
	w.cancelled.Store(false) // one that came between statements means nothing
	if w.stopped.Load() {
		w.cancel()
	}
}

// restart gives the statement a new time to wait.
func (w *waiter) restart(now, limit time.Duration) { w.began, w.deadline = now, now+limit }

func (w *waiter) cancel() {
	w.cancelled.Store(true)
	w.bell.ring()
}

// stayAlert reports whether the statement may go on waiting, and if so has the bell ring by its deadline.
// A timer left from an earlier statement will mostly do.
func (w *waiter) stayAlert() bool {
	now := w.engine.now()
	if w.cancelled.Load() || now >= w.deadline {
		return false
	}
	if w.alarm <= now || w.alarm > w.deadline {
		w.alarm = w.deadline
		w.timer.Reset(w.deadline - now)
	}
	return true
}

// wait waits until done is closed and returns nil, or returns why the statement must stop.
// If enough is not nil, it is asked now and then whether to return nil all the same.
func (w *waiter) wait(done <-chan struct{}, enough func() bool) (stop *Result) {
	if enough != nil && enough() {
		return nil
	}
	if w.noBlock {
		return stopToReplan
	}
	return w.until(func() bool {
		select {
		case <-done:
			return true
		case <-w.bell.rung:
			return enough != nil && enough()
		}
	})
}

// waitFor is wait for a row to be given back.
func (w *waiter) waitFor(r *row) (stop *Result) {
	if r.returned.Load() { // as when the client ran the flight itself; no timer is needed
		select {
		case <-w.bell.rung:
		default:
		}
		return nil
	}
	return w.until(func() bool {
		<-w.bell.rung
		return r.returned.Load()
	})
}

// until calls sleep, which must return when the bell rings, until it reports true.
func (w *waiter) until(sleep func() bool) (stop *Result) {
	defer w.timer.Stop()
	w.alarm = 0
	for look := firstLook; ; look = min(2*look, maxLook) {
		if w.cancelled.Load() { // its ring may have been a kick
			look = 0
		}
		w.timer.Reset(min(look, w.deadline-w.engine.now()))
		if sleep() {
			return nil
		}
		if stop := w.interrupted(); stop != nil {
			return stop
		}
	}
}

// unattended is how long a statement goes on without its client, which may send it and leave at once.
const unattended = time.Second

// interrupted returns why the statement must stop, or nil.
func (w *waiter) interrupted() (stop *Result) {
	switch {
	case w.cancelled.Load():
		return stopCancelled
	case w.engine.now() >= w.deadline:
		return stopOverdue
	case w.engine.ctx.Err() != nil:
		return stopClosing
	case w.engine.now()-w.arrived >= unattended && w.bell.session.Gone():
		return stopGone
	}
	return nil
}
