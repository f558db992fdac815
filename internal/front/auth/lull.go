package auth

import (
	"os"
	"syscall"
	"time"
)

// lull lets work wait until a core has nothing else to do, which Go has no priorities for. The runtime looks at
// its sockets only then, so the work goes behind all that has arrived if it waits for a byte that it sends itself.
type lull struct {
	in, out *os.File
	polled  syscall.RawConn // of in
}

// lullPatience ends the wait on a node that is never idle.
const lullPatience = 2 * time.Millisecond

func newLull() (l *lull, err error) {
	l = new(lull)
	if l.in, l.out, err = os.Pipe(); err != nil {
		return nil, err
	}
	l.polled, err = l.in.SyscallConn()
	return l, err
}

// await takes one caller at a time. If the pipe fails, the work just goes on.
func (l *lull) await() {
	_ = l.in.SetReadDeadline(time.Now().Add(lullPatience))
	bell, rung := make([]byte, 1), false
	_ = l.polled.Read(func(uintptr) (heard bool) {
		if heard, rung = rung, true; !heard {
			_, _ = l.out.Write(bell)
		}
		return heard
	})
	_ = l.polled.Control(func(fd uintptr) { _, _ = syscall.Read(int(fd), bell) })
}
