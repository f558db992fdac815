package dock

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"github.com/pgcarpool/pgcarpool/internal/socket"
)

// ErrNoInput is what a docked connection's Read gives when it would have to wait. It is temporary, so that
// TLS lets the read be repeated.
var ErrNoInput error = unix.EAGAIN

// maxRead keeps a long message from holding up the crew.
const maxRead = 64 << 10

// The states of a Conn.
const (
	undocked int32 = iota
	resting
	working      // or in line for that
	workingAgain // and kicked since that began
)

// Worker serves a docked connection. It is no closure, which would be one more cache miss for each call.
type Worker interface {
	// Work must not block, and must read until ErrNoInput to hear of more input.
	Work() (stays bool)
}

// Stay docks c, and returns when it is no longer docked. Meanwhile Work is called, once at a time, at first
// and after each input or Kick. The stay ends when that returns false, and also when the peer closes, reads too slowly or sends very much.
// It clears c's deadlines.
//
// Where c cannot be docked, as when descriptors are short, Stay returns at once. Its error is that of a Write.
func (c *Conn) Stay(w Worker) error {
	if !c.enter(w) {
		return nil
	}
	if c.dock.add(c) != nil {
		c.evicted.Store(true)
	}
	c.serve()
	fault := <-c.left
	c.leave()
	if fault != nil {
		panic(fault)
	}
	unsent := c.unsent
	if c.unsent = nil; len(unsent) == 0 {
		return nil
	}
	_, err := c.io.Write(unsent)
	return err
}

// enter takes the socket from the runtime, which lets go of one only by closing its descriptor.
func (c *Conn) enter(w Worker) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !canDock || c.unix != nil || control(c.stream, func(fd int) (err error) {
		c.fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		return err
	}) != nil {
		return false
	}
	c.stream.Close()
	c.stream, c.io, c.worker = nil, nil, w
	if c.left == nil {
		c.left = make(chan any, 1)
	}
	c.readable.Store(false) // the poller reports input that is already there
	c.evicted.Store(false)
	c.state.Store(working)
	return true
}

func (c *Conn) leave() {
	c.dock.remove(c)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.worker = nil // it is the whole session, and stopped timers and reused lists of rows may point to c long after that has ended
	c.stream = os.NewFile(uintptr(c.fd), "client")
	if c.io = socket.NewStream(c.stream); c.closed {
		c.stream.Close()
	}
}

// Evicted reports whether the stay will end when Work returns, whatever that says.
func (c *Conn) Evicted() bool { return c.evicted.Load() }

// Kick has Work called, and reports false if c is not docked. Any goroutine may call it. A kick that comes as
// the stay ends is lost, so after Stay the owner must look for all that a kick could have meant.
func (c *Conn) Kick() bool {
	was := c.mark()
	switch {
	case was != resting:
	case c.near, c.evicted.Load(): // the latter may come with c.mu held, which the spreader takes
		c.dock.crew.add(c)
	default:
		c.dock.spreader.add(c)
	}
	return was != undocked
}

// notice records an event, and reports whether the caller must have c served.
func (c *Conn) notice(e event) bool {
	if e.hungUp {
		c.evicted.Store(true)
	}
	c.readable.Store(true)
	return c.mark() == resting
}

// mark notes that there is work, and returns the state before.
func (c *Conn) mark() int32 {
	for {
		was := c.state.Load()
		if was == undocked || was == workingAgain || c.state.CompareAndSwap(was, was+1) {
			return was
		}
	}
}

// serveAll serves connections whose turn it has.
func serveAll(conns []*Conn) {
	for _, c := range conns {
		c.serve()
	}
}

// serve calls Work until no kick is left.
func (c *Conn) serve() {
	var fault any
	stays := false
	defer func() {
		if stays {
			return
		}
		if cause := recover(); cause != nil {
			fault = fmt.Sprintf("%v\n%s", cause, debug.Stack())
		}
		c.state.Store(undocked)
		c.left <- fault
	}()
	for !stays && !c.evicted.Load() && c.worker.Work() && !c.evicted.Load() {
		if stays = c.state.CompareAndSwap(working, resting); !stays {
			c.state.Store(working)
		}
	}
}

// readDocked asks the kernel only if there may be input: a read that does not fill p has taken all.
func (c *Conn) readDocked(p []byte) (int, error) {
	if len(p) > maxRead {
		c.evicted.Store(true)
	}
	if c.evicted.Load() || !c.readable.Load() {
		return 0, ErrNoInput
	}
	c.readable.Store(false)
	n, err := socket.Receive(c.fd, p)
	switch {
	case n == len(p):
		c.readable.Store(true)
	case n > 0:
	case errors.Is(err, unix.EAGAIN):
		return 0, ErrNoInput
	default: // the owner will meet the end again
		c.evicted.Store(true)
		return 0, ErrNoInput
	}
	c.noteRead()
	return n, nil
}

func (c *Conn) writeDocked(p []byte) {
	n := 0
	if len(c.unsent) == 0 && len(p) > 0 {
		n = socket.Send(c.fd, p)
		c.noteWritten()
	}
	if n < len(p) {
		c.unsent = append(c.unsent, p[n:]...)
		c.evicted.Store(true)
	}
}
