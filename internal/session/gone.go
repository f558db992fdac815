package session

import "time"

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
	for _, s := range m.sessions {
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
		if s.socket.Gone() {
			s.abort()
		}
	}
}
