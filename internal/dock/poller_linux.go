package dock

import (
	"encoding/binary"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	canDock    = true
	pollClosed = unix.POLLRDHUP // sees the peer's close even behind unread input
)

// poller is an epoll set.
type poller struct {
	fd    int
	stop  int // an eventfd in the set
	timer int
	alarm *os.File
}

func newPoller() (p *poller, err error) {
	p = &poller{}
	if p.fd, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	if p.stop, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		return nil, err
	}
	if p.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK); err != nil {
		return nil, err
	}
	p.alarm = os.NewFile(uintptr(p.timer), "timer")
	return p, p.add(p.stop)
}

func (p *poller) add(fd int) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
}

func (p *poller) remove(fd int) { _ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, fd, nil) }

func (p *poller) close() { _, _ = unix.Write(p.stop, binary.NativeEndian.AppendUint64(nil, 1)) }

// events yields what has happened since the last time, waiting if nothing has, until p is closed.
func (p *poller) events(yield func([]event) bool) {
	defer unix.Close(p.fd)
	defer unix.Close(p.stop)
	var found [256]unix.EpollEvent
	var events [len(found)]event
	unix.SetNonblock(p.fd, true)
	dup, _ := unix.Dup(p.fd)
	var raw syscall.RawConn
	if Nest > 0 {
		raw, _ = os.NewFile(uintptr(dup), "epoll").SyscallConn()
	}
	var n int
	var err error
	look := func(uintptr) bool {
		r, _, e := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&found[0])), uintptr(len(found)), 0, 0, 0)
		n = int(r)
		return e == 0 && n > 0
	}
	for {
		if Nest > 0 {
			if Nest == 2 {
				runtime.Gosched()
			}
			err = raw.Read(look)
		} else {
			n, err = unix.EpollWait(p.fd, found[:], -1)
		}
		if err != nil {
			continue
		}
		for i, e := range found[:n] {
			if int(e.Fd) == p.stop {
				return
			}
			events[i] = event{fd: int(e.Fd), hungUp: e.Events&^unix.EPOLLIN != 0}
		}
		if !yield(events[:n]) {
			return
		}
	}
}

// nap sleeps for less than the runtime's timers can.
func (p *poller) nap(d time.Duration) {
	if Timer > 0 {
		var expirations [8]byte
		if unix.TimerfdSettime(p.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) == nil {
			_, _ = p.alarm.Read(expirations[:])
		}
		return
	}
	pause := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&pause, nil)
}

// The sockets never block, so the scheduler need not hear of these calls.

func receive(fd int, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// send returns how much the socket took.
func send(fd int, p []byte) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}
