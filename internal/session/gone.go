package session

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// gone reports whether the client has closed its connection. Any goroutine may call it.
func (s *session) gone() bool {
	socket, ok := s.client.Raw.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	closed := false
	err = raw.Control(func(fd uintptr) {
		fds := []unix.PollFd{{Fd: int32(fd), Events: pollClosed}}
		n, _ := unix.Poll(fds, 0)
		closed = n > 0
	})
	return closed || err != nil
}
