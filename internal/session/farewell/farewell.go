// Package farewell ends a client's connection, so that its driver reads all that it is owed and takes nothing for more
// than it is. Package ending decides what is said; this one decides when.
package farewell

import (
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/front/dock"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/ending"
	"github.com/pgcarpool/pgcarpool/internal/session/interrupt"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// These bound each wait for a client whose session is ending.
const (
	Parting   = time.Second
	LastWords = 30 * time.Second // where it must learn of an outcome
	// asyncpg loses a pool's slot for good if it uses a connection between a goodbye and the close. This is
	// just long enough for a balancer to pass the goodbye on by itself.
	promptParting = 10 * time.Millisecond
)

// longReply is how much may be undelivered for a balancer to pass it on ahead of a close.
const longReply = 32 << 10

// Client is the connection of a session that is ending.
type Client struct {
	*auth.Client
	Socket *dock.Conn // Raw
	In     *wire.Reader
	Pace   *Pace
	Tidier *ending.Tidier

	StallTimeout time.Duration
	LeaveBy      *atomic.Pointer[time.Time] // set by a drain: when sessions stop waiting for their clients
	Signals      *interrupt.Signals
}

// Close sends the last replies, and says goodbye in the way that the cause calls for. unasked says that the client is
// idle, and loses nothing if it hears of its end a little later. The socket is set to reset when it closes, which is
// right for a crash but can discard replies.
func (c *Client) Close(out []byte, cause error, unasked bool) {
	owed := len(out) > 0 || c.Socket.Undelivered() > 0 // a goodbye alone is not worth waiting for
	prompt := errors.Is(cause, ending.ErrExited) && !c.Balanced
	if goodbye, ok := errors.AsType[*wire.Error](cause); ok {
		// As a server would, unless a driver could see the close along with a success, or a balancer cut a long reply short.
		prompt = len(out) == 0 && (!c.Balanced || c.Socket.Undelivered() < longReply)
		if prompt && unasked {
			c.letRead()
		}
		out = sqlerr.As(goodbye, "FATAL").Append(out)
	}
	if c.part(out, cause, prompt) != nil {
		return
	}
	_ = c.Socket.ResetOnClose(false)
	half, ok := c.Conn.(interface{ CloseWrite() error })
	if ok && !errors.Is(cause, ending.ErrClientLeft) && half.CloseWrite() == nil {
		c.awaitDelivery(owed)
	}
}

// letRead holds back an unasked goodbye for a client that may be behind, and could drop the reply to a commit for the close.
// A request ends the wait, and the goodbye answers it.
func (c *Client) letRead() {
	if wait := min(time.Until(c.Pace.readBy)+promptParting, time.Until(c.Pace.wroteAt)+Parting); wait > 0 {
		c.Raw.SetReadDeadline(time.Now().Add(wait))
		if _, _, err := c.In.Next(); err == nil {
			c.In.Discard(len(c.In.Buffered())) // or the rest of it would bring the close at once
		}
	}
}

// part sends the last replies, and gives the client time to read them: some drivers drop an error if they see the close
// along with it, and so does the firewall rule for HAProxy. After an error that leaves the connection open in the client's
// eyes, its next statement meets a plain close: a FATAL error would fail one more on postgres.js 3 and Sequelize.
func (c *Client) part(out []byte, cause error, prompt bool) error {
	c.Raw.SetWriteDeadline(time.Now().Add(Patience(c.Signals, c.StallTimeout)))
	c.Raw.SetReadDeadline(c.closeBy(cause))
	told := errors.Is(cause, ending.ErrTold)
	seemsOpen := told || errors.Is(cause, ending.ErrSeenOff) || errors.Is(cause, ending.ErrUnheeded)
	for begun, goesOn := false, true; goesOn; {
		if _, err := c.Conn.Write(out); err != nil {
			return err
		}
		if errors.Is(cause, ending.ErrClientLeft) {
			break
		} else if prompt {
			time.Sleep(promptParting)
			break
		}
		switch typ, body, err := c.In.Next(); {
		case err != nil:
			goesOn = false
		case seemsOpen && !begun && c.refuseStream(typ):
			out, prompt = wire.AppendReadyForQuery(out[:0], wire.TxIdle), true
		case !told, typ == wire.MsgSync && !begun: // a cursor of postgres.js 3 sends a Sync too many for an error, and would take the answer for its next statement's success
			goesOn = false
		default:
			out, goesOn = c.Tidier.Answer(out[:0], typ, body)
			begun = typ != wire.MsgSync && typ != wire.MsgQuery
		}
	}
	c.Raw.SetDeadline(time.Now().Add(Parting))
	return nil
}

// Patience returns how long a client may take to read its last replies. It may be behind with some that it is owed.
func Patience(signals *interrupt.Signals, stallTimeout time.Duration) time.Duration {
	if signals.Killed.Load() {
		return Parting
	}
	return max(LastWords, stallTimeout)
}

// refuseStream fails a request that begins a stream of node-postgres, which waits for a ReadyForQuery even after a close.
// It reports whether that is now owed.
func (c *Client) refuseStream(first byte) bool {
	if first != wire.MsgParse || c.PostgresJS {
		return false
	}
	c.Raw.SetReadDeadline(time.Now().Add(Parting))
	for _, want := range []byte{wire.MsgBind, wire.MsgDescribe, wire.MsgFlush} {
		if typ, _, err := c.In.Next(); err != nil || typ != want {
			return false
		}
	}
	_, err := c.Conn.Write(sqlerr.Shutdown().Append(nil))
	for typ := first; err == nil && typ != wire.MsgSync; {
		typ, _, err = c.In.Next()
	}
	return err == nil
}

// awaitDelivery discards the client's input until it closes, or has received all of its replies. Input for a closed
// socket is answered by a reset, which discards what is still on its way.
func (c *Client) awaitDelivery(owed bool) {
	for left, since := 0, time.Now(); time.Since(since) < c.StallTimeout; {
		_, err := io.Copy(io.Discard, c.Raw)
		unsent := c.Socket.Undelivered()
		if !errors.Is(err, os.ErrDeadlineExceeded) || !owed || unsent == 0 || c.Signals.Killed.Load() {
			return
		}
		if unsent != left {
			left, since = unsent, time.Now()
		}
		c.Raw.SetReadDeadline(time.Now().Add(Parting))
	}
}

// SkipToSync sends the replies to a failed pipeline, and reads the rest of that. It returns ErrReset if the client does not end it.
func (c *Client) SkipToSync(out []byte) error {
	c.Raw.SetDeadline(time.Now().Add(LastWords))
	if _, err := c.Conn.Write(out); err != nil {
		return ending.ErrReset
	}
	for {
		switch typ, _, err := c.In.Next(); {
		case err != nil, typ == wire.MsgQuery && len(c.In.Buffered()) == 0: // its client owes no Sync, and waits for an answer
			return ending.ErrReset
		case typ == wire.MsgSync:
			return nil
		}
	}
}
