package dock

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pgcarpool/pgcarpool/internal/socket"
)

// stream is a socket that the runtime polls.
type stream interface {
	socket.Polled
	io.Closer
	SetDeadline(time.Time) error
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// Conn is a TCP connection that can be docked. One goroutine owns it, and alone may call Read, Write and Stay.
// Closing it or setting a deadline ends a stay.
type Conn struct {
	dock          *Dock
	state         atomic.Int32
	near          bool // its peer is on loopback, which has no queue to overflow
	local, remote net.Addr
	unix          *unixStream // nil for TCP
	traffic

	mu     sync.Mutex    // held to change these, and by all but the owner to read them
	stream stream        // nil while docked
	io     io.ReadWriter // of stream
	fd     int           // while docked
	closed bool

	// While docked.
	readable atomic.Bool
	evicted  atomic.Bool
	worker   Worker
	unsent   []byte
	left     chan any // ends the stay, with the worker's panic if it had one
}

// Wrap takes tcp over.
func (d *Dock) Wrap(tcp *net.TCPConn) *Conn {
	c := &Conn{dock: d, local: tcp.LocalAddr(), remote: tcp.RemoteAddr(), stream: tcp, io: socket.NewStream(tcp)}
	if peer, ok := c.remote.(*net.TCPAddr); ok {
		c.near = peer.IP.IsLoopback()
	}
	return c
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.local }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remote }

// SetRemoteAddr names the client behind a balancer. It must come before other goroutines ask for the address.
func (c *Conn) SetRemoteAddr(addr net.Addr) { c.remote = addr }

// Read gives ErrNoInput in place of waiting, while c is docked.
func (c *Conn) Read(p []byte) (int, error) {
	if c.stream == nil {
		return c.readDocked(p)
	}
	return c.io.Read(p)
}

// Write neither waits nor fails while c is docked. If it would, the stay ends, and Stay sends the rest.
func (c *Conn) Write(p []byte) (int, error) {
	if c.stream == nil {
		c.writeDocked(p)
		return len(p), nil
	}
	return c.io.Write(p)
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	return c.onStream(stream.Close)
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	return c.onStream(func(s stream) error { return s.SetDeadline(t) })
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error {
	return c.onStream(func(s stream) error { return s.SetReadDeadline(t) })
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	return c.onStream(func(s stream) error { return s.SetWriteDeadline(t) })
}

func (c *Conn) onStream(do func(stream) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream != nil {
		return do(c.stream)
	}
	c.evicted.Store(true)
	c.Kick()
	return nil
}

// ResetOnClose says whether the peer gets a reset when the socket closes, even by the death of the process.
func (c *Conn) ResetOnClose(reset bool) error {
	if c.unix != nil {
		c.unix.resetOnClose(reset)
		return nil
	}
	var linger unix.Linger
	if reset {
		linger.Onoff = 1
	}
	return c.control(func(fd int) error { return unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &linger) })
}

// CloseWrite tells the peer that nothing more will be sent.
func (c *Conn) CloseWrite() error {
	return c.control(func(fd int) error { return unix.Shutdown(fd, unix.SHUT_WR) })
}

// Undelivered returns how many bytes the peer has yet to acknowledge. A Unix socket's are with the peer at once.
func (c *Conn) Undelivered() int {
	if c.unix != nil {
		return 0
	}
	return c.Queued()
}

// Queued returns how much of the socket's send buffer is in use.
func (c *Conn) Queued() (bytes int) {
	_ = c.control(func(fd int) error { // a closed socket has none
		bytes = socket.Undelivered(fd)
		return nil
	})
	return bytes
}

// SendRoom returns about how many bytes can be written without a wait. Where the kernel does not say, that is a small reply.
func (c *Conn) SendRoom() int {
	const smallReply = 8 << 10
	room := smallReply
	_ = c.control(func(fd int) error { // a write to a closed socket does not wait
		if free, known := socket.SendRoom(fd); known {
			room = free / 2 // the kernel counts its overhead too
		}
		return nil
	})
	return room
}

// Gone reports whether either side has closed the connection.
func (c *Conn) Gone() bool {
	ready := 0
	err := c.control(func(fd int) error {
		ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: pollClosed}}, 0)
		return nil
	})
	return ready > 0 || err != nil
}

func (c *Conn) control(do func(fd int) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream == nil {
		return do(c.fd)
	}
	return control(c.stream, do)
}

func control(s syscall.Conn, do func(fd int) error) (err error) {
	raw, closed := s.SyscallConn()
	if closed == nil {
		closed = raw.Control(func(fd uintptr) { err = do(int(fd)) })
	}
	if closed != nil {
		return closed
	}
	return err
}
