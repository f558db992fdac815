package pool

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

// HasOnePlace reports whether a login has a CONNECTION LIMIT of one, and that backend may be pinned.
func (p *Pool) HasOnePlace(login backend.Login) bool {
	p.mu.Lock()
	defer p.unlock()
	g := p.group(login)
	role, database := g.rights.Limits()
	return (role == 1 || database == 1) && (g.pinned > 0 || p.mayPin(g))
}

// FitsLimit reports whether a login has a CONNECTION LIMIT that would admit each of its clients directly, and whether that has lately refused a backend.
func (p *Pool) FitsLimit(login backend.Login) (fits, reached bool) {
	p.mu.Lock()
	defer p.unlock()
	g := p.group(login)
	role, database := g.rights.Limits()
	within := func(limit int) bool { return limit <= 0 || g.members.Len() <= limit }
	return max(role, database) > 0 && within(role) && within(database), g.limited() && time.Since(g.retry) < lastBackoff
}
