package session

import (
	"bytes"
	"context"
	"errors"
	"time"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/pool"
	"pgcarpool/internal/wire"
)

const (
	setUpAttempts = 3               // backends tried, while nothing of the client's has been sent
	choreTimeout  = 5 * time.Second // for a set-up, a cancel request, a second backend, or the rollback after a client has left
)

// acquire leases a backend that has the client's settings. An error is for the client, whose request has not run.
// It is FATAL if the session cannot go on. The request's first message may be given.
func (s *session) acquire(class pool.Class, table pool.Table, first []byte) *wire.Error {
	s.setState(Waiting)
	ctx := s.waitContext()
	if s.statementTimeout > 0 {
		var stop context.CancelFunc
		ctx, stop = context.WithTimeout(ctx, s.statementTimeout)
		defer stop()
	}
	for attempt := 1; ; attempt++ {
		if s.cancelled.Load() {
			return errCancelled()
		}
		lease, err := s.m.pool.AcquireFor(ctx, class, table, s.client.Login, s.settings)
		if err != nil {
			return waitError(ctx, err)
		}
		s.lease, s.link = lease, linkOf(lease.Conn, s.m.cfg.BackendStatements)
		if s.link.hadTemporary && s.needsTempBuffers(first) {
			s.discard()
			attempt--
			continue
		}
		if err = s.setUp(class); err == nil {
			break
		}
		s.discard()
		if e := asServerError(err); e.Class() == "22" || e.Class() == "42" {
			e = e.WithSeverity("FATAL")
			e.Hint = "A setting of this session is no longer valid, so pgcarpool cannot give it to a backend. Connect again."
			return e
		} else if attempt == setUpAttempts {
			return withSeverity(e, "ERROR")
		}
	}
	if s.setRunning(s.link.conn); s.cancelled.Load() { // it came during the set-up, and went to no backend
		s.discard()
		return errCancelled()
	}
	return nil
}

// needsTempBuffers reports whether the client has another temp_buffers than its backend, or may be about to.
func (s *session) needsTempBuffers(first []byte) bool {
	const name = "temp_buffers"
	want, _ := s.settings.Get(name)
	have, _ := s.link.conn.Settings().Get(name)
	return want != have || bytes.Contains(bytes.ToLower(first), []byte(name))
}

func waitError(ctx context.Context, err error) *wire.Error {
	switch {
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return errTimedOut()
	case ctx.Err() != nil:
		return errCancelled()
	}
	return asServerError(err)
}

// release returns a settled backend to the pool.
func (s *session) release() {
	if s.link.spoiled {
		s.discard()
		return
	}
	lease, l := s.detach()
	if cap(l.send) > 2*chunk {
		l.send = nil
	}
	lease.Release()
}

// discard closes the backend, if there is one.
func (s *session) discard() {
	if s.link == nil {
		return
	}
	s.setRunning(nil)
	lease, l := s.detach()
	l.forgetAll() // or clients' statements would keep its buffers alive
	lease.Discard()
}

func (s *session) detach() (*pool.Lease, *link) {
	s.unpin()
	lease, l := s.lease, s.link
	s.lease, s.link = nil, nil
	return lease, l
}

// abandon gives up the backend of a session that is ending. Many clients leave with a transaction open, so
// the backend is kept if a rollback is all that it needs.
func (s *session) abandon() {
	l := s.link
	if l == nil {
		return
	}
	s.setRunning(nil)
	if l.broken == nil && !s.pinned && !s.midPipeline && len(l.ops) == 0 && len(l.lent) == 0 && s.ctx.Err() == nil {
		l.conn.SetDeadline(time.Now().Add(choreTimeout))
		_, err := s.ask("ROLLBACK")
		if err == nil {
			err = s.resolve()
		}
		if err == nil && l.unsure {
			err = s.probeHolds()
		}
		if err == nil && !l.leftState() && len(l.reach.Locals) == 0 && s.holds == 0 && (!l.unsure || !l.ended) {
			l.conn.SetDeadline(time.Time{})
			l.drawn = true
			l.reset()
			s.release()
			return
		}
	}
	s.discard()
}

// cancel stops the client's current request, wherever it is. Any goroutine may call it.
func (s *session) cancel() {
	s.interrupt(func(running *backend.Conn) (spoiled bool) {
		if s.settingUp {
			s.cancelOwed = true
			return false
		}
		ctx, stop := context.WithTimeout(s.ctx, choreTimeout)
		defer stop()
		return running.Cancel(ctx) != nil
	})
}

// interrupt ends whatever the session waits for. If that is a backend, stop must make it return.
func (s *session) interrupt(stop func(running *backend.Conn) (spoiled bool)) {
	s.cancelled.Store(true)
	s.merger.Cancel()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopWait != nil {
		s.stopWait()
	}
	if s.running != nil && stop(s.running) {
		s.cancelLost = true
	}
}

// setRunning says where a cancel goes. It waits for one that is on its way, so that none can reach the
// backend's next user: the server has sent its signal by the time it hangs up on the request.
func (s *session) setRunning(conn *backend.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running = conn; conn == nil {
		s.settingUp, s.cancelOwed = false, false
	}
	if s.cancelLost {
		s.link.spoiled, s.cancelLost = true, false
	}
}

// waitContext returns a context that a cancel ends. It is made anew only after one has.
func (s *session) waitContext() context.Context {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waitCtx == nil || s.waitCtx.Err() != nil {
		s.waitCtx, s.stopWait = context.WithCancel(s.ctx)
	}
	return s.waitCtx
}
