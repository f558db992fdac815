package pool

import "github.com/pgcarpool/pgcarpool/internal/upstream/backend"

// Dials returns how many backends have been dialled for a login.
func (p *Pool) Dials(login backend.Login) uint64 {
	p.mu.Lock()
	defer p.unlock()
	return p.account(login).Group().Dials()
}
