package session

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// These bound each wait for a client whose session is ending.
const (
	parting   = time.Second
	lastWords = 30 * time.Second // where it must learn of an outcome
	// asyncpg loses a pool's slot for good if it uses a connection between a goodbye and the close. This is
	// just long enough for a balancer to pass the goodbye on by itself.
	promptParting = 10 * time.Millisecond
)

// end gives up all that the session holds, and says goodbye in the way that its cause calls for. The socket
// is set to reset when it closes, which is right for a crash but can discard replies.
func (s *session) end(cause error) {
	if errors.Is(cause, errDraining) { // a pinned client keeps its locks until it is told
		cause = s.seeOff()
	}
	pinned := s.holds != 0 // it must hear at once that its locks are gone
	s.abandon()
	s.letGo()
	s.client.Leave() // an evicted client holds up the rest of its login until then
	if errors.Is(cause, errReset) || s.ctx.Err() != nil {
		return
	}
	owed := len(s.out) > 0 || s.socket.Undelivered() > 0 // a goodbye alone is not worth waiting for
	goodbye, isFatal := errors.AsType[*wire.Error](cause)
	// As a server would, unless a driver could see the close along with a success, or a balancer cut a long reply short.
	prompt := isFatal && len(s.out) == 0 && (!s.client.Balanced || s.socket.Undelivered() < chunk)
	prompt = prompt || errors.Is(cause, errExited) && !s.client.Balanced
	if prompt && isFatal && s.state() == Idle && !pinned {
		s.letRead()
	}
	if isFatal {
		s.out = withSeverity(goodbye, "FATAL").Append(s.out)
	}
	if s.part(cause, prompt) != nil {
		return
	}
	_ = s.socket.ResetOnClose(false)
	if half, ok := s.client.Conn.(interface{ CloseWrite() error }); ok && !errors.Is(cause, errClientLeft) {
		if half.CloseWrite() == nil {
			s.awaitDelivery(owed)
		}
	}
}

// letRead holds back an unasked goodbye for a client that may be behind, and could drop the reply to a commit for the close.
// A request ends the wait, and the goodbye answers it.
func (s *session) letRead() {
	if wait := min(time.Until(s.readBy)+promptParting, time.Until(s.wroteAt)+parting); wait > 0 {
		s.client.Raw.SetReadDeadline(time.Now().Add(wait))
		if _, _, err := s.in.Next(); err == nil {
			s.in.Discard(len(s.in.Buffered())) // or the rest of it would bring the close at once
		}
	}
}

// awaitDelivery discards the client's input until it closes, or has received all of its replies. Input for a closed
// socket is answered by a reset, which discards what is still on its way.
func (s *session) awaitDelivery(owed bool) {
	for left, since := 0, time.Now(); time.Since(since) < s.m.cfg.ClientStallTimeout; {
		_, err := io.Copy(io.Discard, s.client.Raw)
		unsent := s.socket.Undelivered()
		if !errors.Is(err, os.ErrDeadlineExceeded) || !owed || unsent == 0 || s.killed.Load() {
			return
		}
		if unsent != left {
			left, since = unsent, time.Now()
		}
		s.client.Raw.SetReadDeadline(time.Now().Add(parting))
	}
}

// letGo closes whatever the session still has of the node's.
func (s *session) letGo() {
	s.discard()
	if s.listener != nil {
		s.listener.Close()
		s.listener = nil
	}
	if s.stopWait != nil {
		s.stopWait()
	}
}

// refuseStream answers a request that begins a stream of node-postgres, which waits for a ReadyForQuery even after a close.
func (s *session) refuseStream(first byte) bool {
	if first != wire.MsgParse || s.client.PostgresJS {
		return false
	}
	s.client.Raw.SetReadDeadline(time.Now().Add(parting))
	for _, want := range []byte{wire.MsgBind, wire.MsgDescribe, wire.MsgFlush} {
		if typ, _, err := s.in.Next(); err != nil || typ != want {
			return false
		}
	}
	_, err := s.client.Conn.Write(errShutdown().Append(nil))
	for typ := first; err == nil && typ != wire.MsgSync; {
		typ, _, err = s.in.Next()
	}
	s.out = wire.AppendReadyForQuery(s.out, wire.TxIdle)
	return err == nil
}

// part sends the last replies, and gives the client time to read them: some drivers drop an error if they see the close
// along with it, and so does the firewall rule for HAProxy. After an error that leaves the connection open in the client's
// eyes, its next statement meets a plain close: a FATAL error would fail one more on postgres.js 3 and Sequelize.
func (s *session) part(cause error, prompt bool) error {
	if s.client.Raw.SetWriteDeadline(time.Now().Add(parting)); !s.killed.Load() { // it may be behind with replies that it is owed
		s.client.Raw.SetWriteDeadline(time.Now().Add(max(lastWords, s.m.cfg.ClientStallTimeout)))
	}
	s.client.Raw.SetReadDeadline(s.closeBy(cause))
	for begun := false; ; {
		if _, err := s.client.Conn.Write(s.out); err != nil {
			return err
		}
		if s.out = s.out[:0]; errors.Is(cause, errClientLeft) {
			break
		} else if prompt {
			time.Sleep(promptParting)
			break
		}
		typ, body, err := s.in.Next()
		if err == nil && !begun && (errors.Is(cause, errSeenOff) || errors.Is(cause, errUnheeded) || errors.Is(cause, errTold)) && s.refuseStream(typ) {
			prompt = true
			continue
		}
		// A cursor of postgres.js 3 sends a Sync too many for an error, and would take the answer for its next statement's success.
		if err != nil || !errors.Is(cause, errTold) || typ == wire.MsgSync && !begun || !s.answerAftermath(typ, body) {
			break
		}
		begun = typ != wire.MsgSync && typ != wire.MsgQuery
	}
	s.client.Raw.SetDeadline(time.Now().Add(parting))
	return nil
}
