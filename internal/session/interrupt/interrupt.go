// Package interrupt carries cancels, kills and wake-ups from any goroutine to a session, and to the backend or the wait
// that the session is blocked on.
package interrupt

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Signals belongs to one session. Only the methods that say so are for other goroutines.
type Signals struct {
	Parent context.Context // of all waits

	// Any goroutine may set these. Whoever does must also end the session's read or wait.
	Aborted atomic.Bool // the connection has been reset
	Killed  atomic.Bool // the session must end as by pg_terminate_backend
	Woken   atomic.Bool // it should look at its notifications, its backend and the drain

	cancelled atomic.Bool // a cancel has come since the request began
	unread    unread

	mu         sync.Mutex    // held for as long as a cancel is on its way to the server
	running    *backend.Conn // where a cancel goes
	cancelLost bool          // a cancel may yet reach that backend
	wait       context.Context
	stopWait   context.CancelFunc
}

// unread is what the session and a cancel know of input that has not been served.
//
// A client is not read while its last backend is scrubbed, its BEGIN is sent, or memory is short. A cancel that comes
// meanwhile is for the next request if that has arrived already, and otherwise for none.
type unread struct {
	mu        sync.Mutex  // keeps an answer from coming between a cancel's look at the input and its note
	buffered  atomic.Bool // some had been read when the last request was answered
	cancelled atomic.Bool // a cancel has come behind some since then
}

// NoteCancel precedes the Interrupt for a client's own cancel. readable tells whether its socket has input. Any goroutine may call it.
func (s *Signals) NoteCancel(readable func() bool) {
	s.unread.mu.Lock()
	defer s.unread.mu.Unlock()
	if s.unread.buffered.Load() || readable() {
		s.unread.cancelled.Store(true)
	}
}

// Interrupt cancels the request, and ends what the session waits for. first is called once the request counts as cancelled.
// If the wait is for a backend, stop must make that return, and report whether it may yet be hit. Any goroutine may call it.
func (s *Signals) Interrupt(first func(), stop func(running *backend.Conn) (unfit bool)) {
	s.cancelled.Store(true)
	first()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopWait != nil {
		s.stopWait()
	}
	if s.running != nil && stop(s.running) {
		s.cancelLost = true
	}
}

// Cancelled reports whether the current request has been.
func (s *Signals) Cancelled() bool { return s.cancelled.Load() }

// DropCancel comes ahead of work that no request has asked for.
func (s *Signals) DropCancel() { s.cancelled.Store(false) }

// BeginRequest drops a cancel that came for earlier messages, or while the client had none unanswered.
func (s *Signals) BeginRequest() {
	if s.cancelled.Load() {
		s.cancelled.Store(s.unread.cancelled.Swap(false))
		if s.Killed.Load() {
			s.cancelled.Store(true)
		}
	}
	s.unread.buffered.Store(false)
}

// Answered must come before a request's last reply is sent. buffered says that further input has been read.
func (s *Signals) Answered(buffered bool) {
	s.unread.mu.Lock()
	defer s.unread.mu.Unlock()
	s.unread.buffered.Store(buffered)
	s.unread.cancelled.Store(false)
}

// SetRunning says where a cancel goes. It waits for one that is on its way, so that none can reach the backend's next
// user: the server has sent its signal by the time it hangs up on the request. It reports whether one may do so all the same.
func (s *Signals) SetRunning(conn *backend.Conn) (cancelLost bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	cancelLost, s.running, s.cancelLost = s.cancelLost, conn, false
	return cancelLost
}

// Context returns one that the next cancel ends. It is made anew only after one has.
func (s *Signals) Context() context.Context {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wait == nil || s.wait.Err() != nil {
		s.wait, s.stopWait = context.WithCancel(s.Parent)
	}
	return s.wait
}

// Arriving returns the context of a wait for a message that has begun to arrive.
func (s *Signals) Arriving() context.Context {
	s.unread.buffered.Store(true)
	ctx := s.Context()
	if s.unread.cancelled.Load() {
		return AtOnce()
	}
	return ctx
}

// Patience returns the context of a statement's wait. A cancel ends it, even one that came before the wait began,
// and so does a timeout unless that is zero.
func (s *Signals) Patience(timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx := s.Context()
	switch {
	case s.cancelled.Load():
		return AtOnce(), func() {}
	case timeout > 0:
		return context.WithTimeout(ctx, timeout)
	}
	return ctx, func() {}
}

// Close frees the context of a session that is ending.
func (s *Signals) Close() {
	if s.stopWait != nil {
		s.stopWait()
	}
}

// AtOnce returns the context of a call that must not wait.
func AtOnce() context.Context {
	ctx, stop := context.WithCancel(context.Background())
	stop()
	return ctx
}
