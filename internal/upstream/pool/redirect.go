package pool

import (
	"errors"
	"fmt"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/login"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

var (
	errUnlisted = errors.New("upstream no longer lists the primary's host")
	errDeposed  = errors.New("the node's newest process has left the server that this one was using")
)

// VetHosts returns an error if a change of upstream would take a working primary from running statements.
func (p *Pool) VetHosts(change primary.Change) error {
	if change.DropsPrimary() && !p.Paused() && !p.Down() {
		return fmt.Errorf("upstream: the node is using %s; keep that host listed, or PAUSE first", p.upstream.Primary())
	}
	return nil
}

// ChangeHosts applies a change of upstream. No transaction begins afterwards on a host that it drops.
// It returns once the node has asked each host what it is, so that a failover may follow.
func (p *Pool) ChangeHosts(change primary.Change) {
	defer p.monitor.Scout(p.ctx)
	p.mu.Lock()
	defer p.unlock()
	drops := change.DropsPrimary()
	change.Apply()
	for a := range p.accounts.All() {
		p.tendSupply(a)
	}
	if drops {
		p.gate.Redirect()
		p.noteFence(errUnlisted)
		p.extendOutage(errUnlisted)
	}
}

// Follow takes the choice of the node's newest process. No commit is confirmed afterwards on any other server.
func (p *Pool) Follow(a primary.Appointment) (deposed bool) {
	p.mu.Lock()
	defer p.unlock()
	if !p.upstream.Follow(a) {
		return false
	}
	p.noteFence(errDeposed)
	p.closeSlots(anySlot)
	p.closeEntered(func(process) bool { return true })
	p.extendOutage(errDeposed)
	p.gate.Hasten()
	p.monitor.Hurry()
	return true
}

// Bar ends the clients of the databases that match, now and from now on. No transaction of theirs begins afterwards.
func (p *Pool) Bar(match func(database string) bool) {
	p.mu.Lock()
	defer p.unlock()
	p.gate.Bar(match)
	p.step(ledger.GateShut{})
	p.evictBarred()
	p.closeSlots(func(s *ledger.Slot) bool {
		return s.Kind().ServesClients() && match(s.Key().Database) && s.State() != ledger.Lingering
	})
	p.closeEntered(func(one process) bool { return match(one.login.Database) })
}

func (p *Pool) evictBarred() {
	for a := range p.accounts.All() {
		if p.gate.Barred(a.Group().Key().Database) {
			a.Evict(func(*login.Member) bool { return true }, time.Now())
		}
	}
}
