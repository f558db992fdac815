package session

import (
	"github.com/pgcarpool/pgcarpool/internal/front/memory"
	"github.com/pgcarpool/pgcarpool/internal/session/status"
)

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
