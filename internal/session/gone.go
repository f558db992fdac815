package session

import (
	"sync/atomic"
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
		if s.stall.lasted(time.Now(), s.socket.Undelivered) > m.cfg.ClientStallTimeout {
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

// stall follows the writes to a client that holds a backend. The kernel ends one only when much of its buffer is free, which
// takes a slow reader long.
type stall struct {
	writes atomic.Uint32 // odd during one

	// As the last sweep saw them.
	write       uint32
	undelivered int
	since       time.Time
}

// lasted returns for how long the client has taken nothing of a write.
func (st *stall) lasted(now time.Time, undelivered func() int) time.Duration {
	write := st.writes.Load()
	if write%2 == 0 {
		return 0
	}
	if left := undelivered(); write != st.write || left != st.undelivered {
		st.write, st.undelivered, st.since = write, left, now
	}
	return now.Sub(st.since)
}
