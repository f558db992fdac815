package backend

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
)

// The server's tcp_user_timeout frees the locks of a node that is cut off, but it also ends a backend whose peer
// has merely stopped reading, as a node does while its client is slow. So a stalled link is read a little
// now and then, ahead of its user.
const (
	stalledBuffer = 128 << 10 // the socket's from then on, and so about what each step takes
	leastStalled  = 16 << 10  // fewer unread bytes cannot have shut the window
	mostAhead     = 64 << 20  // two hours' worth at the default silence
)

// inlet is the reading side of a link.
type inlet struct {
	mu      sync.Mutex
	socket  io.Reader
	ahead   []byte      // read from the socket, and not yet by the user
	stalled atomic.Bool // its buffer has been made small
}

func (in *inlet) Read(p []byte) (int, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.ahead) == 0 {
		in.ahead = nil
		return in.socket.Read(p)
	}
	n := copy(p, in.ahead)
	in.ahead = in.ahead[n:]
	return n, nil
}

// Tend looks after the link of a backend that is in use. It closes one whose peer acknowledges
// nothing, and keeps one open that is not being read. Any goroutine may call it, a few times a second.
func (c *Conn) Tend() {
	state, silence := readLinkState(c.probe.socket), c.silence
	if state.unacknowledged > silence {
		c.Close()
	} else if state.unread >= leastStalled && state.quiet > silence/2 {
		c.readAhead()
	}
}

func (c *Conn) readAhead() {
	in := c.raw.in
	if !in.mu.TryLock() { // the user is reading after all
		return
	}
	defer in.mu.Unlock()
	tcp, ok := c.raw.link.(*net.TCPConn)
	if !ok || len(in.ahead) > mostAhead {
		return
	}
	in.stalled.Store(true)
	_ = tcp.SetReadBuffer(stalledBuffer) // the user's next read reports a link that has failed
	unread := make([]byte, readLinkState(c.probe.socket).unread)
	n, _ := io.ReadFull(in.socket, unread)
	in.ahead = append(in.ahead, unread[:n]...)
}
