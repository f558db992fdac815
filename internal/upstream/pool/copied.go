package pool

import "github.com/pgcarpool/pgcarpool/internal/upstream/backend"

// LeaveToOne closes a database's idle backends if it has one client, which holds another.
// The server copies a database only if no session is in it but the one that asks.
func (p *Pool) LeaveToOne(database string) {
	p.mu.Lock()
	defer p.unlock()
	clients := 0
	for key, g := range p.groups {
		if key.database == database {
			clients += g.members.Len()
		}
	}
	if clients == 1 {
		p.closeIdle(func(s *slot) bool { return s.group.key.database == database && s.kind != backend.Own })
	}
}
