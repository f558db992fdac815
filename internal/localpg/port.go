package localpg

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// FreePort returns a loopback port on which nothing listens. It lies below the
// range that the kernel gives to outgoing connections, so none of those can
// take it before the caller listens, or while the caller restarts.
func FreePort() (int, error) {
	const lowest, highest, tries = 10000, 32767, 100
	var err error
	for range tries {
		port := lowest + rand.IntN(highest-lowest)
		var listener net.Listener
		if listener, err = net.Listen("tcp", net.JoinHostPort(loopback, strconv.Itoa(port))); err == nil {
			return port, listener.Close()
		}
	}
	return 0, fmt.Errorf("find a free port: %w", err)
}
