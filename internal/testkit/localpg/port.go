package localpg

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
	"time"
)

// reservation is long enough to start a server on a port, and to restart it during a test.
const reservation = 2 * time.Minute

// FreePort returns a loopback TCP port on which nothing listens. It lies below
// the range that the kernel gives to outgoing connections, so none of those can
// take it. For a while no other call returns it, in this process or another.
func FreePort() (int, error) {
	const lowest, highest, tries = 10000, 32767, 100
	var err error
	for range tries {
		port := lowest + rand.IntN(highest-lowest)
		if err = reserve(net.JoinHostPort(loopback, strconv.Itoa(port))); err == nil {
			return port, nil
		}
	}
	return 0, fmt.Errorf("find a free port: %w", err)
}

// reserve holds the UDP port of the same number as a lock, which leaves the TCP port free.
func reserve(addr string) error {
	lock, err := net.ListenPacket("udp", addr)
	if err != nil {
		return err
	}
	time.AfterFunc(reservation, func() { _ = lock.Close() })
	// A child forked now would hold the listener until it execs, perhaps after we return.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return listener.Close()
}
