// Package transport is the way to a backend, below its messages: the socket, what the kernel knows of that, and the last words on it.
package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/socket"
)

// The server's tcp_user_timeout frees the locks of a node that is cut off, but it also ends a backend whose peer
// has merely stopped reading, as a node does while its client is slow. So a stalled link is read a little
// now and then, ahead of its user.
const (
	stalledBuffer = 128 << 10 // the socket's from then on, and so about what each step takes
	leastStalled  = 16 << 10  // fewer unread bytes cannot have shut the window
	mostAhead     = 64 << 20  // two hours' worth at the default silence
)

// link is a TCP or Unix connection.
type link interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// Socket is a link that is read and written as a socket.Stream.
type Socket struct {
	link
	stream *socket.Stream
	raw    syscall.RawConn

	reading sync.Mutex
	ahead   []byte      // read from the link, and not yet by the user
	stalled atomic.Bool // its buffer has been made small
	loss    atomic.Pointer[loss]

	peek    func(fd uintptr) // sets peekErr, and allocates nothing
	peekErr error
	peeked  [1]byte
}

// Dial opens one.
func Dial(ctx context.Context, network, address string) (*Socket, error) {
	var dialer net.Dialer
	dialled, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	s := &Socket{link: dialled.(link), stream: socket.NewStream(dialled.(link))}
	s.peek = func(fd uintptr) { _, s.peekErr = socket.Peek(int(fd), s.peeked[:]) }
	s.raw, err = s.SyscallConn()
	if tcp, ok := dialled.(*net.TCPConn); ok && err == nil {
		err = tcp.SetLinger(0) // or a killed node's kernel would go on resending a commit; see journal/orphans.md
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Socket) Write(p []byte) (int, error) { return s.stream.Write(p) }

func (s *Socket) Read(p []byte) (int, error) {
	s.reading.Lock()
	defer s.reading.Unlock()
	if len(s.ahead) == 0 {
		s.ahead = nil
		return s.stream.Read(p)
	}
	n := copy(p, s.ahead)
	s.ahead = s.ahead[n:]
	return n, nil
}

// LeastTrip returns the least round trip that the kernel has seen, or zero.
func (s *Socket) LeastTrip() time.Duration { return s.stream.LeastTrip() }

// Quiet reports whether the socket is open and has nothing to read. It does not block.
func (s *Socket) Quiet() bool {
	return s.raw.Control(s.peek) == nil && errors.Is(s.peekErr, syscall.EAGAIN)
}

// Stalled reports whether Tend has had to read it, which leaves it slow.
func (s *Socket) Stalled() bool { return s.stalled.Load() }

// Tend keeps a link open that is not being read, and reports whether its peer has acknowledged nothing for the allowed silence.
// Any goroutine may call it, a few times a second.
func (s *Socket) Tend(silence time.Duration) (silent bool) {
	state := readLinkState(s.raw)
	if silent = max(state.unacknowledged, s.lostFor(state, time.Now())) > silence; !silent && state.unread >= leastStalled && state.quiet > silence/2 {
		s.readAhead()
	}
	return silent
}

func (s *Socket) readAhead() {
	if !s.reading.TryLock() { // the user is reading after all
		return
	}
	defer s.reading.Unlock()
	tcp, ok := s.link.(*net.TCPConn)
	if !ok || len(s.ahead) > mostAhead {
		return
	}
	s.stalled.Store(true)
	_ = tcp.SetReadBuffer(stalledBuffer) // the user's next read reports a link that has failed
	unread := make([]byte, readLinkState(s.raw).unread)
	n, _ := io.ReadFull(s.stream, unread)
	s.ahead = append(s.ahead, unread[:n]...)
}
