package pool

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

var (
	errUnlisted = errors.New("upstream no longer lists the primary's host")
	errDeposed  = errors.New("the node's newest process has left the server that this one was using")
	errBarred   = wire.Fatalf("57P01", "terminating connection because the proxy has been upgraded, and now finds its database elsewhere")
)

// VetHosts returns an error if a change of upstream would take a working primary from running statements.
func (p *Pool) VetHosts(change primary.Change) error {
	if change.DropsPrimary() && !p.Paused() && !p.Down() {
		return fmt.Errorf("upstream: the node is using %s; keep that host listed, or PAUSE first", p.upstream.Primary())
	}
	return nil
}

// ChangeHosts applies a change of upstream. No transaction begins afterwards on a host that it drops.
func (p *Pool) ChangeHosts(change primary.Change) {
	p.mu.Lock()
	defer p.unlock()
	drops := change.DropsPrimary()
	if change.Apply(); drops {
		p.redirected = p.paused
		p.noteFence(errUnlisted)
		p.extendOutage(errUnlisted, time.Now())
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
	p.extendOutage(errDeposed, time.Now())
	p.outage.Hasten()
	p.monitor.Hurry()
	return true
}

// Bar ends the clients of the databases that match, now and from now on. No transaction of theirs begins afterwards.
func (p *Pool) Bar(match func(database string) bool) {
	p.mu.Lock()
	defer p.unlock()
	p.bars = append(p.bars, match)
	p.sweepBarred()
	p.closeSlots(func(s *slot) bool {
		return s.kind.ServesClients() && match(s.group.key.database) && s.state != lingering
	})
	p.closeEntered(func(one process) bool { return match(one.login.Database) })
}

func (l *ledger) barred(database string) bool {
	return slices.ContainsFunc(l.bars, func(match func(string) bool) bool { return match(database) })
}

func (p *Pool) sweepBarred() {
	if len(p.bars) == 0 {
		return
	}
	p.refuseQueued(func(q *queue) error {
		if q.kind.ServesClients() && p.barred(q.group.key.database) {
			return errBarred
		}
		return nil
	})
	for _, g := range p.groups {
		if p.barred(g.key.database) {
			p.evict(g, func(*member) bool { return true })
		}
	}
}

func (p *Pool) closeEntered(match func(process) bool) {
	for _, one := range p.entered {
		if match(one) {
			one.conn.Close()
		}
	}
}
