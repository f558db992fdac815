package session

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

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
		PID: s.pid, User: s.client.Login.User, Database: s.client.Login.Database,
		Addr: s.client.Raw.RemoteAddr().String(), TLS: s.client.Conn != s.client.Raw, Connected: s.connected,
	})
}

func (s *session) setState(state status.State) { s.status.SetState(state, s.txn.InPipeline()) }

// Uncertain counts the clients that were told that an outcome is unknown.
func (m *Manager) Uncertain() prometheus.Counter { return m.metrics.Ended.Uncertain }
