package dock

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	canDock    = true
	pollClosed = unix.POLLRDHUP // sees the peer's close even behind unread input
)

// poller is an epoll set, which the runtime's poller watches like any file.
type poller struct {
	fd   int
	file *os.File
	raw  syscall.RawConn
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = unix.SetNonblock(fd, true)
	}
	if err != nil {
		return nil, err
	}
	p := &poller{fd: fd, file: os.NewFile(uintptr(fd), "epoll")}
	p.raw, err = p.file.SyscallConn()
	return p, err
}

func (p *poller) add(fd int) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
}

func (p *poller) remove(fd int) { _ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, fd, nil) }

func (p *poller) close() { p.file.Close() }

// events yields what has happened since the last time, waiting if nothing has, until p is closed.
func (p *poller) events(yield func([]event) bool) {
	var found [256]unix.EpollEvent
	events := make([]event, 0, len(found))
	look := func(fd uintptr) bool {
		n, _ := unix.EpollWait(int(fd), found[:], 0)
		events = events[:0]
		for _, e := range found[:max(n, 0)] {
			events = append(events, event{fd: int(e.Fd), hungUp: e.Events&^unix.EPOLLIN != 0})
		}
		return n > 0
	}
	for p.raw.Read(look) == nil {
		if !yield(events) {
			return
		}
	}
}
