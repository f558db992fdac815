package upgrade

import (
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// sockets are copies of the listening sockets, on which nobody accepts. While any copy is open, new connections wait in the kernel.
type sockets []*os.File

// copySockets does without a listener's File method, whose result would turn the socket blocking for all processes when it is passed on.
func copySockets(originals []net.Listener) (copies sockets, _ error) {
	for _, original := range originals {
		raw, err := original.(syscall.Conn).SyscallConn()
		if err != nil {
			return nil, err
		}
		var fd int
		if closed := raw.Control(func(of uintptr) { fd, err = unix.FcntlInt(of, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil {
			return nil, closed
		} else if err != nil {
			return nil, err
		}
		copies = append(copies, os.NewFile(uintptr(fd), "listener"))
	}
	return copies, nil
}

func (s sockets) listeners() (listeners []net.Listener, _ error) {
	for _, socket := range s {
		l, err := net.FileListener(socket)
		if err != nil {
			closeAll(listeners)
			return nil, err
		}
		listeners = append(listeners, l)
	}
	return listeners, nil
}

func closeAll[C interface{ Close() error }](all []C) {
	for _, c := range all {
		c.Close()
	}
}

// inherited takes a descriptor that the keeper has passed on.
func inherited(index int) *os.File {
	const afterStderr = 3
	syscall.CloseOnExec(afterStderr + index)
	return os.NewFile(uintptr(afterStderr+index), "inherited")
}

// socketPair returns this process's end, and the one for another.
func socketPair() (net.Conn, *os.File, error) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	syscall.CloseOnExec(fds[0]) // only the caller starts processes
	syscall.CloseOnExec(fds[1])
	near, err := connOf(os.NewFile(uintptr(fds[0]), "link"))
	return near, os.NewFile(uintptr(fds[1]), "link"), err
}

// connOf closes the file.
func connOf(file *os.File) (net.Conn, error) {
	defer file.Close()
	return net.FileConn(file)
}
