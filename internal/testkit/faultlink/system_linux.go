package faultlink

import (
	"errors"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// randomWord is the address from which a socket filter loads a random number:
// SKF_AD_OFF + SKF_AD_RANDOM in linux/filter.h.
const randomWord = 0xfffff000 + 56

// setFilter makes the socket discard a share of the packets that arrive, before
// TCP sees them.
func setFilter(fd int, share float64) error {
	if share <= 0 {
		err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		if errors.Is(err, unix.ENOENT) {
			return nil
		}
		return err
	}
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomWord},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: uint32(min(share, 1) * math.MaxUint32), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32}, // keep
		{Code: unix.BPF_RET | unix.BPF_K},                    // drop
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
		&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

// nap sleeps in the kernel. An idle Go runtime rounds a timer up to a whole
// millisecond, which would double a delay of half of one.
func nap(d time.Duration) {
	left := unix.NsecToTimespec(d.Nanoseconds())
	for errors.Is(unix.Nanosleep(&left, &left), unix.EINTR) {
		continue
	}
}
