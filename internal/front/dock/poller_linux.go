package dock

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	canDock    = true
	pollClosed = unix.POLLRDHUP // sees the peer's close even behind unread input
)

// poller is an epoll set of sockets, which the runtime's poller watches.
type poller struct {
	sockets int
	file    *os.File // owns that
	raw     syscall.RawConn
	sight   sight
}

// sight is the memory for a look.
type sight struct {
	found  [mostEvents]unix.EpollEvent
	events []event
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(fd, true)
	p := &poller{sockets: fd, file: os.NewFile(uintptr(fd), "dock")}
	if err == nil {
		p.raw, err = p.file.SyscallConn()
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) add(fd int) error {
	return unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
}

func (p *poller) remove(fd int) { _ = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, fd, nil) }

// close makes wait return. No other call may be under way, or follow.
func (p *poller) close() { p.file.Close() }

// wait returns what has happened since the last look, and waits if nothing has. It returns nil after close.
func (p *poller) wait() (events []event) {
	found := func(uintptr) bool {
		events = p.look(&p.sight)
		return len(events) > 0
	}
	if p.raw.Read(found) != nil {
		return nil
	}
	return events
}

// look returns what has happened since the last look, whoever has made that. Any goroutine may call it.
// It cannot block, so it bypasses the scheduler's hooks, which would wake the runtime's monitor.
func (p *poller) look(s *sight) []event {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.sockets), uintptr(unsafe.Pointer(&s.found[0])), uintptr(len(s.found)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	s.events = s.events[:0]
	for _, e := range s.found[:n] {
		s.events = append(s.events, event{fd: int(e.Fd), hungUp: e.Events&^unix.EPOLLIN != 0})
	}
	return s.events
}
