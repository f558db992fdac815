package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
)

// Errors in the framing. After either, the stream cannot be read further.
var (
	ErrTooLarge  = errors.New("message is larger than the limit")
	ErrMalformed = errors.New("malformed message")
)

// Unmetered is the largest buffer that a Reader takes without asking; see Meter.
const Unmetered = 32 << 10

// slack is room for the small messages that follow a large one.
const slack = 4 << 10

// Reader splits a stream into typed messages.
//
// Every slice that it returns borrows its buffer, and dies at the next call
// that may read: Header, Next, Peek, PeekAt, Stream or Shrink. A failed read,
// such as a timeout, consumes nothing outside Stream, so it may be repeated.
type Reader struct {
	src     io.Reader
	buf     []byte // buf[start:end] is unread
	start   int
	end     int
	size    int // what Shrink returns to
	maxBody int
	hold    func(bytes int) error // see Meter
	own     []byte                // while buf is granted by hold: the buffer to go back to
}

// NewReader returns a Reader whose buffer starts at size bytes, and grows to
// hold any body of up to maxBody bytes.
func NewReader(src io.Reader, size, maxBody int) *Reader {
	return &Reader{src: src, buf: make([]byte, size), size: size, maxBody: maxBody}
}

// Meter has the Reader call hold with the size of any buffer above Unmetered
// before it takes one, and with 0 when it has given that up. It asks only once
// Unmetered bytes have arrived. It gives the buffer up at the first read or
// Shrink after the large messages are consumed. An error of hold fails the read.
func (r *Reader) Meter(hold func(bytes int) error) { r.hold = hold }

// Header waits for the next message's type and body length. It consumes nothing.
func (r *Reader) Header() (typ byte, bodyLen int, err error) { return r.headerAt(0) }

// headerAt is Header for the message that starts offset bytes into the unread input.
func (r *Reader) headerAt(offset int) (typ byte, bodyLen int, err error) {
	if err := r.fill(offset + HeaderLen); err != nil {
		return 0, 0, err
	}
	head := r.buf[r.start+offset:]
	bodyLen = int(int32(binary.BigEndian.Uint32(head[1:]))) - 4
	if bodyLen < 0 {
		return 0, 0, ErrMalformed
	}
	return head[0], bodyLen, nil
}

// Next waits for the next message and consumes it.
func (r *Reader) Next() (typ byte, body []byte, err error) {
	typ, body, err = r.PeekAt(0)
	if err == nil {
		r.start += HeaderLen + len(body)
	}
	return typ, body, err
}

// Peek waits for the next message and leaves it unread.
func (r *Reader) Peek() (typ byte, body []byte, err error) { return r.PeekAt(0) }

// PeekAt is Peek for the message that starts offset bytes into the unread
// input. The caller bounds offset, since all before it stays in memory.
func (r *Reader) PeekAt(offset int) (typ byte, body []byte, err error) {
	typ, n, err := r.headerAt(offset)
	if err != nil {
		return 0, nil, err
	}
	if n > r.maxBody {
		return typ, nil, ErrTooLarge
	}
	end := offset + HeaderLen + n
	if err := r.fill(end); err != nil {
		return 0, nil, err
	}
	return typ, r.buf[r.start+end-n : r.start+end : r.start+end], nil
}

// PeekReport is Peek for an ErrorResponse or a NoticeResponse. One of more than most bytes is cut off there, in a
// copy that is well formed. Its severity and its code come first.
func (r *Reader) PeekReport(most int) (typ byte, body []byte, err error) {
	typ, n, err := r.Header()
	if err != nil || n <= most {
		return r.Peek()
	}
	if err := r.fill(HeaderLen + most); err != nil {
		return 0, nil, err
	}
	return typ, append(bytes.Clone(bytes.TrimRight(r.Buffered()[HeaderLen:][:most], "\x00")), 0, 0), nil
}

// Buffered returns the input that has arrived and is unread.
func (r *Reader) Buffered() []byte { return r.buf[r.start:r.end] }

// Ready reports whether Next would return without reading.
func (r *Reader) Ready() bool {
	_, _, _, ok := Cut(r.Buffered())
	return ok
}

// Discard consumes n bytes of Buffered.
func (r *Reader) Discard(n int) { r.start += n }

// Stream copies the next message, header included, to w in pieces. It needs no
// more than Unmetered bytes, so the limit on bodies does not apply.
func (r *Reader) Stream(w io.Writer) error {
	_, n, err := r.Header()
	if err != nil {
		return err
	}
	for left := HeaderLen + n; left > 0; {
		if piece := min(left, Unmetered); len(r.buf) < piece {
			r.resize(piece)
		}
		if err := r.fill(1); err != nil {
			return err
		}
		piece := r.Buffered()[:min(left, r.end-r.start)]
		r.start += len(piece)
		left -= len(piece)
		if _, err := w.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

// WriteTo copies the rest of the stream to w, up to its end.
func (r *Reader) WriteTo(w io.Writer) (int64, error) {
	unread := bytes.NewReader(r.Buffered())
	r.start = r.end
	return io.Copy(w, io.MultiReader(unread, r.src))
}

// Shrink gives up a buffer that has grown past keep bytes, if nothing is unread,
// and a metered one if little is.
func (r *Reader) Shrink(keep int) {
	r.release()
	if len(r.buf) > max(keep, r.size) && r.start == r.end {
		r.resize(r.size)
	}
}

func (r *Reader) release() {
	if r.own != nil && r.end-r.start < Unmetered {
		r.moveTo(r.own)
		r.own = nil
		_ = r.hold(0) // giving back cannot fail
	}
}

func (r *Reader) resize(size int) { r.moveTo(make([]byte, size)) }

func (r *Reader) moveTo(buf []byte) {
	r.start, r.end, r.buf = 0, copy(buf, r.Buffered()), buf
}

// fill reads until n bytes are unread.
func (r *Reader) fill(n int) error {
	for r.end-r.start < n {
		if err := r.makeRoom(n); err != nil {
			return err
		}
		got, err := r.src.Read(r.buf[r.end:])
		r.end += got
		if got == 0 && err != nil {
			return err
		}
	}
	return nil
}

// makeRoom leaves space to read into. The buffer grows only when it is full of
// unread bytes, so a declared length alone allocates nothing.
func (r *Reader) makeRoom(n int) error {
	r.release()
	if r.start == r.end || (r.start > 0 && r.start+n > len(r.buf)) {
		r.start, r.end = 0, copy(r.buf, r.Buffered())
	}
	if r.end < len(r.buf) {
		return nil
	}
	size := min(8*len(r.buf), max(n+r.size, 2*len(r.buf)))
	switch {
	case r.hold == nil:
	case len(r.buf) < Unmetered:
		size = min(size, Unmetered)
	default: // the whole message at once, since holders that each wait for more are slow to serve
		size = max(n+slack, len(r.buf)+len(r.buf)/4)
		if err := r.hold(size); err != nil {
			return err
		}
		if r.own == nil {
			r.own = r.buf
		}
	}
	r.resize(size)
	return nil
}

// Cut splits the first message off p. It returns false if p holds no whole one.
func Cut(p []byte) (typ byte, body, rest []byte, ok bool) {
	if len(p) < HeaderLen {
		return 0, nil, p, false
	}
	end := 1 + int(int32(binary.BigEndian.Uint32(p[1:])))
	if end < HeaderLen || end > len(p) {
		return 0, nil, p, false
	}
	return p[0], p[HeaderLen:end:end], p[end:], true
}
