package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Tail passes the server's messages on, and notes whether one says that the session is ending by no administrator's act.
// It follows their bounds, so that no data can pass for such a message.
type Tail struct {
	mu     sync.Mutex
	stream io.Reader
	ahead  []byte // read from the stream, and not yet by the user
	head   []byte // the header of the current message, and for an error or a notice its first fields
	rest   int    // of its body

	drain     sync.Once
	drained   chan struct{}
	expired   atomic.Bool
	parted    atomic.Bool // the latest message is one with which a process ends
	Dismissed atomic.Bool // it has been told that no more is coming
}

// NewTail returns one for a stream. Any goroutine may call its methods, but only one Read.
func NewTail(stream io.Reader) *Tail { return &Tail{stream: stream} }

const (
	headerSize = 5
	errorHead  = 128 // holds the severity in any language, and the code
)

func (t *Tail) Read(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.ahead) > 0 {
		n := copy(p, t.ahead)
		t.ahead = t.ahead[n:]
		return n, nil
	}
	n, err := t.stream.Read(p)
	if t.scan(p[:n]); errors.Is(err, io.EOF) && t.Dismissed.Load() {
		t.parted.Store(true)
	}
	return n, err
}

func (t *Tail) scan(p []byte) {
	for len(p) > 0 {
		if missing := headerSize - len(t.head); missing > 0 {
			n := min(missing, len(p))
			if t.head, p = append(t.head, p[:n]...), p[n:]; n < missing {
				return
			}
			t.rest = max(int(binary.BigEndian.Uint32(t.head[1:]))-4, 0)
		}
		n := min(t.rest, len(p))
		if typ := t.head[0]; typ == wire.MsgErrorResponse || typ == wire.MsgNoticeResponse {
			t.head = append(t.head, p[:min(n, errorHead-len(t.head))]...)
			_, code, fatal := bytes.Cut(t.head, []byte("\x00VFATAL\x00C"))
			if typ == wire.MsgErrorResponse {
				t.expired.Store(fatal && len(code) >= 5 && !bytes.HasPrefix(code, []byte("57P01")))
			}
			t.parted.Store(fatal || bytes.Contains(t.head, []byte("\x00VWARNING\x00C57P0"))) // as in a crash
		} else if t.parted.Load() {
			t.parted.Store(false)
		}
		if p, t.rest = p[n:], t.rest-n; t.rest == 0 {
			t.head = t.head[:0]
		}
	}
}

// ReadToEnd starts to read, ahead of the user, all that a process which has ended had sent. The channel is closed when that is done.
func (t *Tail) ReadToEnd() <-chan struct{} {
	t.drain.Do(func() {
		t.drained = make(chan struct{})
		go func() {
			defer close(t.drained)
			t.mu.Lock()
			defer t.mu.Unlock()
			t.ahead, _ = io.ReadAll(io.LimitReader(t.stream, 2*mostAhead)) // the user's read fails too
			t.scan(t.ahead)
		}()
	})
	return t.drained
}

// Expired reports whether the server has given a reason for the session's end, such as a timeout, that is no termination.
func (t *Tail) Expired() bool { return t.expired.Load() }

// Parted reports whether the process has said that it ends, or has ended on being Dismissed.
func (t *Tail) Parted() bool { return t.parted.Load() }
