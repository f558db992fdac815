// Package inbox reads a client's messages. It looks ahead without taking them, notices when the client pauses, and
// keeps the buffer of an idle client small.
package inbox

import (
	"errors"
	"io"
	"os"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/front/dock"
	"github.com/pgcarpool/pgcarpool/internal/front/memory"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/ending"
	"github.com/pgcarpool/pgcarpool/internal/session/interrupt"
	"github.com/pgcarpool/pgcarpool/internal/session/request"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

// Pause is how long a client may be silent before it is taken to wait, or to idle.
const Pause = 100 * time.Millisecond

// firstSize holds a typical insert, and is all that an idle client keeps.
const firstSize = 1024

// Inbox belongs to one session's goroutine, or to the dock.
type Inbox struct {
	wire.Reader
	Docked bool  // no read waits
	Grown  bool  // the buffer may have outgrown its first size
	Delay  Delay // of the client's next request

	socket     *dock.Conn
	signals    *interrupt.Signals
	maxMessage int
	armedAt    plain.Moment // when the deadline of a pause was set; zero if there is none
}

// New returns an Inbox that reads from, which is socket or a layer above that.
func New(from io.Reader, socket *dock.Conn, signals *interrupt.Signals, maxMessage int) Inbox {
	return Inbox{Reader: *wire.NewReader(from, firstSize, maxMessage), socket: socket, signals: signals, maxMessage: maxMessage}
}

// Ahead returns the input that has been read and not taken.
func (in *Inbox) Ahead() request.Unread { return in.Buffered() }

// Empty reports whether there is none.
func (in *Inbox) Empty() bool { return len(in.Buffered()) == 0 }

// NextIs reports whether the next message is known to be of the given type.
func (in *Inbox) NextIs(typ byte) bool { return in.Ahead().Starts(typ) }

func (in *Inbox) arm() {
	in.armedAt = plain.Now()
	_ = in.socket.SetReadDeadline(time.Now().Add(Pause))
}

// SetDeadline replaces any deadline of a pause. Zero stands for none.
func (in *Inbox) SetDeadline(t time.Time) {
	in.armedAt = 0
	_ = in.socket.SetReadDeadline(t)
}

// Disarm lets reads wait for ever.
func (in *Inbox) Disarm() { in.SetDeadline(time.Time{}) }

// Expect makes the next wait end after a pause, if there is something to do then. busy says that the session has.
//
// The deadline is not renewed for each message, which is cheaper. But one that is left from before a wait for a backend
// would have each transaction of a queueing client watched.
func (in *Inbox) Expect(busy bool) {
	if in.armedAt == 0 && (busy || in.Grown) || busy && plain.Now()-in.armedAt > plain.Moment(Pause/2) {
		in.arm()
	}
}

// Wait blocks until a whole message has arrived. The error is the reader's.
func (in *Inbox) Wait() error {
	_, body, err := in.Peek()
	in.Grown = in.Grown || len(body) > firstSize/2
	return err
}

// Rest follows a wait that has ended without a message.
func (in *Inbox) Rest() {
	in.Disarm()
	in.Shrink(0)
	in.Grown = !in.Empty()
}

// Await waits for the message at an offset into the unread input. A kill ends the wait, and no other wake-up does.
func (in *Inbox) Await(offset int) (typ byte, body []byte, err error) {
	for {
		typ, body, err = in.PeekAt(offset)
		if in.signals.Killed.Load() {
			return 0, nil, sqlerr.Killed()
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			in.Grown = in.Grown || offset+len(body) > firstSize/2
			return typ, body, in.Explain(err)
		}
		in.Disarm()
	}
}

// Explain turns an error of the reader into the reason why the session ends.
func (in *Inbox) Explain(err error) error {
	switch {
	case err == nil, errors.Is(err, dock.ErrNoInput), errors.Is(err, memory.ErrRefused):
		return err
	case errors.Is(err, wire.ErrTooLarge):
		e := wire.Fatalf("54000", "message is larger than %d MiB", in.maxMessage>>20)
		e.Hint = "Send less at a time, or raise pgcarpool's max-message-mb."
		return e
	case errors.Is(err, wire.ErrMalformed):
		return wire.Fatalf("08P01", "invalid message length")
	}
	return ending.ErrClientLeft
}

// More reports whether any input comes within a pause.
func (in *Inbox) More() (bool, error) { return in.moreAt(0, false) }

// moreAt is More for input beyond an offset. executed says that an Execute has come before that.
func (in *Inbox) moreAt(offset int, executed bool) (bool, error) {
	if in.Docked {
		_, _, err := in.PeekAt(offset)
		if executed && errors.Is(err, dock.ErrNoInput) && len(in.Buffered()) == offset {
			return false, nil
		}
		return err == nil, in.Explain(err)
	}
	in.arm()
	for began := time.Now(); ; _ = in.socket.SetReadDeadline(began.Add(Pause)) {
		_, _, err := in.PeekAt(offset)
		if !errors.Is(err, os.ErrDeadlineExceeded) || len(in.Buffered()) > offset {
			return true, nil // a failure repeats at the next read
		} else if time.Since(began) >= Pause {
			in.Disarm()
			return false, nil
		}
	}
}

// Measure waits for the end of the extended request at an offset and returns that, or zero as soon as the messages prove to be
// something else. A client may expect no reply before its Sync or Flush but an error, so only a pause ends the wait.
func (in *Inbox) Measure(start int, inBlock bool) (end int, continues bool, err error) {
	for {
		e := request.Measure(in.Buffered(), start, inBlock)
		if !e.Partial {
			in.Grown = in.Grown || e.End > firstSize/2
			return e.End, e.Continues, nil
		}
		if e.End > start && e.End == len(in.Buffered()) {
			if more, err := in.moreAt(e.End, e.Executed); !more {
				return 0, false, err
			}
		}
		if _, _, err := in.Await(e.End); err != nil {
			return 0, false, err
		}
	}
}

// SkipArrived takes as much of an extended request as has arrived, and reports whether that was all of it.
// each is given every message but the Sync.
func (in *Inbox) SkipArrived(each func(typ byte, body []byte)) (whole bool) {
	for !in.Empty() || in.socket.Readable() {
		typ, body, err := in.Await(0)
		if err != nil || strings.IndexByte("PBDECHS", typ) < 0 { // which is met again
			return false
		}
		in.Discard(wire.HeaderLen + len(body))
		if typ == wire.MsgSync {
			return true
		}
		each(typ, body)
	}
	return false
}

// Followed reports whether the client sends another request without waiting for the answer to its last. It drops
// messages that the server would ignore.
func (in *Inbox) Followed() bool {
	for {
		if more, err := in.More(); !more {
			return err != nil
		}
		typ, body, err := in.Await(0)
		if err != nil {
			return true
		}
		switch typ {
		case wire.MsgFlush, wire.MsgCopyData, wire.MsgCopyDone, wire.MsgCopyFail:
			in.Discard(wire.HeaderLen + len(body))
		default:
			return true
		}
	}
}

// Delay is the latest stretch for which a client was not read, because its backend was being scrubbed or memory was short.
// If the database stalls, that can be long, and the client's next insert has been waiting meanwhile.
type Delay struct {
	length time.Duration
	ended  time.Time
}

// EndNow takes such a stretch.
func (d *Delay) EndNow(began time.Time) {
	d.ended = time.Now()
	d.length = d.ended.Sub(began)
}

// Take returns how long the request that has just been read may have waited. The later it came, the less.
func (d *Delay) Take() (waited time.Duration) {
	if d.length > 0 {
		waited, d.length = max(0, d.length-time.Since(d.ended)), 0
	}
	return waited
}
