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

// SendRoom returns how much of a socket's send buffer is free, if the kernel says.
func SendRoom(fd int) (bytes int, known bool) {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return int(info[unix.SK_MEMINFO_SNDBUF]) - int(max(info[unix.SK_MEMINFO_WMEM_ALLOC], info[unix.SK_MEMINFO_WMEM_QUEUED])), errno == 0
}

// DelayAcks has a TCP socket's acknowledgments wait for its replies again. Linux stops that once a reply has come too late for one.
func DelayAcks(fd int) {
	var off int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&off)), unsafe.Sizeof(off), 0)
}

// LeastTrip returns the least round trip that the kernel has seen, or zero if it does not say.
func LeastTrip(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil { // it is a Unix socket
		return 0
	}
	return time.Duration(info.Min_rtt) * time.Microsecond
}
