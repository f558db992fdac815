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

// HasRoomForPin reports whether a backend of a login could be pinned now.
func (p *Pool) HasRoomForPin(login backend.Login) bool {
	p.mu.Lock()
	defer p.unlock()
	return p.mayPin(p.group(login))
}

// RefusalOfPin returns the error that Lease.Pin would give such a backend now, or nil.
func (p *Pool) RefusalOfPin(login backend.Login) error {
	p.mu.Lock()
	defer p.unlock()
	if g := p.group(login); !p.mayPin(g) {
		return p.refusePin(g)
	}
	return nil
}

// MostPins returns how many backends of one login may be pinned, in a budget of a size.
func MostPins(size int) int { return (&budget{size: size}).maxHeld(false) }
