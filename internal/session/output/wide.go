package output

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/ending"
	"github.com/pgcarpool/pgcarpool/internal/session/flight"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
)

// A client that has part of a message can only be reset, and some drivers answer a reset by sending their statement again.
// So where a write may have committed, a wide row is read whole if that takes little memory. A wider one is completed
// with filler if the backend is lost inside it, and the error that follows voids it.

// MaxWhole is the widest row that is read whole. A backend keeps a buffer of this size anyway.
const MaxWhole = 1 << 20

// streamed are the replies that carry results.
var streamed = []byte{wire.MsgDataRow, wire.MsgCopyData, wire.MsgFunctionCallResponse}

// IsWide reports whether a reply is a result that is too large to hold.
func IsWide(typ byte, length int) bool { return length > Chunk && slices.Contains(streamed, typ) }

// IsLongReport reports whether it is such a notice or error.
func IsLongReport(typ byte, length int) bool {
	return length > MaxWhole && (typ == wire.MsgNoticeResponse || typ == wire.MsgErrorResponse)
}

// Stream relays a wide reply, whose header has arrived.
func (q *Queue) Stream(length int) error {
	if err := q.Client.Flush(); err != nil {
		return err
	}
	q.Completed = false
	return q.streamNext(length)
}

// StreamReport has handle judge a long report by its start. If that is then pending, the whole takes its place.
func (q *Queue) StreamReport(length int, handle func(typ byte, start []byte) error) error {
	l := q.Line
	typ, start, err := l.Conn.R.PeekReport(Chunk)
	if err != nil {
		return l.Lose(err)
	} else if err := handle(typ, start); err != nil {
		return err
	}
	out := *q.Pending
	for rest := out; len(rest) > 0; {
		found, body, next, _ := wire.Cut(rest)
		if found == typ && bytes.Equal(body, start) {
			at := len(out) - len(rest)
			*q.Pending, q.Request.Noticed = slices.Delete(out, at, len(out)-len(next)), 0
			if err := flushFirst(q.Pending, q.Client, at); err != nil {
				return err
			}
			return q.streamNext(length)
		}
		rest = next
	}
	if err := l.Conn.R.Stream(io.Discard); err != nil {
		return l.Lose(err)
	}
	return nil
}

// streamNext passes the backend's next message on, ahead of any pending replies.
func (q *Queue) streamNext(length int) error {
	l := q.Line
	mayCommit := q.Request.Commit != flight.CommitsNothing && l.Reach.Kinds.Has(plain.Writes)
	if mayCommit && length <= MaxWhole {
		if _, _, err := l.Conn.R.Peek(); err != nil {
			return l.Lose(err)
		}
	}
	row := wideRow{to: q.Client}
	err := l.Conn.R.Stream(&row)
	if err == nil {
		return nil
	}
	if l.Broken = err; !mayCommit || row.err != nil || row.fill() != nil {
		return ending.ErrReset
	}
	return relay.ErrLost
}

// wideRow passes on one message, and follows its lengths so that it can be completed at any point.
type wideRow struct {
	to  io.Writer
	err error // of a write

	started bool
	report  bool   // it is a notice or an error
	left    int    // bytes of the message
	value   int    // bytes of the current value
	columns int    // that have not begun
	held    []byte // a header or a length that is not complete
}

func (w *wideRow) Write(p []byte) (int, error) {
	data := p
	if len(w.held) > 0 {
		data = slices.Concat(w.held, p)
	}
	rest := data
	for n := w.pass(rest); n > 0; n = w.pass(rest) {
		rest, w.left = rest[n:], w.left-n
	}
	_, w.err = w.to.Write(data[:len(data)-len(rest)])
	w.held = append([]byte(nil), rest...)
	return len(p), w.err
}

// pass returns the size of the part that p begins with, or zero if too little of that is there.
func (w *wideRow) pass(p []byte) int {
	switch {
	case w.value > 0:
		n := min(w.value, len(p))
		w.value -= n
		return n
	case w.started && len(p) >= 4:
		w.value, w.columns = max(0, int(int32(binary.BigEndian.Uint32(p)))), w.columns-1
		return 4
	case w.started || len(p) < wire.HeaderLen+2, p[0] == wire.MsgFunctionCallResponse && len(p) < wire.HeaderLen+4:
		return 0
	}
	w.started, w.left = true, 1+int(binary.BigEndian.Uint32(p[1:]))
	if p[0] != wire.MsgDataRow {
		w.value, w.report = w.left-wire.HeaderLen, !slices.Contains(streamed, p[0])
		return wire.HeaderLen
	}
	w.columns = int(binary.BigEndian.Uint16(p[wire.HeaderLen:]))
	return wire.HeaderLen + 2
}

// fill completes the message with zeros. The last column takes what the others leave, and a report's last field is filled with blanks.
func (w *wideRow) fill() error {
	zeros, blanks := make([]byte, Chunk), bytes.Repeat([]byte{' '}, Chunk)
	for w.held = nil; w.left > 0 && w.err == nil; {
		switch {
		case w.report && w.value > 2:
			_, _ = w.Write(blanks[:min(w.value-2, Chunk)])
		case w.value > 0:
			_, _ = w.Write(zeros[:min(w.value, Chunk)]) // w.err has any failure
		case w.columns > 1:
			_, _ = w.Write(zeros[:4])
		default:
			_, _ = w.Write(binary.BigEndian.AppendUint32(nil, uint32(max(0, w.left-4))))
		}
	}
	return w.err
}
