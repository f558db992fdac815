package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgcarpool/pgcarpool/internal/front/memory"
	"github.com/pgcarpool/pgcarpool/internal/session/status"
)

// Clients lists the sessions, oldest first.
func (m *Manager) Clients() []status.ClientInfo {
	m.mu.Lock()
	infos := make([]status.ClientInfo, 0, len(m.sessions))
	for _, s := range m.sessions {
		infos = append(infos, s.info())
	}
	m.mu.Unlock()
	slices.SortFunc(infos, func(a, b status.ClientInfo) int {
		return cmp.Or(a.Connected.Compare(b.Connected), cmp.Compare(a.PID, b.PID))
	})
	return infos
}

func (s *session) info() status.ClientInfo {
	return s.status.Fill(status.ClientInfo{
		PID: s.pid, User: s.client.Role, Database: s.client.Login.Database,
		Addr: s.client.Raw.RemoteAddr().String(), TLS: s.client.Conn != s.client.Raw, Connected: s.connected,
	})
}

func (s *session) setState(state status.State) { s.status.SetState(state, s.txn.InPipeline()) }

func (s *session) beginMerging(sql []byte) {
	s.status.BeginMerging(sql, s.env.Dialect, s.txn.InPipeline())
}

func (s *session) endMerging(taken bool) {
	s.m.metrics.EndMerging(&s.status, s.txn.InPipeline(), taken, s.info)
}

// Slowest lists the slowest merged requests of the last minutes.
func (m *Manager) Slowest() []status.SlowRequest { return m.metrics.Slow.Slowest() }

// Uncertain counts the clients that were told that an outcome is unknown.
func (m *Manager) Uncertain() prometheus.Counter { return m.metrics.Ended.Uncertain }

// MemoryNeed estimates the bytes that the present load takes.
func (m *Manager) MemoryNeed() int {
	bytes := m.memory.Held()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.sessions {
		if bytes += memory.ClientBytes; s.status.State() != status.Idle {
			bytes += memory.RequestBytes
		}
	}
	return bytes
}

// A session does not read its client while it waits for the pool or the server. Directly, a statement whose
// client has left wastes only its own backend; here it would hold one that others need.
const sweepInterval = time.Second

// sweep ends the sessions that have waited for a whole interval and whose clients have left, and those whose clients have stopped reading.
func (m *Manager) sweep() {
	var slow []*session
	m.mu.Lock()
	for _, s := range m.sessions {
		if s.stall.Lasted(time.Now(), s.socket.Queued) > m.cfg.ClientStallTimeout {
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

	m.metrics.Slow.EndSecond()
	for _, s := range slow {
		if s.socket.Gone() {
			s.abort()
		}
	}
}
