package backend

import (
	"errors"
	"syscall"
)

// probe looks into a socket without blocking, consuming or allocating.
type probe struct {
	socket syscall.RawConn
	peek   func(fd uintptr) // sets err
	err    error
	buf    [1]byte
}

func newProbe(conn syscall.Conn) (*probe, error) {
	socket, err := conn.SyscallConn()
	p := &probe{socket: socket}
	p.peek = func(fd uintptr) { _, _, p.err = syscall.Recvfrom(int(fd), p.buf[:], syscall.MSG_PEEK) }
	return p, err
}

// quiet reports whether the socket is open and has nothing to read.
func (p *probe) quiet() bool {
	return p.socket.Control(p.peek) == nil && errors.Is(p.err, syscall.EAGAIN)
}
