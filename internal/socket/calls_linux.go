package socket

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Receive reads from a non-blocking socket once.
func Receive(fd int, p []byte) (int, error) { return receive(fd, p, 0) }

// Peek is Receive, but leaves the bytes in the socket.
func Peek(fd int, p []byte) (int, error) { return receive(fd, p, unix.MSG_PEEK) }

func receive(fd int, p []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// Send writes to a non-blocking socket once, and returns how much that took. After a failure it is nothing.
func Send(fd int, p []byte) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// Undelivered returns how many bytes of a TCP socket its peer has yet to acknowledge, or zero if the kernel does not say.
func Undelivered(fd int) int {
	bytes, _ := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	return bytes
}

func leastTrip(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil { // it is a Unix socket
		return 0
	}
	return time.Duration(info.Min_rtt) * time.Microsecond
}
