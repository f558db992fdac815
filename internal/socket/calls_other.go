//go:build !linux

package socket

import (
	"syscall"
	"time"
)

// Receive reads from a non-blocking socket once.
func Receive(fd int, p []byte) (int, error) {
	n, err := syscall.Read(fd, p)
	return max(n, 0), err
}

// Peek is Receive, but leaves the bytes in the socket.
func Peek(fd int, p []byte) (int, error) {
	n, _, err := syscall.Recvfrom(fd, p, syscall.MSG_PEEK)
	return max(n, 0), err
}

// Send writes to a non-blocking socket once, and returns how much that took. After a failure it is nothing.
func Send(fd int, p []byte) int {
	n, _ := syscall.Write(fd, p)
	return max(n, 0)
}

// Undelivered returns zero, since the kernel does not say.
func Undelivered(int) int { return 0 }

// SendRoom reports that the kernel does not say.
func SendRoom(int) (bytes int, known bool) { return 0, false }

// DelayAcks does nothing, since the kernel has no such switch.
func DelayAcks(int) {}

// LeastTrip returns zero, since the kernel does not say.
func LeastTrip(int) time.Duration { return 0 }
