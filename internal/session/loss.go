package session

import (
	"errors"
	"slices"
	"time"

	"pgcarpool/internal/pg/wire"
)

// Some drivers take a FATAL error or a closed socket for a stale connection, and send the statement again
// without telling the application. None does so after ERROR and ReadyForQuery, so that is how a statement
// whose backend is lost ends. The session then ends too, since the statement could still commit after the
// client's next one.

var errUnreplicated = errors.New("the commit stopped waiting for a standby")

// reportLoss tells the client what the loss of its backend means, and returns why the session ends, if
// it does.
func (s *session) reportLoss() error {
	l := s.link
	fatal, fromServer := errors.AsType[*wire.Error](l.broken)
	if !fromServer {
		fatal = wire.Fatalf("08006", "the session's backend went away")
	}
	if refused, ok := errors.AsType[beginError](l.broken); ok {
		return s.surviveLoss(refused.cause)
	}
	if alone := s.holds == 0 && s.tx == wire.TxIdle; alone && !l.bound && !s.halfPrepared() {
		return s.surviveLoss(wire.Errorf("08001", "the backend went away before the statement was sent; nothing has run"))
	} else if alone && l.isLone() && l.failed && !s.leftState() { // its error stands: nothing after it could commit
		s.forgetDraws()
		return s.surviveLoss(nil)
	}
	underWay := s.midPipeline || l.unreplicated || slices.ContainsFunc(l.ops.Pending(), func(o op) bool { return !o.hidden })
	mayCommit := underWay && (s.tx == wire.TxIdle || l.commits) && l.bound
	s.m.log.Warn("lost a client's backend", "client", s.client.Raw.RemoteAddr(), "uncertain", mayCommit, "cause", l.broken)
	if mayCommit {
		s.m.metrics.ended.uncertain.Inc()
	} else {
		s.m.metrics.ended.backendLost.Inc()
	}
	if !underWay {
		return fatal
	}

	e := fatal.WithSeverity("ERROR")
	if mayCommit {
		e = errUncertain()
		s.out = trimReplies(s.out, wire.MsgCommandComplete, wire.MsgPortalSuspended, wire.MsgDataRow)
	}
	if l.isLone() && l.failed {
		e = nil
	} else if !s.skipping {
		s.appendOwed()
	}
	s.discard()
	return s.tellLoss(e)
}

// halfPrepared reports whether a whole request has prepared a statement, and would now fail. A server never does that and goes on,
// so a driver would take the name for free, and get 42P05 from then on.
func (s *session) halfPrepared() bool {
	l := s.link
	done := l.named
	for _, o := range l.ops.Pending() {
		if o.typ == wire.MsgParse && !o.hidden && len(o.name) > 0 {
			done--
		}
	}
	return done > 0 && !l.failed && !s.midPipeline
}

// surviveLoss fails a request that has certainly stored nothing, with e unless it has had its error. The session has lost nothing.
func (s *session) surviveLoss(e *wire.Error) error {
	l := s.link
	s.m.log.Warn("lost a backend before a client's statement could commit", "client", s.client.Raw.RemoteAddr(), "cause", l.broken)
	ops := l.ops.Pending()
	for i := range slices.Backward(ops) {
		s.undo(&ops[i], false)
	}
	if l.failed {
		e = nil
	}
	if s.discard(); s.tx != wire.TxIdle {
		s.failBegun()
	}
	return s.refuse(e, !s.midPipeline)
}

// appendOwed acknowledges the messages before the statement. A driver may take an error that comes before
// BindComplete for a stale statement.
func (s *session) appendOwed() {
	for _, o := range s.link.ops.Pending() {
		switch {
		case o.hidden:
		case o.typ == wire.MsgParse:
			s.out = wire.AppendEmpty(s.out, wire.MsgParseComplete)
		case o.typ == wire.MsgClose:
			s.out = wire.AppendEmpty(s.out, wire.MsgCloseComplete)
		case o.typ == wire.MsgBind:
			s.out = wire.AppendEmpty(s.out, wire.MsgBindComplete)
		default:
			return
		}
	}
}

// tellLoss ends the current request with e. It reports a failed transaction, which makes pools drop the
// connection instead of finding it closed later.
func (s *session) tellLoss(e *wire.Error) error {
	if e != nil {
		s.out = e.Append(s.out)
	}
	if s.midPipeline {
		if err := s.skipToSync(); err != nil {
			return err
		}
	}
	s.out = wire.AppendReadyForQuery(s.out, wire.TxFailed)
	return errTold
}

// skipToSync reads the rest of a failed pipeline. A client that does not end it gets a reset.
func (s *session) skipToSync() error {
	s.client.Raw.SetDeadline(time.Now().Add(lastWords))
	if _, err := s.client.Conn.Write(s.out); err != nil {
		return errReset
	}
	s.out = s.out[:0]
	for {
		typ, _, err := s.in.Next()
		if err != nil {
			return errReset
		}
		if typ == wire.MsgSync {
			return nil
		}
	}
}
