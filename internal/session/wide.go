package session

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// A client that has part of a message can only be reset, and some drivers answer a reset by sending their statement again.
// So where a write may have committed, a wide row is read whole if that takes little memory. A wider one is completed
// with filler if the backend is lost inside it, and the error that follows voids it.

// maxWhole is the widest row that is read whole. A backend keeps a buffer of this size anyway.
const maxWhole = 1 << 20

// streamed are the replies that carry results.
var streamed = []byte{wire.MsgDataRow, wire.MsgCopyData, wire.MsgFunctionCallResponse}

// stream relays a large one of those without holding it.
func (s *session) stream(length int) error {
	l := s.link
	if err := s.sendReplies(); err != nil {
		return err
	}
	mayCommit := l.commit != commitsNothing && l.reach.Kinds.Has(plain.Writes)
	if l.completed = false; mayCommit && length <= maxWhole {
		if _, _, err := l.conn.R.Peek(); err != nil {
			return l.lose(err)
		}
	}
	row := wideRow{to: s}
	err := l.conn.R.Stream(&row)
	if err == nil {
		return nil
	}
	if l.broken = err; !mayCommit || row.err != nil || row.fill() != nil {
		return errReset
	}
	return errBackendLost
}

// wideRow passes on one message, and follows its lengths so that it can be completed at any point.
type wideRow struct {
	to  io.Writer
	err error // of a write

	started bool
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
		w.value = w.left - wire.HeaderLen
		return wire.HeaderLen
	}
	w.columns = int(binary.BigEndian.Uint16(p[wire.HeaderLen:]))
	return wire.HeaderLen + 2
}

// fill completes the message with zeros. The last column takes what the others leave.
func (w *wideRow) fill() error {
	zeros := make([]byte, chunk)
	for w.held = nil; w.left > 0 && w.err == nil; {
		switch {
		case w.value > 0:
			_, _ = w.Write(zeros[:min(w.value, chunk)]) // w.err has any failure
		case w.columns > 1:
			_, _ = w.Write(zeros[:4])
		default:
			_, _ = w.Write(binary.BigEndian.AppendUint32(nil, uint32(max(0, w.left-4))))
		}
	}
	return w.err
}
