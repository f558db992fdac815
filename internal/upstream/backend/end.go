package backend

import (
	"context"
	"time"
)

// Tend looks after the link of a backend that is in use, and closes one whose peer acknowledges nothing. Any goroutine may call it.
func (c *Conn) Tend() {
	if c.raw.Tend(c.silence) {
		c.Close()
	}
}

// Unheard reports whether the server's packets have stopped, so that its address may have passed to another machine.
func (c *Conn) Unheard() bool { return c.raw.Resending() }

// ReadToEnd reads, ahead of c's user, all that a process which has ended had sent. The channel is closed when that is done.
func (c *Conn) ReadToEnd() <-chan struct{} {
	c.broken.Store(true)
	return c.tail.ReadToEnd()
}

// Expired reports whether the server has given a reason for the backend's end, such as a timeout, that is no termination.
// Any goroutine may call it.
func (c *Conn) Expired() bool { return c.tail.Expired() }

// Afterlife returns how long c's process may work on once its link is lost: until the server has noticed that, unless it has said that it ends.
func (c *Conn) Afterlife() time.Duration {
	if c.tail.Parted() {
		return 0
	}
	return c.silence + exitWait
}

// Drop closes c, and waits until a busy process has had time to notice. That ends it in a way that no handler can catch.
func (c *Conn) Drop() {
	c.Close()
	time.Sleep(exitWait)
}

// Dismiss ends c's process without a login: it cancels its statement, tells it that no more is coming, and closes c after its limit
// on silence. If c's user sees the process end meanwhile, it has no Afterlife. It may be called from any goroutine.
func (c *Conn) Dismiss(ctx context.Context) {
	ctx, stop := context.WithTimeout(ctx, exitWait)
	defer stop()
	_ = c.Cancel(ctx)            // a busy process may end with unread input, and the reset that follows could be anybody's
	c.tail.Dismissed.Store(true) // first, since its user may see the effect at once
	if c.raw.CloseWrite() != nil {
		c.tail.Dismissed.Store(false)
	}
	time.AfterFunc(c.silence, c.Close)
}
