package session

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A session does not read its client while it waits for the pool or the server. Directly, a statement whose
// client has left wastes only its own backend; here it would hold one that others need.
const (
	sweepInterval = time.Second
	sweptFlag     = 1 << 31 // in published.state: it has not changed since the last sweep
)

// sweep ends the sessions that have waited for a whole interval and whose clients have left.
func (m *Manager) sweep() {
	var slow []*session
	m.mu.Lock()
	for s := range m.sessions {
		state := s.published.state.Load()
		if busy := State(state &^ sweptFlag); busy != Waiting && busy != Active {
			continue
		}
		if s.published.state.CompareAndSwap(state, state|sweptFlag) && state&sweptFlag != 0 {
			slow = append(slow, s)
		}
	}
	if m.sweeping = len(m.sessions) > 0; m.sweeping {
		time.AfterFunc(sweepInterval, m.sweep)
	}
	m.mu.Unlock()

	for _, s := range slow {
		if s.gone() {
			s.abort()
		}
	}
}

// gone reports whether the client has closed its connection. Any goroutine may call it.
func (s *session) gone() bool {
	socket, ok := s.client.Raw.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	closed := false
	err = raw.Control(func(fd uintptr) {
		fds := []unix.PollFd{{Fd: int32(fd), Events: pollClosed}}
		n, _ := unix.Poll(fds, 0)
		closed = n > 0
	})
	return closed || err != nil
}
