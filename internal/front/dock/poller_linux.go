package dock

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	canDock    = true
	pollClosed = unix.POLLRDHUP // sees the peer's close even behind unread input
)

// poller is an epoll set of sockets. The runtime's poller watches it through a second set, in which it can be muted.
type poller struct {
	sockets int
	bell    watched
	timer   watched // the runtime's own timers may be a millisecond late
	muted   bool

	found  [256]unix.EpollEvent
	events []event
}

// watched is a descriptor in the runtime's poller.
type watched struct {
	file *os.File
	raw  syscall.RawConn
}

func (w *watched) open(fd int, err error) error {
	if err != nil {
		return err
	}
	err = unix.SetNonblock(fd, true)
	if w.file = os.NewFile(uintptr(fd), "dock"); err == nil {
		w.raw, err = w.file.SyscallConn()
	}
	return err
}

func newPoller() (p *poller, err error) {
	p = new(poller)
	if p.sockets, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	err = errors.Join(p.bell.open(unix.EpollCreate1(unix.EPOLL_CLOEXEC)), p.timer.open(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)))
	if err == nil {
		err = p.setBell(unix.EPOLL_CTL_ADD, unix.EPOLLIN)
	}
	if err != nil {
		p.stop()
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) setBell(operation int, events uint32) (err error) {
	gone := p.bell.raw.Control(func(bell uintptr) {
		err = unix.EpollCtl(int(bell), operation, p.sockets, &unix.EpollEvent{Events: events})
	})
	return errors.Join(gone, err)
}

func (p *poller) add(fd int) error {
	return unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
}

func (p *poller) remove(fd int) { _ = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, fd, nil) }

// stop makes rest and wait return.
func (p *poller) stop() {
	p.bell.file.Close()
	p.timer.file.Close()
}

// close must follow stop, once those have.
func (p *poller) close() { unix.Close(p.sockets) }

// rest lets input gather for some time, during which it wakes no thread.
func (p *poller) rest(length time.Duration) {
	if !p.muted {
		p.muted = p.setBell(unix.EPOLL_CTL_MOD, 0) == nil
	}
	set := false
	_ = p.timer.raw.Read(func(timer uintptr) (over bool) { // an error shows at the next wait
		over, set = set, true
		return over || unix.TimerfdSettime(int(timer), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(length))}, nil) != nil
	})
}

// wait returns what has happened since the last time, and waits if nothing has. It returns nil after stop.
func (p *poller) wait() []event {
	found := func(uintptr) bool {
		if p.look(); len(p.events) == 0 && p.muted {
			p.muted = p.setBell(unix.EPOLL_CTL_MOD, unix.EPOLLIN) != nil
			p.look() // the kernel may not ring for what has come meanwhile
		}
		return len(p.events) > 0
	}
	if p.bell.raw.Read(found) != nil {
		return nil
	}
	return p.events
}

// look cannot block, so it bypasses the scheduler's hooks, which would wake the runtime's monitor.
func (p *poller) look() {
	p.events = p.events[:0]
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.sockets), uintptr(unsafe.Pointer(&p.found[0])), uintptr(len(p.found)), 0, 0, 0)
	if errno != 0 {
		return
	}
	for _, e := range p.found[:n] {
		p.events = append(p.events, event{fd: int(e.Fd), hungUp: e.Events&^unix.EPOLLIN != 0})
	}
}
