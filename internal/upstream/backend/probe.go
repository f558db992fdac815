package backend

import (
	"errors"
	"syscall"

	"github.com/pgcarpool/pgcarpool/internal/socket"
)

// probe looks into a socket without blocking, consuming or allocating.
type probe struct {
	socket syscall.RawConn
	peek   func(fd uintptr) // sets err
	err    error
	buf    [1]byte
}

func newProbe(conn syscall.Conn) (*probe, error) {
	raw, err := conn.SyscallConn()
	p := &probe{socket: raw}
	p.peek = func(fd uintptr) { _, p.err = socket.Peek(int(fd), p.buf[:]) }
	return p, err
}

// quiet reports whether the socket is open and has nothing to read.
func (p *probe) quiet() bool {
	return p.socket.Control(p.peek) == nil && errors.Is(p.err, syscall.EAGAIN)
}
