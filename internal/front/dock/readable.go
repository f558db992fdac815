package dock

import "golang.org/x/sys/unix"

// Readable reports whether a read would return at once.
func (c *Conn) Readable() bool {
	if c.unix != nil {
		return c.unix.hasInput() || c.Gone()
	}
	ready := 0
	_ = c.control(func(fd int) error { // a closed socket has no input
		ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		return nil
	})
	return ready > 0
}
