package session

import (
	"time"
)

// A session does not read its client while it waits for the pool or the server. Directly, a statement whose
// client has left wastes only its own backend; here it would hold one that others need.
const (
	sweepInterval = time.Second
)

// sweep ends the sessions that have waited for a whole interval and whose clients have left, and those whose clients have stopped reading.
func (m *Manager) sweep() {
	var slow []*session
	m.mu.Lock()
	for _, s := range m.sessions {
		if s.stall.Lasted(time.Now(), s.socket.Undelivered) > m.cfg.ClientStallTimeout {
			s.client.Raw.SetWriteDeadline(past())
		}
		if s.status.Sweep() {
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
