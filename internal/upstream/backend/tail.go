package backend

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// tail passes the server's messages on, and notes whether one says that the session is ending by no administrator's act.
// It follows their bounds, so that no data can pass for such a message.
type tail struct {
	mu     sync.Mutex
	stream io.Reader
	ahead  []byte // read from the stream, and not yet by the user
	head   []byte // the header of the current message, and for an error or a notice its first fields
	rest   int    // of its body

	drain     sync.Once
	drained   chan struct{}
	expired   atomic.Bool
	parted    atomic.Bool // the latest message is one with which a process ends
	dismissed atomic.Bool // see Dismiss
}

const (
	headerSize = 5
	errorHead  = 128 // holds the severity in any language, and the code
)

func (t *tail) Read(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.ahead) > 0 {
		n := copy(p, t.ahead)
		t.ahead = t.ahead[n:]
		return n, nil
	}
	n, err := t.stream.Read(p)
	if t.scan(p[:n]); errors.Is(err, io.EOF) && t.dismissed.Load() {
		t.parted.Store(true)
	}
	return n, err
}

func (t *tail) scan(p []byte) {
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

// ReadToEnd starts to read, ahead of c's user, all that a process which has ended had sent. The channel is closed when that is done.
func (c *Conn) ReadToEnd() <-chan struct{} {
	t := c.tail
	t.drain.Do(func() {
		c.broken.Store(true)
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

// Expired reports whether the server has given a reason for the backend's end, such as a timeout, that is no termination.
// Any goroutine may call it.
func (c *Conn) Expired() bool { return c.tail.expired.Load() }

// Afterlife returns how long c's process may work on once its link is lost: until the server has noticed that, unless it has said that it ends.
func (c *Conn) Afterlife() time.Duration {
	if c.tail.parted.Load() {
		return 0
	}
	return c.silence + exitWait
}

// Drop closes c, and waits until a busy process has had time to notice. That ends it in a way that no handler can catch.
func (c *Conn) Drop() {
	c.Close()
	time.Sleep(exitWait)
}

// Dismiss ends c's process without a login: it cancels its statement, tells it that no more is coming, and closes c after its limit
// on silence. If c's user sees the process end meanwhile, it has no Afterlife. It may be called from any goroutine.
func (c *Conn) Dismiss(ctx context.Context) {
	ctx, stop := context.WithTimeout(ctx, exitWait)
	defer stop()
	_ = c.Cancel(ctx)            // a busy process may end with unread input, and the reset that follows could be anybody's
	c.tail.dismissed.Store(true) // first, since its user may see the effect at once
	if c.raw.CloseWrite() != nil {
		c.tail.dismissed.Store(false)
	}
	time.AfterFunc(c.silence, c.Close)
}
