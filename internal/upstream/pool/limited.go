package pool

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	logins "github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

// ConnectionLimits are the server's limits for a login's role and database. One that is not positive is none.
type ConnectionLimits struct{ Role, Database int }

// FewPins reports whether at most a quarter of the room for pins is taken, or one place if that leaves another.
// That must hold for the node, and under each limit on the login's role or database.
func (p *Pool) FewPins(login backend.Login, server ConnectionLimits) bool {
	p.mu.Lock()
	defer p.unlock()
	return p.ledger.FewPins(ledger.Key{Database: login.Database, User: login.User}, server.Role, server.Database)
}

// HasOnePlace reports whether a login has a CONNECTION LIMIT of one, or one that fits its clients and has only one place left
// for this node, and that backend may be pinned.
func (p *Pool) HasOnePlace(login backend.Login) bool {
	p.mu.Lock()
	defer p.unlock()
	a := p.account(login)
	role, database := a.ConnectionLimits()
	if g := a.Group(); role != 1 && database != 1 {
		return fitsLimit(a) && p.ledger.LeavesNoPlaceBesideHub(g) && p.ledger.MayPin(g)
	}
	return a.Group().Pins() > 0 || p.ledger.MayPin(a.Group())
}

// FitsLimit reports whether a login has a CONNECTION LIMIT that would admit each of its clients directly, and whether that has lately refused a backend.
func (p *Pool) FitsLimit(login backend.Login) (fits, reached bool) {
	p.mu.Lock()
	defer p.unlock()
	a := p.account(login)
	return fitsLimit(a), a.Group().JustLimited(time.Now())
}

func fitsLimit(a *logins.Account) bool {
	role, database := a.ConnectionLimits()
	within := func(limit int) bool { return limit <= 0 || a.Count() <= limit }
	return max(role, database) > 0 && within(role) && within(database)
}

// MostPins returns how many backends of one login may be pinned, in a budget of a size.
func MostPins(size int) int { return ledger.RoomIn(size, false).Pins }
