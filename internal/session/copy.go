package session

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"

	"github.com/pgcarpool/pgcarpool/internal/contain"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/flight"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// copyIn relays one COPY FROM STDIN. The server may send notices or an error at any time, and stops reading
// if they are not read, so a second goroutine carries the data while this one goes on with the replies.
func (s *session) copyIn(o *relay.Op) error {
	if err := s.sendReplies(); err != nil {
		return err
	}
	l := s.link
	p := &pump{in: &s.in.Reader, conn: l.Conn, rearm: s.in.Disarm, flushes: o.Kind == wire.MsgExecute}
	done := make(chan error, 1)
	s.in.Grown = true
	go func() {
		err := contain.ErrPanic
		_ = s.m.contained.Run(func() { err = p.run() })
		if err != nil {
			l.Conn.Close() // which rolls the COPY back, and ends the wait for replies
		}
		done <- err
	}()

	err := s.awaitCopyEnd()
	if err != nil {
		l.Conn.Close()
	}
	p.stop.Store(true)
	s.wake()
	if pumpErr := <-done; pumpErr != nil {
		l.Broken = pumpErr
		s.noteCutShort(o)
		return s.in.Explain(pumpErr)
	}
	if err == nil && p.flushes && p.synced && !p.finished && l.failedBeforeData(p.started) {
		l.work.flight.Copy = flight.CopySynced
	}
	if err == nil && p.stray != 0 {
		return s.refuseStray(p.stray)
	}
	return err
}

// failedBeforeData reports whether the error that ends a COPY came before the server read from the client. It would then
// have answered a Sync, and not ignored it. Later errors have a context, in the server's language, that names the COPY's line.
// So has a trigger's, but a client that has sent data goes on to another Sync, and is better off with one answer than with two.
func (l *link) failedBeforeData(sent bool) bool {
	typ, body, err := l.Conn.R.PeekReport(maxWhole)
	if err != nil || typ != wire.MsgErrorResponse {
		return false
	}
	e := wire.DecodeError(body)
	return (!sent || e.Field(fieldContext) == "") && e.Code != wire.CodeCancelled && e.Code != codeBadCopy
}

const (
	fieldContext = 'W'
	codeBadCopy  = "22P04" // of a binary header, which has no line
)

const strayReason = "pgcarpool: unexpected message"

// refuseStray ends the session, as the server does, if the COPY was still running when another message came.
func (s *session) refuseStray(typ byte) error {
	_, body, err := s.link.Conn.R.PeekReport(maxWhole)
	if err != nil || !bytes.Contains(body, []byte(strayReason)) {
		return nil // the reader of the backend will see the failure
	}
	s.link.work.flight.Fail(s.link.Ops.Pending(), &s.txn)
	s.out = wire.Errorf("08P01", "unexpected message type 0x%02X during COPY from stdin", typ).Append(s.out)
	return wire.Fatalf("08P01", "terminating connection because protocol synchronization was lost")
}

// awaitCopyEnd relays replies up to the one that ends the COPY, and leaves that unread.
func (s *session) awaitCopyEnd() error {
	for {
		typ, _, err := s.link.Conn.R.Header()
		if err != nil {
			return s.link.Lose(err)
		}
		if typ == wire.MsgCommandComplete || typ == wire.MsgErrorResponse {
			return nil
		}
		if err := s.receive(); err != nil {
			return err
		}
		if err := s.sendReplies(); err != nil {
			return err
		}
	}
}

// pump carries COPY data from the client to the backend. While it runs it owns the client's reader.
type pump struct {
	in       *wire.Reader
	conn     *backend.Conn
	rearm    func() // clears the client's read deadline
	flushes  bool   // the COPY came by Execute, so its end is not sent unasked
	stray    byte   // the type of a message that came in place of the end of the data
	synced   bool   // a Sync came ahead of the data
	started  bool   // data has come
	finished bool   // and its end
	stop     atomic.Bool
}

// run returns nil when the data has ended or the server wants no more.
func (p *pump) run() error {
	var send []byte
	for {
		if len(send) > 0 && (len(send) >= chunk || !p.in.Ready()) {
			if p.conn.Write(send) != nil {
				return nil // the reader of the backend will find out why
			}
			send = send[:0]
		}
		typ, body, err := p.in.Peek()
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			if p.rearm(); p.stop.Load() {
				return nil
			}
			continue
		case err != nil:
			return err
		case typ == wire.MsgCopyData && len(body) > chunk: // too long to copy
			if p.conn.Write(send) != nil || p.conn.Write(p.in.Buffered()[:wire.HeaderLen+len(body)]) != nil {
				return nil
			}
			send = send[:0]
		case typ == wire.MsgCopyData:
			send = wire.Append(send, typ, body)
		case typ == wire.MsgSync || typ == wire.MsgFlush: // the server ignores these during a COPY
			p.synced = p.synced || typ == wire.MsgSync && !p.started
		default:
			p.finish(send, typ, body)
			return nil
		}
		p.started = p.started || typ == wire.MsgCopyData
		p.in.Discard(wire.HeaderLen + len(body))
	}
}

// finish ends the data. A message that does not belong to the COPY is left for the session.
func (p *pump) finish(send []byte, typ byte, body []byte) {
	if p.finished = true; typ == wire.MsgCopyDone || typ == wire.MsgCopyFail {
		send = wire.Append(send, typ, body)
		p.in.Discard(wire.HeaderLen + len(body))
	} else {
		send, p.stray = wire.Append(send, wire.MsgCopyFail, wire.AppendString(nil, strayReason)), typ
	}
	if p.flushes {
		send = wire.AppendEmpty(send, wire.MsgFlush)
	}
	_ = p.conn.Write(send) // the reader of the backend will see any failure
}
