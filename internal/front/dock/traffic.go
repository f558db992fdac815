package dock

import (
	"sync/atomic"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/socket"
)

// traffic is when a docked connection that is not near has last read and written, on the dock's clock. It makes a Conn a peer.
type traffic struct{ asked, wrote atomic.Int64 }

func (c *Conn) noteRead() {
	if !c.near {
		c.asked.Store(int64(time.Since(c.dock.began)))
	}
}

func (c *Conn) noteWritten() {
	if c.near {
		return
	}
	now := time.Since(c.dock.began)
	if c.wrote.Store(int64(now)); now-c.askedAt() > promptTime/2 { // it may have been late, since the request came before it was read
		socket.DelayAcks(c.fd)
	}
}

func (c *Conn) askedAt() time.Duration { return time.Duration(c.asked.Load()) }

func (c *Conn) delivery(since time.Duration) (arrived bool, trip time.Duration) {
	switch {
	case time.Duration(c.wrote.Load()) < since:
		return false, 0
	case c.askedAt() > since:
		return true, 0
	}
	closed := c.control(func(fd int) error {
		if arrived = socket.Undelivered(fd) == 0; !arrived {
			trip = socket.LeastTrip(fd)
		}
		return nil
	})
	return arrived || closed != nil, trip
}
