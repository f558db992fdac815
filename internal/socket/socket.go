// Package socket reads and writes messages without telling the scheduler.
//
// Go announces each system call, in case it blocks. On a node that was idle, that wakes the runtime's monitor
// thread, which costs a lone client's query more than all the proxy's own work. A socket's calls never block.
// Now and then bulk data still goes the ordinary way, since long work may come with it, which the monitor must see.
package socket

import (
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"time"
)

// bulk is how many bytes go in one direction before a call goes the ordinary way. The monitor that this wakes costs as much as a few rows do.
const bulk = 256 << 10

// Polled is a socket that the runtime polls.
type Polled interface {
	io.ReadWriter
	syscall.Conn
}

// Stream reads and writes a Polled socket, with its deadlines.
type Stream struct {
	conn    Polled
	raw     syscall.RawConn
	in, out transfer
}

// transfer is the state of one direction. Keeping it here spares each call an allocation.
type transfer struct {
	mu  sync.Mutex
	try func(fd uintptr) (done bool)
	p   []byte
	n   int // of the last call
	err error

	moved int // since the last ordinary call
}

// isBulk counts bytes, and reports whether the next call should go the ordinary way.
func (t *transfer) isBulk(bytes int) bool {
	if t.moved += bytes; t.moved < bulk {
		return false
	}
	t.moved = 0
	return true
}

// NewStream returns the Stream of conn.
func NewStream(conn Polled) *Stream {
	s := &Stream{conn: conn}
	s.raw, _ = conn.SyscallConn() // fails only for a nil connection
	s.in.try = func(fd uintptr) bool {
		s.in.n, s.in.err = Receive(int(fd), s.in.p)
		return !errors.Is(s.in.err, syscall.EAGAIN)
	}
	s.out.try = func(fd uintptr) bool {
		s.out.n = Send(int(fd), s.out.p)
		return true
	}
	return s
}

// LeastTrip returns the least round trip that the kernel has seen, or zero if it does not say.
func (s *Stream) LeastTrip() (trip time.Duration) {
	_ = s.raw.Control(func(fd uintptr) { trip = LeastTrip(int(fd)) }) // fails only once it is closed
	return trip
}

// Read implements io.Reader. A timeout is a net.Error, as TLS needs it to be.
func (s *Stream) Read(p []byte) (n int, err error) {
	t := &s.in
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isBulk(t.n) || len(p) == 0 {
		return s.readOrdinarily(p)
	}
	t.p = p
	err = s.raw.Read(t.try)
	switch t.p = nil; {
	case err != nil: // it is closed or out of time, which the ordinary way says in the usual words
		return s.readOrdinarily(p)
	case t.err != nil:
		return 0, os.NewSyscallError("read", t.err)
	case t.n == 0:
		return 0, io.EOF
	}
	return t.n, nil
}

func (s *Stream) readOrdinarily(p []byte) (n int, err error) {
	s.in.n, err = s.conn.Read(p)
	if ofFile, ok := errors.AsType[*os.PathError](err); ok {
		err = ofFile.Err
	}
	return s.in.n, err
}

// Write implements io.Writer.
func (s *Stream) Write(p []byte) (int, error) {
	t := &s.out
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.n = 0; !t.isBulk(len(p)) {
		t.p = p
		err := s.raw.Write(t.try)
		if t.p = nil; err != nil || t.n == len(p) {
			return t.n, err
		}
	}
	rest, err := s.conn.Write(p[t.n:])
	return t.n + rest, err
}
