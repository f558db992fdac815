package relay

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// Pump carries COPY data from the client to the backend. While it runs it owns the client's reader.
type Pump struct {
	In      *wire.Reader
	Conn    *backend.Conn
	Rearm   func()      // clears the client's read deadline
	Flushes bool        // the COPY came by Execute, so its end is not sent unasked
	Stop    atomic.Bool // ends Run at the next deadline of a read

	stray    byte // the type of a message that came in place of the end of the data
	synced   bool // a Sync came ahead of the data
	started  bool // data has come
	finished bool // and its end
}

// Run returns nil when the data has ended or the server wants no more.
func (p *Pump) Run() error {
	var send []byte
	for {
		if len(send) > 0 && (len(send) >= MaxAhead || !p.In.Ready()) {
			if p.Conn.Write(send) != nil {
				return nil // the reader of the backend will find out why
			}
			send = send[:0]
		}
		typ, body, err := p.In.Peek()
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			if p.Rearm(); p.Stop.Load() {
				return nil
			}
			continue
		case err != nil:
			return err
		case typ == wire.MsgCopyData && len(body) > MaxAhead: // too long to copy
			if p.Conn.Write(send) != nil || p.Conn.Write(p.In.Buffered()[:wire.HeaderLen+len(body)]) != nil {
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
		p.In.Discard(wire.HeaderLen + len(body))
	}
}

// finish ends the data. A message that does not belong to the COPY is left for the session.
func (p *Pump) finish(send []byte, typ byte, body []byte) {
	if p.finished = true; typ == wire.MsgCopyDone || typ == wire.MsgCopyFail {
		send = wire.Append(send, typ, body)
		p.In.Discard(wire.HeaderLen + len(body))
	} else {
		send, p.stray = wire.Append(send, wire.MsgCopyFail, wire.AppendString(nil, strayReason)), typ
	}
	if p.Flushes {
		send = wire.AppendEmpty(send, wire.MsgFlush)
	}
	_ = p.Conn.Write(send) // the reader of the backend will see any failure
}

const strayReason = "pgcarpool: unexpected message"

// The methods below are for when Run has returned, and the reply that ends the COPY is next.

// failure returns the body of that reply, if it is an error. The reader of the backend will see a failure to read it.
func (p *Pump) failure() []byte {
	if typ, body, err := p.Conn.R.PeekReport(1 << 20); err == nil && typ == wire.MsgErrorResponse {
		return body
	}
	return nil
}

// Stray returns the type of a message that came in place of the end of the data, if the COPY has failed for that. Else it is zero.
func (p *Pump) Stray() byte {
	if p.stray != 0 && bytes.Contains(p.failure(), []byte(strayReason)) {
		return p.stray
	}
	return 0
}

// OwesReady reports whether the pump has dropped a Sync that the server would have answered, since the COPY had failed before it
// read from the client. Later errors have a context, in the server's language, that names the COPY's line.
// So has a trigger's, but a client that has sent data goes on to another Sync, and is better off with one answer than with two.
func (p *Pump) OwesReady() bool {
	const codeBadCopy = "22P04" // of a binary header, which has no line
	if !p.Flushes || !p.synced || p.finished || p.failure() == nil {
		return false
	}
	e := wire.DecodeError(p.failure())
	return (!p.started || e.Field(wire.FieldContext) == "") && e.Code != wire.CodeCancelled && e.Code != codeBadCopy
}
