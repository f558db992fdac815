package backend

import (
	"cmp"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// limitSilence bounds how long sent data may stay unacknowledged, which keepalives do not.
func limitSilence(socket syscall.RawConn, silence time.Duration) error {
	var refused error
	err := socket.Control(func(fd uintptr) {
		refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silence.Milliseconds()))
	})
	return cmp.Or(err, refused)
}
