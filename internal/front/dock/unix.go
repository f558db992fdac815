package dock

import (
	"errors"
	"io"
	"net"
	"os"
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
	unread atomic.Bool // the socket's first byte has been returned already
}

func (s *unixStream) Read(p []byte) (n int, err error) {
	s.takeUnread()
	if !s.resets.Load() || len(p) == 0 {
		return s.UnixConn.Read(p)
	}
	if timeout := s.raw.Read(func(fd uintptr) bool {
		if n, _, err = unix.Recvfrom(int(fd), p, unix.MSG_PEEK); n > 1 {
			_, err = unix.Read(int(fd), p[:n-1])
		}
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
	s.unread.Store(true)
	return n, nil
}

func (s *unixStream) takeUnread() {
	if s.unread.Swap(false) {
		_ = s.raw.Control(func(fd uintptr) { _, _ = unix.Read(int(fd), make([]byte, 1)) }) // fails only once closed
	}
}

func (s *unixStream) resetOnClose(reset bool) {
	if s.resets.Store(reset); !reset {
		s.takeUnread()
	}
}
