package session

import (
	"errors"
	"time"

	"pgcarpool/internal/wire"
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
	if !l.bound && !s.pinned && s.tx == wire.TxIdle {
		return s.surviveLoss()
	}
	underWay := s.midPipeline || l.replay || l.owesReplies()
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
	if l.replay && l.failed { // its error stands: nothing after it could commit
		e = nil
	} else if !s.skipping {
		s.appendOwed()
	}
	s.discard()
	return s.tellLoss(e)
}

// surviveLoss refuses a request of which nothing that runs had been sent. The session has lost nothing.
func (s *session) surviveLoss() error {
	l := s.link
	s.m.log.Warn("lost a backend before a client's statement was sent", "client", s.client.Raw.RemoteAddr(), "cause", l.broken)
	for i := len(l.ops) - 1; i >= l.head; i-- {
		s.undo(&l.ops[i], false)
	}
	if !l.failed {
		s.out = wire.Errorf("08001", "the backend went away before the statement was sent; nothing has run").Append(s.out)
	}
	s.discard()
	if !s.midPipeline {
		return s.ready()
	}
	s.midPipeline, s.skipping = false, true
	return s.sendReplies()
}

func (l *link) owesReplies() bool {
	for _, o := range l.ops[l.head:] {
		if !o.hidden {
			return true
		}
	}
	return false
}

// appendOwed acknowledges the messages before the statement. A driver may take an error that comes before
// BindComplete for a stale statement.
func (s *session) appendOwed() {
	for _, o := range s.link.ops[s.link.head:] {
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
	s.client.Raw.SetDeadline(time.Now().Add(s.m.cfg.ClientStallTimeout))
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
