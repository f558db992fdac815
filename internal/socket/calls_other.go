//go:build !linux

package socket

import "syscall"

// Receive reads from a non-blocking socket once.
func Receive(fd int, p []byte) (int, error) {
	n, err := syscall.Read(fd, p)
	return max(n, 0), err
}

// Send writes to a non-blocking socket once, and returns how much that took. After a failure it is nothing.
func Send(fd int, p []byte) int {
	n, _ := syscall.Write(fd, p)
	return max(n, 0)
}
