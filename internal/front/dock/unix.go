package dock

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// WrapUnix takes conn over. Such a Conn is never docked.
func (d *Dock) WrapUnix(conn *net.UnixConn) *Conn {
	s := &unixStream{UnixConn: conn}
	s.raw, _ = conn.SyscallConn() // fails only for a nil connection
	// The peer has no name, so it goes by the socket's.
	return &Conn{dock: d, local: conn.LocalAddr(), remote: conn.LocalAddr(), stream: conn, io: s, unix: s}
}

// unixStream gives a Unix socket the reset that SO_LINGER gives TCP. Linux resets the peer only if input is unread
// at the close. So each Read leaves its last byte in the socket until the next, which comes after the reply.
type unixStream struct {
	*net.UnixConn
	raw    syscall.RawConn
	resets atomic.Bool

	mu     sync.Mutex // held, without waiting, to take from the socket or look into it
	unread bool       // the socket's first byte has been returned already
}

func (s *unixStream) Read(p []byte) (n int, err error) {
	s.takeUnread()
	if !s.resets.Load() || len(p) == 0 {
		return s.UnixConn.Read(p)
	}
	if timeout := s.raw.Read(func(fd uintptr) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		if n, _, err = unix.Recvfrom(int(fd), p, unix.MSG_PEEK); n > 1 {
			_, err = unix.Read(int(fd), p[:n-1])
		}
		s.unread = err == nil && n > 0
		return !errors.Is(err, unix.EAGAIN)
	}); timeout != nil {
		return 0, timeout
	}
	switch {
	case err != nil:
		return 0, os.NewSyscallError("read", err)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (s *unixStream) takeUnread() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unread {
		s.unread = false
		_ = s.raw.Control(func(fd uintptr) { _, _ = unix.Read(int(fd), make([]byte, 1)) }) // fails only once closed
	}
}

// hasInput reports whether the socket holds bytes that no Read has returned.
func (s *unixStream) hasInput() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := 0
	_ = s.raw.Control(func(fd uintptr) { n, _, _ = unix.Recvfrom(int(fd), make([]byte, 2), unix.MSG_PEEK) }) // a closed socket has none
	return n > 1 || n == 1 && !s.unread
}

func (s *unixStream) resetOnClose(reset bool) {
	if s.resets.Store(reset); !reset {
		s.takeUnread()
	}
}
