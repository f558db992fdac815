package pool

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

const (
	tendAfter = 250 * time.Millisecond // no limit on silence is shorter

	// CREATE DATABASE fails if its template has other sessions than the one that asks. The server gives them templateWait to leave.
	templateWait = 5 * time.Second
)

// sweepLoop does all that depends on time, so that no request needs a timer.
func (p *Pool) sweepLoop() {
	for tick := time.Tick(ledger.TickInterval); ; {
		select {
		case <-p.ctx.Done():
			return
		case <-tick:
			p.sweep()
		}
	}
}

func (p *Pool) sweep() {
	p.mu.Lock()
	defer p.unlock()
	now := time.Now()
	p.glanceAfterWork(now)
	p.stepAt(ledger.Tick{}, now)
	p.lacksOwn.Store(p.ledger.LacksOwn())
	for _, s := range p.slots() {
		if s.Out() && now.Sub(s.Since()) > tendAfter {
			p.later(s.Conn().Tend)
		}
		if s.Out() && !s.Copies.Before(s.Since()) && now.Sub(s.Copies) < templateWait {
			p.leaveTemplate(s.Key().Database)
		}
	}
	p.closeIdle(func(s *ledger.Slot) bool { return !s.Conn().Alive() })
	p.evictBarred()
	p.tendRotation()
	for a := range p.accounts.All() {
		a.Tend(p.gate.Paused(), now)
		p.replacePinned(a)
	}
	p.resize()
}

// leaveTemplate closes a database's idle backends, if it has only one client.
func (p *Pool) leaveTemplate(database string) {
	clients := 0
	for a := range p.accounts.All() {
		if a.Group().Key().Database == database {
			clients += a.Count()
		}
	}
	p.closeIdle(func(s *ledger.Slot) bool {
		return clients == 1 && s.Key().Database == database && s.Kind() != backend.Own
	})
}
